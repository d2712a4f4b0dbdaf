package quillstone.http;

import java.util.List;

/**
 * Finds a client that keeps others out by crawling. A client may be as slow as it likes while there
 * is room for all. It is judged between two reviews, and only if the server was waiting for it at
 * both. Owned by the connection's event loop.
 */
final class LeastRate {
  private List<Exchange> awaited = List.of();
  private long reviewNanos;
  private long movedBytesAtReview;

  LeastRate(long nowNanos) {
    reviewNanos = nowNanos;
  }

  long lastReviewNanos() {
    return reviewNanos;
  }

  /** The server has itself held the client up since the last review. */
  void excuse() {
    awaited = List.of();
  }

  /**
   * Whether the connection must go.
   *
   * @param nowAwaited its requests if they are waiting for the client, and otherwise none
   * @param movedBytes all that the client has ever sent and read
   */
  boolean isBroken(List<Exchange> nowAwaited, long movedBytes, long nowNanos) {
    double seconds = (nowNanos - reviewNanos) / 1e9;
    boolean broken =
        movedBytes - movedBytesAtReview < seconds * Limits.LEAST_BYTES_PER_SECOND
            && awaited.stream()
                .anyMatch(old -> nowAwaited.contains(old) && old.holdsRoomWantedSince(reviewNanos));
    awaited = nowAwaited;
    reviewNanos = nowNanos;
    movedBytesAtReview = movedBytes;
    return broken;
  }
}
