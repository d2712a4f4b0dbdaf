package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;

/**
 * How long one source of a copy may leave a question unanswered, or offer what there is no room
 * for. It says nothing of any other.
 */
final class SourcePatience {
  static final long FIRST_NANOS = MILLISECONDS.toNanos(1500);

  /** A newcomer has only moments to make up, and until then its shards have no replica to spare. */
  static final long FIRST_OF_A_NEWCOMER_NANOS = MILLISECONDS.toNanos(375);

  /** Silence alone earns a peer no more than this. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(24_000);

  /** A wait for room is counted in its searches for removals, so that none is cut short. */
  private static final int FIRST_SEARCHES = 2;

  private static final int MOST_SEARCHES = 16;

  private long nanos;
  private int searches = FIRST_SEARCHES;
  private OptionalLong lastLateAnswerNanos = OptionalLong.empty();

  SourcePatience(long firstNanos) {
    this.nanos = firstNanos;
  }

  long nanos() {
    return nanos;
  }

  int searches() {
    return searches;
  }

  /** The others may need as much room, and each change of source repeats some work. */
  void lackedRoom() {
    searches = Math.min(2 * searches, MOST_SEARCHES);
  }

  /** The peer may just be slow, and the only one, so the next try gets longer. */
  void ranOut() {
    nanos = Math.max(nanos, Math.min(2 * nanos, LONGEST_NANOS));
  }

  /**
   * The link is slow, but carries the copy. Only its own answers show that: a peer that cannot hear
   * this node may well send it other things. Answers that come together, as after a pause, count as
   * one, since the link has shown that it needs no such time for each.
   */
  void answeredLate(long tookNanos, long nowNanos) {
    long ownNanos =
        Math.min(tookNanos, nowNanos - lastLateAnswerNanos.orElse(nowNanos - tookNanos));
    lastLateAnswerNanos = OptionalLong.of(nowNanos);
    if (ownNanos >= nanos) {
      nanos *= 2;
    }
  }
}
