package quillstone.api.document;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quillstone.api.index.Indices;
import quillstone.model.document.Key;

/**
 * Runs this node's single updates of one document in turn. Of several at once only one could win,
 * and all the others would read and merge again. Nothing but speed rests on it. Thread-safe.
 */
final class UpdateTurns {
  private final Map<Key, CompletableFuture<Void>> lastInLine = new ConcurrentHashMap<>();

  /** Runs the update once the one before it has ended, or it has waited for so long. */
  <T> CompletableFuture<T> take(
      Key key, long patienceNanos, Supplier<CompletableFuture<T>> update) {
    var ended = new CompletableFuture<Void>();
    CompletableFuture<Void> ahead = lastInLine.put(key, ended);
    CompletableFuture<T> result =
        ahead == null
            ? CompletableFuture.completedFuture(update).thenCompose(Supplier::get)
            : ahead
                .completeOnTimeout(null, patienceNanos, TimeUnit.NANOSECONDS)
                .thenComposeAsync(_ -> update.get(), Indices.OFF_LOOP);
    return result.whenComplete(
        (_, _) -> {
          lastInLine.remove(key, ended);
          ended.complete(null);
        });
  }
}
