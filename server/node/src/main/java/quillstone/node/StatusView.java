package quillstone.node;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.api.status.ClusterStatus;
import quillstone.control.ControlClient;
import quillstone.control.state.ClusterState;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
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
    ClusterState state = joined ? control.state() : null;
    CollectionCatalog catalog = state == null ? CollectionCatalog.of(configured) : state.catalog();
    // From the groups, and not from the nodes' reports: a silent node's replicas count as missing.
    Map<NodeId, ShardSet> placed = state == null ? Map.of() : state.groups().shardsByNode();
    return control
        .recentStatus(PATIENCE_NANOS)
        .thenApply(
            status ->
                new Snapshot(
                    catalog,
                    status.nodes().stream()
                        .map(node -> view(node, placed, status.leader()))
                        .toList(),
                    status.waits(),
                    status.problems()))
        .exceptionally(
            _ ->
                new Snapshot(
                    catalog,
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
        node.replicas().serving().intersect(assigned),
        requireNonNullElse(node.leaving(), ShardSet.EMPTY),
        node.draining());
  }
}
