package quillstone.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.api.status.ClusterStatus;
import quillstone.control.ControlClient;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.Snapshot;

/**
 * Puts what the controllers know into the terms of the status endpoints.
 *
 * @param configured stands in for the cluster's collection until this node has joined
 */
record StatusView(ControlClient control, CollectionSpec configured) implements ClusterStatus {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    boolean joined = control.joined().state() == Future.State.SUCCESS;
    CollectionSpec collection = joined ? control.state().founding() : configured;
    // From the groups, and not from the nodes' reports: a silent node's replicas count as missing.
    Map<NodeId, ShardSet> placed = joined ? control.state().groups().shardsByNode() : Map.of();
    return control
        .recentStatus(PATIENCE_NANOS)
        .thenApply(
            status ->
                new Snapshot(
                    collection,
                    status.nodes().stream()
                        .map(node -> view(node, placed, status.leader()))
                        .toList(),
                    status.waits(),
                    status.problems()))
        .exceptionally(
            _ ->
                new Snapshot(
                    collection,
                    List.of(),
                    List.of(),
                    List.of(
                        HealthProblem.red(
                            "No controller answers, so the state of the nodes is unknown."))));
  }

  private static Node view(NodeStatus node, Map<NodeId, ShardSet> placed, @Nullable NodeId leader) {
    NodeId id = node.member().id();
    ShardSet assigned = placed.getOrDefault(id, ShardSet.EMPTY);
    return new Node(
        node.member(),
        node.alive(),
        id.equals(leader),
        assigned,
        node.replicas().serving().intersect(assigned));
  }
}
