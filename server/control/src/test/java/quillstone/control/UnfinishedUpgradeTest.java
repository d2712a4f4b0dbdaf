package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import org.junit.jupiter.api.Test;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;

/** A node is stopped, and stays so while the others are upgraded. */
class UnfinishedUpgradeTest extends SoloCluster {
  private static final int NEXT = FeatureVersion.LATEST + 1;

  @Test
  void aCoordinatorLeavesTheListAndMayComeBackUpgraded() {
    found(3, 12);
    world.machine(FRONT.id()).crash();
    dataNodes(3, 3).forEach(member -> restartAt(member, NEXT));
    world.runFor(30 * SECOND);

    assertThat(client(1).state().featureVersion()).isEqualTo(NEXT);
    assertThat(status(1).problems()).isEmpty();

    world.await(start(speaking(FRONT, NEXT)).joined());
    world.runFor(SECOND);
    assertThat(status(1).nodes()).hasSize(4).noneMatch(each -> each.draining());
  }

  @Test
  void aCoordinatorThatHoldsNothingBackStaysListed() {
    found(3, 12);
    world.machine(FRONT.id()).crash();
    world.runFor(30 * SECOND);

    assertThat(status(1).nodes()).hasSize(4);
    assertThat(status(1).problems()).isEmpty();
  }

  @Test
  void healthNamesADataNode() {
    found(3, 12);
    world.machine(node(3)).crash();
    restartAt(FRONT, NEXT);
    dataNodes(2, 3).forEach(member -> restartAt(member, NEXT));
    world.runFor(30 * SECOND);

    assertThat(status(1).problems())
        .map(HealthProblem::description)
        .singleElement()
        .asString()
        .startsWith("n3 is away, and last ran an older release");
  }
}
