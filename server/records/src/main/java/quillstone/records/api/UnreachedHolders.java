package quillstone.records.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.control.state.ClusterState;
import quillstone.control.state.UnpurgedShards;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;

/** Finds the nodes that may have a shard's text, and cannot be asked to erase it. Thread-safe. */
final class UnreachedHolders {
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /** The status of a large cluster is too dear to fetch for every receipt. */
  private static final long REUSE_NANOS = SECONDS.toNanos(1);

  static final Found NONE = new Found(Map.of());

  /** The shards of each such node, in order of name. */
  record Found(Map<NodeId, ShardSet> byNode) {
    List<NodeId> of(int shard) {
      return byNode.entrySet().stream()
          .filter(node -> node.getValue().contains(shard))
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  private final ControlClient controllers;
  private @Nullable CompletableFuture<Found> latest;
  private long askedNanos;

  UnreachedHolders(ControlClient controllers) {
    this.controllers = controllers;
  }

  /** Finds none while no controller answers, since a receipt must be readable without them. */
  synchronized CompletableFuture<Found> find() {
    if (latest == null || System.nanoTime() - askedNanos > REUSE_NANOS) {
      askedNanos = System.nanoTime();
      latest =
          controllers
              .status(PATIENCE_NANOS)
              .thenApply(status -> among(controllers.state(), status))
              .exceptionally(_ -> NONE);
    }
    return latest;
  }

  private static Found among(ClusterState state, ClusterStatus status) {
    Map<NodeId, ShardSet> holders = state.groups().holders(state.shardMap().allShards());
    addFormer(state.formerHolders().byNode(), state, holders);
    status.nodes().stream()
        .filter(node -> node.alive() && node.member().has(Role.DATA))
        .forEach(node -> holders.remove(node.member().id()));
    addFormer(state.formerHolders().replacedByNode(), state, holders);
    return new Found(holders);
  }

  private static void addFormer(
      Map<NodeId, ShardSet> former, ClusterState state, Map<NodeId, ShardSet> holders) {
    former.forEach((node, shards) -> holders.merge(node, shards, ShardSet::union));
    for (CollectionEntry collection : state.catalog().entries()) {
      ShardSet unpurged = UnpurgedShards.of(collection.lineage(), state);
      former.forEach(
          (node, shards) -> {
            if (shards.intersects(unpurged)) {
              holders.merge(node, collection.shards(), ShardSet::union);
            }
          });
    }
  }
}
