package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Receipt;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.records.ErasureWatch;
import quillstone.testkit.world.Drive;

/** What becomes of other indices holds up a receipt only if they may have its text. */
class ErasureAmongIndicesTest {
  private static final long MANY_PASSES = 10 * SECONDS;
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);

  private final Script s =
      new Script(
          Shape.withDefaults(5, 1), cluster -> new ErasureWatch(cluster, Duration.ofSeconds(2)));
  private final CollectionAdmin collections = s.cluster.node(X).front().collections();
  private final int filings = create("filings", 1);
  private final int dockets = create("dockets", 5);

  @Test
  void aNodeThatHeldOnlyADeletedIndexOfAnotherLineageHoldsUpNothing() {
    deleteDocketsWithoutAHolder();

    takeDown();

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).isTrue();
  }

  @Test
  void norDoesOneThatHadPurgedItAndDiesAsItRestarts() {
    var _ = s.world.await(collections.join(List.of(filings, create("copy", 1)), TERMS));
    var purgers = new TreeSet<>(holdersOf("dockets"));
    var _ = s.world.await(collections.delete(List.of(dockets), /* separate= */ true, TERMS));
    s.world.runFor(MANY_PASSES);
    // The deletion has set other replicas moving.
    purgers.removeAll(holdersOf("filings"));
    purgers.removeAll(holdersOf("copy"));
    dieAsItRestarts(purgers.first(), () -> {});

    takeDown();

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
  }

  @Test
  void norDoesItIfTheIndexWasOfTheLineage() {
    purgeDocketsAndDieOn((_, _) -> {});

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
  }

  @Test
  void norOnAnEmptyDisk() {
    purgeDocketsAndDieOn((drive, _) -> drive.wipe());

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
  }

  @Test
  void onADiskFromBeforeThePurgeItHoldsItUp() {
    purgeDocketsAndDieOn(Drive::restore);

    assertItWaitsForTheNode();
  }

  @Test
  void soItDoesIfOnlyTheLogHasTheText() {
    ShardSet shards = entry("dockets").shards();
    purgeDocketsAndDieOn(
        (drive, old) -> {
          drive.restore(old);
          drive.removeShardFiles(shards);
        });

    assertItWaitsForTheNode();
  }

  @Test
  void orIfTheLogEndsInATornFrameWhichMayBeAnyShards() {
    purgeDocketsAndDieOn(
        (drive, _) ->
            drive.files().stream()
                .filter(file -> file.name().endsWith(".log"))
                .forEach(file -> drive.appendZeros(file.name(), 3)));

    assertItWaitsForTheNode();
  }

  @Test
  void oneThatHeldADeletedIndexOfTheLineageHoldsItUp() {
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    deleteDocketsWithoutAHolder();

    takeDown();

    assertItWaitsForTheNode();
  }

  @Test
  void soItDoesIfTheLineageIsJoinedAfterTheDeletion() {
    deleteDocketsWithoutAHolder();
    var _ = s.world.await(collections.join(List.of(filings, create("dockets", 1)), TERMS));

    takeDown();

    assertItWaitsForTheNode();
  }

  @Test
  void viewsThatChangeInEveryRoundHoldUpNothing() {
    takeDown();

    for (int i = 0; i < 200 && !saysErased(); i++) {
      List<Alias.Action> add = List.of(new Alias.Add(filings, "alias-" + i, "", null));
      var _ = s.world.await(collections.changeAliases(add, /* separate= */ false, TERMS));
      s.world.runFor(20 * MILLIS);
    }

    assertThat(saysErased()).isTrue();
  }

  private int create(String name, int shards) {
    var spec = new CollectionSpec(name, shards, Mapping.DEFAULT);
    var _ = s.world.await(collections.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    return entry(name).id();
  }

  private void deleteDocketsWithoutAHolder() {
    s.crash(holderOfDocketsButNot("filings"));
    var _ = s.world.await(collections.delete(List.of(dockets), /* separate= */ true, TERMS));
  }

  /**
   * Ends with a takedown.
   *
   * @param change is given the stopped node's drive, and a copy from before the purge
   */
  private void purgeDocketsAndDieOn(BiConsumer<Drive, Drive.Snapshot> change) {
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    NodeId node = holderOfDocketsButNot("filings");
    List<Write> puts =
        IntStream.range(0, 20)
            .mapToObj(
                i -> new Write(Action.PUT, "d" + i, s.put().externalVersion(), s.put().body()))
            .toList();
    var documents = s.cluster.node(X).front().own().apply(entry("dockets"));
    var _ = s.world.await(documents.write(puts, 2 * SECONDS));
    s.world.runFor(20 * MILLIS);
    Drive.Snapshot old = s.drive(node).snapshot();
    var _ = s.world.await(collections.delete(List.of(dockets), /* separate= */ true, TERMS));
    s.world.runFor(MANY_PASSES);
    dieAsItRestarts(node, () -> change.accept(s.drive(node), old));
    takeDown();
  }

  private void dieAsItRestarts(NodeId node, Runnable whileDown) {
    s.restart(node, whileDown);
    s.crash(node);
  }

  private NodeId holderOfDocketsButNot(String other) {
    return holdersOf("dockets").stream()
        .filter(node -> !holdersOf(other).contains(node))
        .findFirst()
        .orElseThrow();
  }

  private void takeDown() {
    var documents = s.cluster.node(X).front().own().apply(entry("filings"));
    assertThat(s.world.await(documents.write(List.of(s.takedown()), 2 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  private void assertItWaitsForTheNode() {
    s.world.runFor(MANY_PASSES);
    assertThat(saysErased()).isFalse();
    s.healAndRecover();
    s.await(this::saysErased);
  }

  private boolean saysErased() {
    return holdersOf("filings").stream()
        .map(node -> s.cluster.node(node).boot().store().peek(new Key(filings, ID)))
        .anyMatch(held -> held.version().external() == Receipt.ERASED_VERSION);
  }

  private Set<NodeId> holdersOf(String name) {
    return s.cluster.register().ledger().groups().holders(entry(name).shards()).keySet();
  }

  private CollectionEntry entry(String name) {
    return s.cluster.register().ledger().catalog().named(name);
  }
}
