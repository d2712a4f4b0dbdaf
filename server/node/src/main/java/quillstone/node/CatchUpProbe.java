package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardSet;

/**
 * Tells a rollout whether the replicas that a node started with serve again, so that the next node
 * may be stopped. Those that it is given later do not count. Thread-safe.
 */
final class CatchUpProbe {
  private final Supplier<ShardSet> seats;
  private final Supplier<ShardSet> serving;
  private ShardSet awaited;

  CatchUpProbe(Supplier<ShardSet> seats, Supplier<ShardSet> serving) {
    this.seats = seats;
    this.serving = serving;
    this.awaited = seats.get();
  }

  /** Why the node is not ready, if that is so. */
  Optional<String> obstacle() {
    return describe(lagging());
  }

  /**
   * The same for a coordinator. A shard that no node serves may wait for an operator, and must not
   * take every coordinator that holds it from the load balancer meanwhile.
   *
   * @param served gives the shards that some live node serves
   */
  CompletableFuture<Optional<String>> obstacleAmong(Supplier<CompletableFuture<ShardSet>> served) {
    return lagging().isEmpty()
        ? completedFuture(Optional.empty())
        : served
            .get()
            .exceptionally(_ -> ShardSet.EMPTY)
            .thenApply(shards -> describe(lagging().intersect(shards)));
  }

  private synchronized ShardSet lagging() {
    if (!awaited.isEmpty()) {
      awaited = awaited.intersect(seats.get()).minus(serving.get());
    }
    return awaited;
  }

  private static Optional<String> describe(ShardSet lagging) {
    return lagging.isEmpty()
        ? Optional.empty()
        : Optional.of("%d of this node's replicas are catching up".formatted(lagging.size()));
  }
}
