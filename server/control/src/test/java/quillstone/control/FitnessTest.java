package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.node;
import static quillstone.model.cluster.HealthProblem.Severity.RED;
import static quillstone.model.cluster.HealthProblem.Severity.YELLOW;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.status.Fitness;
import quillstone.model.cluster.HealthProblem;

/** What the controllers make of data nodes that send heartbeats and cannot do their part. */
class FitnessTest extends SoloCluster {
  @BeforeEach
  void threeNodesServe() {
    found(3, 6);
    serveAll(3);
    assertThat(severities()).isEmpty();
  }

  @Test
  void aReplicaThatIsCutOffFromItsPeersIsYellow() {
    report(1, false, 2, 3);
    report(2, false, 1);
    report(3, false, 1);

    assertThat(severities()).containsOnly(YELLOW);
  }

  @Test
  void twoFailingDisksAreRedUntilOneWorksAgain() {
    report(1, true);
    report(2, true);
    assertThat(severities()).contains(RED);

    report(2, false);
    assertThat(severities()).doesNotContain(RED);
  }

  @Test
  void faultsOfDifferentKindsAddUp() {
    report(1, true);
    report(2, false, 3);
    assertThat(severities()).contains(RED);

    report(2, false);
    world.machine(node(3)).crash();
    world.runFor(3 * SECOND);
    assertThat(severities()).contains(RED);
  }

  @Test
  void aPeerThatIsAwayIsNotReportedAsUp() {
    world.machine(node(3)).crash();
    world.runFor(3 * SECOND);
    report(1, false, 3);
    report(2, false, 3);

    assertThat(severities()).isEmpty();
  }

  @Test
  void writesThatMissOneReplicaAreYellowAndThoseThatMissTwoAreRed() {
    client(0).reportUnreached(List.of(node(2)));
    world.runFor(SECOND);
    assertThat(severities()).containsOnly(YELLOW);

    client(0).reportUnreached(List.of(node(2), node(3)));
    world.runFor(SECOND);
    assertThat(severities()).contains(RED);

    client(0).reportUnreached(List.of());
    world.runFor(SECOND);
    assertThat(severities()).isEmpty();
  }

  private void report(int number, boolean diskFails, int... silentPeers) {
    var fitness = new Fitness(diskFails, Arrays.stream(silentPeers).mapToObj(Fleet::node).toList());
    client(number).reportFitnessFrom(() -> fitness);
    world.runFor(SECOND);
  }

  private List<HealthProblem.Severity> severities() {
    return status(0).problems().stream().map(HealthProblem::severity).toList();
  }
}
