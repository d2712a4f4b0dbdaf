package quillstone.api.status;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.ClusterStatus.Snapshot;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class ClusterMetricsTest {
  private static final CollectionSpec ARCHIVE = new CollectionSpec("archive", 1, Mapping.DEFAULT);

  @Test
  void aScrapeDoesNotWaitAgainForSilentControllersAndSeesThemReturn() {
    var silence = new Snapshot(ARCHIVE, List.of(), List.of(), List.of(HealthProblem.red("silent")));
    var answer = new AtomicReference<>(completedFuture(silence));
    var meters = new SimpleMeterRegistry();
    var metrics = new ClusterMetrics(answer::get, meters);
    metrics.refresh();

    answer.set(new CompletableFuture<>());
    assertTimeoutPreemptively(Duration.ofMinutes(1), metrics::refresh);
    assertThat(meters.get("quillstone.cluster.health").tag("status", "red").gauge().value())
        .isOne();

    var member = new Member(new NodeId("n1"), "r1", List.of(Role.DATA), "h:1", "http://h:2");
    var node = new Node(member, true, true, ShardSet.of(0), ShardSet.of(0), ShardSet.EMPTY);
    answer.get().complete(new Snapshot(ARCHIVE, List.of(node), List.of(), List.of()));
    metrics.refresh();
    assertThat(meters.get("quillstone.cluster.nodes").tag("state", "up").gauge().value()).isOne();
  }

  @Test
  void aDrainedNodeThatIsStoppedIsNotMissed() {
    var nodes = List.of(away("drained", ShardSet.EMPTY), away("draining", ShardSet.of(0)));
    var meters = new SimpleMeterRegistry();

    new ClusterMetrics(
            () -> completedFuture(new Snapshot(ARCHIVE, nodes, List.of(), List.of())), meters)
        .refresh();

    assertThat(meters.get("quillstone.cluster.node.down").gauges())
        .extracting(gauge -> gauge.getId().getTag("node"))
        .containsExactly("draining");
  }

  private static Node away(String name, ShardSet assigned) {
    var member = new Member(new NodeId(name), "r1", List.of(Role.DATA), "h:1", "http://h:2");
    return new Node(member, false, false, assigned, ShardSet.EMPTY, ShardSet.EMPTY, true);
  }
}
