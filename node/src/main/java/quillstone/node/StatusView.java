package quillstone.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.http.status.ClusterStatus;
import quillstone.model.cluster.NodeId;

/** Puts what the controllers know into the terms of the status endpoints. */
record StatusView(ControlClient control) implements ClusterStatus {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    return control
        .status(PATIENCE_NANOS)
        .thenApply(
            status ->
                new Snapshot(
                    status.nodes().stream().map(node -> view(node, status.leader())).toList(),
                    status.waits()))
        .exceptionally(
            _ ->
                new Snapshot(
                    List.of(),
                    List.of("No controller answers, so the state of the nodes is unknown.")));
  }

  private static Node view(NodeStatus node, @Nullable NodeId leader) {
    var replicas = node.replicas();
    return new Node(
        node.member(),
        node.alive(),
        node.member().id().equals(leader),
        replicas.serving().union(replicas.recovering()),
        replicas.serving());
  }
}
