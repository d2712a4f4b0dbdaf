package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.Controllers.Receipt;
import quillstone.control.log.Position;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Command;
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

  @ParameterizedTest
  @MethodSource("commandsSinceCollections")
  void aCommandThatAnOlderControllerCannotReadNeverEntersTheLog(CollectionCommand command) {
    startController(3, 12);
    start(speaking(FRONT, FeatureVersion.COLLECTIONS));
    dataNodes(3, 3).forEach(this::start);
    clients.values().forEach(client -> world.await(client.joined()));
    world.runFor(SECOND);
    Position before = world.await(client(1).read(SECOND)).position();

    Receipt receipt = world.await(client(1).order(new Command.OnCollections(command), SECOND));

    assertThat(receipt.outcome().toString()).contains("older release");
    assertThat(world.await(client(1).read(SECOND)).position()).isEqualTo(before);
  }

  static List<CollectionCommand> commandsSinceCollections() {
    return List.of(
        new CollectionCommand.AdvanceCopy(0, 12, CollectionCommand.AdvanceCopy.Step.CHECK, 0),
        CollectionCommand.Rename.deleting(List.of(0)),
        new CollectionCommand.BeginJoin(1, List.of()),
        new CollectionCommand.ReleaseIds(1));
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
