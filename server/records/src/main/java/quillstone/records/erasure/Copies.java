package quillstone.records.erasure;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardStore;

/**
 * A data node's copies of shards. Use it on the replica's loop.
 *
 * @param inUse the shards that the node holds, or may be taking in
 * @param trimLog completes once no log file holds anything taken in before the call, or will ever
 *     take a put of an id that was taken down by then
 */
public record Copies(
    ShardStore store, Supplier<ShardSet> inUse, Supplier<CompletableFuture<Void>> trimLog)
    implements Purger.Leftovers {
  /** A purge rewrites the segments that a shard shared, and may yield to searches for so long. */
  private static final long PURGE_SPARE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** As {@link ShardStore#erase}, and for the log too. */
  CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    return trimLog.get().thenCompose(_ -> store.erase(shards, spareNanos));
  }

  @Override
  public CompletableFuture<ShardSet> purge(ShardSet shards) {
    ShardSet dropped = shards.minus(inUse.get());
    return dropped.isEmpty()
        ? CompletableFuture.completedFuture(dropped)
        : erase(dropped, PURGE_SPARE_NANOS).thenApply(dropped::minus);
  }
}
