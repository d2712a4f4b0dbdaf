package quillstone.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quillstone.model.document.Write;
import quillstone.records.api.HeldStandbyApi;
import quillstone.records.lineage.StandbyLinks;

/**
 * The takedowns on their way to one standby. Few requests are out at once, and what comes meanwhile
 * shares the next. So a slow site gets larger bundles, and no flood of new TLS connections.
 * Thread-safe.
 */
final class StandbyOutbox {
  /** A takedown waits for a sixteenth of a round trip, or so, once all are out. */
  static final int MAX_REQUESTS = 16;

  /** Takedowns of one call that fit a request. */
  private record Piece(
      List<Write> takedowns, long bytes, CompletableFuture<Optional<String>> obstacle) {}

  private final Function<List<Write>, CompletableFuture<Optional<String>>> sender;

  /** Its callers' timeouts bound it, since those that are over are dropped at each call. */
  private final ArrayDeque<Piece> waiting = new ArrayDeque<>();

  private int requests;

  /** The sender always completes normally, within some seconds. */
  StandbyOutbox(Function<List<Write>, CompletableFuture<Optional<String>>> sender) {
    this.sender = sender;
  }

  /** See {@link StandbyLinks#give}. */
  CompletableFuture<Optional<String>> give(List<Write> takedowns, long timeoutNanos) {
    CompletableFuture<Optional<String>> all = CompletableFuture.completedFuture(Optional.empty());
    for (int from = 0, to = 0; from < takedowns.size(); from = to) {
      long bytes = 0;
      for (; to < takedowns.size() && bytes < HeldStandbyApi.ENOUGH_BYTES; to++) {
        bytes += takedowns.get(to).body().length + 3L * takedowns.get(to).id().length();
      }
      var obstacle = new CompletableFuture<Optional<String>>();
      add(new Piece(takedowns.subList(from, to), bytes, obstacle));
      all =
          all.thenCombine(
              obstacle.completeOnTimeout(Optional.of(StandbyLinks.LATE), timeoutNanos, NANOSECONDS),
              (one, other) -> one.or(() -> other));
    }
    sendWaiting();
    return all;
  }

  private synchronized void add(Piece piece) {
    while (!waiting.isEmpty() && waiting.element().obstacle.isDone()) {
      waiting.remove();
    }
    waiting.add(piece);
  }

  private void sendWaiting() {
    for (List<Piece> next = take(); !next.isEmpty(); next = take()) {
      List<Piece> sent = next;
      var _ =
          sender
              .apply(sent.stream().flatMap(piece -> piece.takedowns.stream()).toList())
              .thenAccept(obstacle -> end(sent, obstacle));
    }
  }

  /** The pieces of a request that may begin, or none. */
  private synchronized List<Piece> take() {
    var pieces = new ArrayList<Piece>();
    long bytes = 0;
    while (requests < MAX_REQUESTS && !waiting.isEmpty() && bytes < HeldStandbyApi.ENOUGH_BYTES) {
      Piece piece = waiting.remove();
      if (!piece.obstacle.isDone()) {
        pieces.add(piece);
        bytes += piece.bytes;
      }
    }
    requests += pieces.isEmpty() ? 0 : 1;
    return pieces;
  }

  private void end(List<Piece> sent, Optional<String> obstacle) {
    synchronized (this) {
      requests--;
    }
    sendWaiting();
    sent.forEach(piece -> piece.obstacle.complete(obstacle));
  }
}
