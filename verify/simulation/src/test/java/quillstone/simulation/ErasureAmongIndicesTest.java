package quillstone.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Receipt;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.CollectionCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.api.LineageReceipts;
import quillstone.replication.message.Request;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.records.ErasureWatch;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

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
    dieAsItRestarts(purgers.first());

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
  void soItDoesWhileItIsStartingOnThatDisk() {
    NodeId node = purgeDocketsAndStop(Drive::restore);
    startUpToItsBoot(node);

    takeDown();

    assertItWaitsForTheNode();
  }

  @Test
  void oneThatIsStartingHoldsUpNoOtherLineage() {
    NodeId node = holderOfDocketsButNot("filings");
    var _ = s.world.await(collections.delete(List.of(dockets), /* separate= */ true, TERMS));
    s.world.runFor(MANY_PASSES);
    s.crash(node);
    startUpToItsBoot(node);

    takeDown();

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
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
  void orIfOnlyItsDamagedFramesHaveIt() {
    ShardSet shards = entry("dockets").shards();
    purgeDocketsAndDieOn(
        (drive, old) -> {
          drive.restore(old);
          drive.removeShardFiles(shards);
          for (FileInfo file : logOn(drive)) {
            for (long at = 0; at < file.bytes(); at += 32) {
              drive.flipBit(file.name(), at * Byte.SIZE);
            }
          }
        });

    assertItWaitsForTheNode();
  }

  @Test
  void aTornFrameWhichMayBeAnyShardsIsCutOffAndHoldsUpNothing() {
    NodeId node = purgeDocketsAndStop((_, _) -> {});
    byte[] torn = "a minor".getBytes(UTF_8);
    Disk disk = s.world.machine(node).start().disk();
    String last = logOn(s.drive(node)).getLast().name().substring("log/".length());
    s.world.await(disk.append(last, torn).thenCompose(_ -> disk.sync(last)));
    dieAsItRestarts(node);

    takeDown();

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
    assertThat(s.drive(node).anyFileHas(torn)).isFalse();
  }

  @Test
  void norDoTheZerosThatAPowerCutLeaves() {
    purgeDocketsAndDieOn((drive, _) -> drive.appendZeros(logOn(drive).getLast().name(), 4096));

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
  }

  @Test
  @KnownBug("a-restart-reopens-receipts-after-an-index-was-deleted")
  void norDoesADamagedFrameThatWasWrittenAfterThePurge() {
    purgeDocketsAndDieOn(
        (drive, _) -> {
          FileInfo last = logOn(drive).getLast();
          drive.flipBit(last.name(), (last.bytes() - 1) * Byte.SIZE);
        });

    assertThat(s.world.runUntil(this::saysErased, MANY_PASSES)).as("erased").isTrue();
  }

  @Test
  void aReceiptThatEveryMemberHadErasedStaysSoWhenOneIsDeleted() {
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    var _ = closeAReceipt();

    deleteDocketsWithoutAHolder();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isNotNull();
  }

  /** Such a receipt names no shards. */
  @Test
  void soDoesOneThatAnEarlierReleaseClosed() {
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    Instant erased = closeAReceipt();
    Change closed = storedTakedown();
    byte[] body = Receipt.parse(closed.body()).takedown(ID).body();
    var earlier = new Write(Action.TAKEDOWN, ID, closed.version().external() + 2, body);
    for (String name : List.of("filings", "dockets")) {
      var documents = s.cluster.node(X).front().own().apply(entry(name));
      var _ = s.world.await(documents.write(List.of(earlier), 2 * SECONDS));
    }
    assertThat(storedTakedown().body()).isEqualTo(body);

    deleteDocketsWithoutAHolder();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isEqualTo(erased);
  }

  @Test
  void soItDoesWithItsLaterTimeIfThatOneJoinedAfterItWasClosed() {
    Instant beforeTheJoin = closeAReceipt();
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    s.world.runFor(MANY_PASSES);
    Instant afterTheJoin = shownErased();

    deleteDocketsWithoutAHolder();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isEqualTo(afterTheJoin).isAfter(beforeTheJoin);
  }

  @Test
  void butNotIfThatOneIsDeletedBeforeItHasErased() {
    var documents = s.cluster.node(X).front().own().apply(entry("dockets"));
    var _ = s.world.await(documents.write(List.of(s.put()), 2 * SECONDS));
    var _ = s.world.await(collections.join(List.of(filings, create("copy", 1)), TERMS));
    var _ = closeAReceipt();
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));

    deleteDocketsWithoutAHolder();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isNull();
  }

  @Test
  void aClosedReceiptStaysSoWhenANodeStartsOnADamagedLog() {
    NodeId node =
        purgeDocketsAndStop(
            (drive, _) -> {
              FileInfo last = logOn(drive).getLast();
              drive.flipBit(last.name(), (last.bytes() - 1) * Byte.SIZE);
            });
    Instant erased = closeAReceipt();

    dieAsItRestarts(node);
    s.world.runFor(MANY_PASSES);

    assertThat(s.cluster.register().ledger().shards().formerHolders().byNode()).containsKey(node);
    assertThat(shownErased()).isEqualTo(erased);
  }

  @Test
  void aMemberThatJoinsWithTheTextAndIsDeletedMovesTheTimeOn() {
    var documents = s.cluster.node(X).front().own().apply(entry("dockets"));
    var _ = s.world.await(documents.write(List.of(s.put()), 2 * SECONDS));
    Instant beforeTheJoin = closeAReceipt();

    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    var _ = s.world.await(collections.delete(List.of(dockets), /* separate= */ true, TERMS));
    s.world.runFor(3 * MANY_PASSES);

    assertThat(shownErased()).isAfter(beforeTheJoin);
  }

  @Test
  void soDoesOneThatIsDeletedBeforeItHasGotTheTakedown() {
    Instant beforeTheJoin = closeAReceipt();

    Fabric.Rule delay = s.fabric.hold(Script.any(Request.Store.class));
    give(new CollectionCommand.Join(List.of(filings, dockets)));
    give(CollectionCommand.Rename.deleting(List.of(dockets)));
    delay.lift();
    s.world.runFor(3 * MANY_PASSES);

    assertThat(shownErased()).isAfter(beforeTheJoin);
  }

  @Test
  void orThatIsDeletedWithTheIndexWhichClosedIt() {
    Instant beforeTheJoin = closeAReceipt();

    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    var _ =
        s.world.await(collections.delete(List.of(filings, dockets), /* separate= */ true, TERMS));
    var _ = create("filings", 1);
    s.world.runFor(3 * MANY_PASSES);

    assertThat(shownErased()).isAfter(beforeTheJoin);
  }

  @Test
  void theLaterOfTwoTimesFromBeforeAJoinOutlastsItsIndex() {
    var _ = closeAReceipt();
    var documents = s.cluster.node(X).front().own().apply(entry("dockets"));
    var _ = s.world.await(documents.write(List.of(s.takedown()), 2 * SECONDS));
    s.world.runFor(MANY_PASSES);
    var _ = s.world.await(collections.join(List.of(filings, dockets), TERMS));
    Instant later = shownErased();

    deleteDocketsWithoutAHolder();
    s.world.runFor(MANY_PASSES);
    assertThat(shownErased()).isEqualTo(later);
    s.healAndRecover();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isNotNull().isEqualTo(later);
  }

  @Test
  void aReceiptStaysErasedWhenItsIndexIsDeletedAndMadeAgainWithoutAHolder() {
    Instant erased = closeAReceipt();

    s.crash(holdersOf("filings").iterator().next());
    var _ = s.world.await(collections.delete(List.of(filings), /* separate= */ true, TERMS));
    var _ = create("filings", 1);
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isEqualTo(erased);
  }

  private void give(CollectionCommand command) {
    var service = s.cluster.node(X).front().collections();
    var _ = s.world.await(service.give(command, Requester.INSIDE));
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
  void aClosedReceiptIsHeldBackWhileAJoinedLineagesDeletedIndexIsOnADisk() {
    Instant beforeTheJoin = closeAReceiptAndJoin(() -> create("dockets", 1));

    assertThat(shownErased()).isNull();
    s.healAndRecover();
    s.world.runFor(MANY_PASSES);
    assertThat(shownErased()).isAfter(beforeTheJoin);
  }

  @Test
  void soItIsIfTheJoinedIndexHadNotOpenedYet() {
    var _ = closeAReceiptAndJoin(this::beginToCreateDockets);

    assertThat(shownErased()).isNull();
  }

  @Test
  void itsTimeIsLaterEvenIfTheJoinedIndexHadNotOpenedYet() {
    Instant beforeTheJoin = closeAReceiptAndJoin(this::beginToCreateDockets);

    s.healAndRecover();
    s.world.runFor(MANY_PASSES);

    assertThat(shownErased()).isAfter(beforeTheJoin);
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

  /** Ends with a takedown. */
  private void purgeDocketsAndDieOn(BiConsumer<Drive, Drive.Snapshot> change) {
    dieAsItRestarts(purgeDocketsAndStop(change));
    takeDown();
  }

  /** The change is given the stopped node's drive, and a copy from before the purge. */
  private NodeId purgeDocketsAndStop(BiConsumer<Drive, Drive.Snapshot> change) {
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
    s.crash(node);
    change.accept(s.drive(node), old);
    return node;
  }

  private void startUpToItsBoot(NodeId node) {
    var _ = s.fabric.drop(Script.any(ShardCommand.Boot.class));
    s.cluster.start(node);
    s.world.runFor(SECONDS);
  }

  private void dieAsItRestarts(NodeId node) {
    s.restart(node);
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
        .anyMatch(held -> held.version().external() >= Receipt.ERASED_VERSION);
  }

  private Instant closeAReceipt() {
    takeDown();
    s.world.runFor(MANY_PASSES);
    return requireNonNull(shownErased(), "the receipt was never closed");
  }

  private int beginToCreateDockets() {
    Fabric.Rule delay = s.fabric.hold(Script.any(Request.Level.class));
    var spec = new CollectionSpec("dockets", 1, Mapping.DEFAULT);
    var _ = collections.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS);
    s.await(() -> s.cluster.node(X).front().collections().catalog().named("dockets") != null);
    s.world.after(100 * MILLIS, delay::lift);
    return entry("dockets").id();
  }

  /** It joins the successor of a deleted index, whose text a stopped node still has. */
  private Instant closeAReceiptAndJoin(IntSupplier successor) {
    var documents = s.cluster.node(X).front().own().apply(entry("dockets"));
    var _ = s.world.await(documents.write(List.of(s.put()), 2 * SECONDS));
    Instant erased = closeAReceipt();
    deleteDocketsWithoutAHolder();
    var _ = s.world.await(collections.join(List.of(filings, successor.getAsInt()), TERMS));
    s.world.runFor(MANY_PASSES);
    return erased;
  }

  /** What a client is shown. */
  private Instant shownErased() {
    SimNode node = s.cluster.node(X);
    var shown =
        new LineageReceipts(node.control()::state, node.front().own())
            .qualify(entry("filings"), List.of(storedTakedown()));
    return Receipt.parse(s.world.await(shown).getFirst().body()).erased();
  }

  private Change storedTakedown() {
    var own = s.cluster.node(X).front().own().apply(entry("filings"));
    return ((Outcome.Found) s.world.await(own.get(List.of(ID), 2 * SECONDS)).getFirst()).change();
  }

  private static List<FileInfo> logOn(Drive drive) {
    return drive.files().stream().filter(file -> file.name().endsWith(".log")).toList();
  }

  private Set<NodeId> holdersOf(String name) {
    return s.cluster.register().ledger().groups().holders(entry(name).shards()).keySet();
  }

  private CollectionEntry entry(String name) {
    return s.cluster.register().ledger().catalog().named(name);
  }
}
