package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.Controllers.Receipt;
import quillstone.control.log.Position;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Command;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.store.CollectionAdmin;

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
  void newFieldsGetTheAnalyzersThatEveryNodeHas() {
    startController(3, 12);
    start(speaking(FRONT, FeatureVersion.THIRD_READING - 1));
    dataNodes(3, 3).forEach(this::start);
    clients.values().forEach(client -> world.await(client.joined()));
    world.runFor(SECOND);
    var orders = new CollectionOrders(client(1), Requester.INSIDE);

    create(orders, "during", Mapping.DEFAULT);
    CollectionEntry grown = create(orders, "grown", new Mapping(List.of(), 1.2f, 0.75f));
    Mapping added =
        new Mapping(
            Mapping.DEFAULT.fields().subList(0, 1),
            1.2f,
            0.75f,
            List.of(),
            false,
            List.of(),
            "",
            List.of("title"),
            null);
    world.await(orders.remap(new CollectionCommand.Remap(grown.id(), grown.revision(), added)));
    restartAt(FRONT, FeatureVersion.THIRD_READING);
    create(orders, "after", Mapping.DEFAULT);

    var catalog = client(1).state().catalog();
    for (String name : List.of("archive", "during", "grown", "after")) {
      assertThat(catalog.named(name).spec().mapping().field("title").analysis())
          .as(name)
          .isEqualTo(name.equals("after") ? Analysis.FOLDED : Analysis.EARLIER_FOLDED);
    }
  }

  private CollectionEntry create(CollectionOrders orders, String name, Mapping mapping) {
    var spec = new CollectionSpec(name, 1, mapping);
    return world.await(orders.create(spec, CollectionAdmin.Purpose.PLAIN, Map.of(), 0));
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
