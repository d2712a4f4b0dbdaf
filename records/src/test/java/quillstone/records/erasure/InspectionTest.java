package quillstone.records.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.control.status.ReplicaReport;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.records.Stage;
import quillstone.testkit.world.Delay;

class InspectionTest {
  private static final Key FIRST = new Key(0, "first");
  private static final Key SECOND = new Key(1, "second");

  private final Stage stage = new Stage(1);
  private final Map<String, CompletableFuture<Void>> trims = new HashMap<>();
  private final Set<String> drained = new HashSet<>();
  private final Orders orders =
      new Orders(stage.coordinator.loop(), stage.coordinator.network(), this::status);

  InspectionTest() {
    for (String name : Stage.DATA_NODES) {
      var node = stage.node(name);
      var copies =
          new Eraser.Copies(
              node.store(),
              () -> ShardSet.EMPTY,
              () -> trims.getOrDefault(name, CompletableFuture.completedFuture(null)));
      Eraser.start(
          node.loop(), node.network(), copies, Duration.ofHours(1), new SimpleMeterRegistry());
    }
    takeDown(FIRST, Stage.REPLICAS);
  }

  @Test
  void itPassesOverALossyNetwork() {
    takeDown(SECOND, Stage.REPLICAS);
    stage.world.fabric().setLoss(0.3);

    assertThat(stage.world.await(inspect())).containsExactly(FIRST, SECOND);
  }

  @Test
  void aReplicaThatLacksTheTakedownHoldsUpItsShard() {
    takeDown(SECOND, List.of("n1", "n2"));

    assertThat(stage.world.await(inspect())).containsExactly(FIRST);
  }

  @Test
  void aTakedownThatArrivesDuringThePassIsNotCoveredByIt() {
    takeDown(SECOND, List.of("n1", "n2"));

    assertThat(inspectWhilePassOf("n3", () -> takeDown(SECOND, List.of("n3"))))
        .containsExactly(FIRST);
  }

  @Test
  void aCopyLeftOnAnotherNodeHoldsUpItsShard() {
    takeDown(SECOND, Stage.REPLICAS);
    stage.node("n4").store().preload(ShardSet.of(SECOND.shard()));

    assertThat(stage.world.await(inspect())).containsExactly(FIRST);
  }

  @Test
  void itWaitsForTheLogOfANodeThatHoldsNoReplica() {
    assertThat(inspectWhilePassOf("n4", () -> {})).containsExactly(FIRST);
  }

  @Test
  void aRestartMeanwhileVoidsIt() {
    assertThat(inspectWhilePassOf("n2", stage::startNewView)).isEmpty();
  }

  @Test
  void aMoveVoidsIt() {
    assertThat(inspectWhilePassOf("n2", stage::beginMove)).isEmpty();
  }

  @Test
  void itWaitsForANodeThatIsAwayUntilThatIsDrained() {
    stage.world.machine("n4").kill();
    var erased = inspect();
    stage.world.runFor(3600 * Delay.SECONDS);
    assertThat(erased).isNotDone();

    drained.add("n4");

    assertThat(stage.world.await(erased)).containsExactly(FIRST);
  }

  @Test
  void aDrainedNodeThatStillHasItsSeatVouchesForNothing() {
    stage.world.machine("n3").kill();
    drained.add("n3");

    assertThat(stage.world.await(inspect())).isEmpty();
  }

  private List<Key> inspectWhilePassOf(String node, Runnable event) {
    var trim = new CompletableFuture<Void>();
    trims.put(node, trim);
    var erased = inspect();
    stage.world.runFor(30 * Delay.SECONDS);
    assertThat(erased).isNotDone();
    event.run();
    trim.complete(null);
    return stage.world.await(erased);
  }

  private CompletableFuture<List<Key>> inspect() {
    return Inspection.run(stage.coordinator.loop(), stage, orders, List.of(FIRST, SECOND));
  }

  private void takeDown(Key key, List<String> nodes) {
    var takedown = new Change(key, new Version(true, 0, new Stamp(1, 1, 1)), new byte[] {'{', '}'});
    nodes.forEach(name -> stage.node(name).store().preload(takedown));
  }

  private CompletableFuture<ClusterStatus> status() {
    List<NodeStatus> nodes =
        stage.state().members().stream()
            .map(
                m ->
                    new NodeStatus(
                        m,
                        stage.world.machine(m.id()).isUp(),
                        0,
                        drained.contains(m.id().name()),
                        ReplicaReport.NONE))
            .toList();
    return CompletableFuture.completedFuture(
        new ClusterStatus(new NodeId("n1"), nodes, List.of(), List.of()));
  }
}
