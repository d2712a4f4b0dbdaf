package quillstone.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.RedactedFailure;

/**
 * Has a node's stores erase in turn, and then removes those of deleted collections. Thread-safe.
 */
final class ErasureTurns {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureTurns.class);

  private final OpenCollections open;

  /** For each index that has erasures under way, what completes once all of those have ended. */
  private final Map<CollectionIndex, CompletableFuture<Void>> erasing = new ConcurrentHashMap<>();

  ErasureTurns(OpenCollections open) {
    this.open = open;
  }

  /**
   * One store's failure leaves its own shards, and holds up no other's. The folder of an unknown
   * index leaves them all, though their stores have erased.
   */
  CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    long startNanos = System.nanoTime();
    CompletableFuture<ShardSet> left = completedFuture(ShardSet.EMPTY);
    for (CollectionIndex index : open.withAnyOf(shards)) {
      left =
          left.thenCompose(
              earlier ->
                  erase(index, shards, Math.max(1, spareNanos - (System.nanoTime() - startNanos)))
                      .exceptionally(failure -> failed(index, failure).intersect(shards))
                      .thenApply(earlier::union));
    }
    return left.thenCompose(ofStores -> open.removeFolders(shards).thenApply(ofStores::union))
        .thenApply(ofKnown -> open.hasUnknownFolder() ? shards : ofKnown);
  }

  private static ShardSet failed(CollectionIndex index, Throwable failure) {
    LOG.warn(
        "Could not erase in the index {}: {}",
        index.spec().name(),
        RedactedFailure.describe(failure));
    return index.shards();
  }

  /** A pass and a purge may overlap, so one that is to close the store waits for the others. */
  private synchronized CompletableFuture<ShardSet> erase(
      CollectionIndex index, ShardSet shards, long spareNanos) {
    CompletableFuture<Void> others = erasing.getOrDefault(index, completedFuture(null));
    CompletableFuture<ShardSet> own =
        open.isSpent(index)
            ? others.thenCompose(_ -> eraseAndRemove(index, spareNanos))
            : index.store().erase(index.inward(shards), spareNanos);
    CompletableFuture<Void> all = CompletableFuture.allOf(others, own).exceptionally(_ -> null);
    erasing.put(index, all);
    var _ = all.thenRun(() -> erasing.remove(index, all));
    return own.thenApply(left -> index.outward(left).intersect(shards));
  }

  private CompletableFuture<ShardSet> eraseAndRemove(CollectionIndex index, long spareNanos) {
    if (!open.all().contains(index)) {
      return completedFuture(ShardSet.EMPTY);
    }
    return index
        .store()
        .erase(index.inward(ShardSet.ALL), spareNanos)
        .thenCompose(
            left ->
                left.isEmpty() ? open.remove(index).thenApply(_ -> left) : completedFuture(left));
  }
}
