package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.SECONDS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.runtime.Disk;
import quillstone.model.store.ShardStore;
import quillstone.replication.FakeControllers.Release;
import quillstone.testkit.world.Drive;

/** All three stores give their shards up for read errors, which may then pass. */
class PassingDamageTest {
  private static final List<NodeId> NODES = List.of(A, B, C);
  private static final int DOCUMENTS = 40;

  private Trio trio = new Trio();
  private final Map<NodeId, Damage> damage = new TreeMap<>();

  @BeforeEach
  void load() {
    for (NodeId node : NODES) {
      damage.put(node, new Damage());
      restart(node);
      trio.awaitServing(A, B, C);
    }
    trio.world.runFor(5 * SECONDS);
  }

  @Test
  void theyWaitWhileTheErrorsLastAndThenRecoverByThemselves() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
  }

  @Test
  void oneWholeCopyIsEnoughIfItMissedNothing() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    assertNoneServes();

    damage.get(B).pass();

    assertAllRecover();
  }

  @Test
  void aWholeCopyThatMissedWritesWaitsForOneThatHasThem() {
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    trio.world.runFor(SECONDS);
    cut.lift();
    damage.get(C).pass();
    assertNoneServes();

    damage.get(A).pass();

    assertAllRecover();
  }

  @Test
  void aTakedownThatOvertookAStuckPutKeepsNoShardWaiting() {
    takeDownAheadOfAStuckPut();
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
    assertThat(trio.heldBy(C, "d2").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norDoesItIfAllRestartMeanwhile() {
    takeDownAheadOfAStuckPut();
    NODES.forEach(this::restart);
    damage.get(C).pass();
    trio.world.runFor(20 * SECONDS);
    assertThat(trio.replica(C).status().serving()).isNotEqualTo(ALL);

    damage.get(A).pass();

    assertAllRecover();
    assertThat(trio.heldBy(C, "d2").action()).isEqualTo(Action.TAKEDOWN);
  }

  /** The takedown misses c, and then all three give their shards up. */
  private void takeDownAheadOfAStuckPut() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(each -> each.putsFail = true);
    assertThat(trio.write(Trio.put("d1", "edited"))).isNotInstanceOf(Outcome.Written.class);
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(Trio.takedown("d2"));
    damage.values().forEach(Damage::strike);
    trio.world.runFor(10 * SECONDS);
    cut.lift();
  }

  @Test
  void aFormerMemberThatIsWholeAgainMeetsTheMarksThatNameIt() {
    handOverWhileOnlyTheFormerMemberHasAllWrites();

    damage.get(A).pass();

    trio.awaitServing(B, D);
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS);
  }

  @Test
  void soItDoesAfterARestart() {
    handOverWhileOnlyTheFormerMemberHasAllWrites();
    restart(A);
    trio.world.runFor(5 * SECONDS);

    damage.get(A).pass();

    trio.awaitServing(B, D);
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS);
  }

  @Test
  void aFormerMemberWithAnEmptyDiskMeetsNoMark() {
    handOverWhileOnlyTheFormerMemberHasAllWrites();

    wipe(A);

    trio.world.runFor(20 * SECONDS);
    assertThat(trio.replica(D).status().serving()).isEqualTo(ShardSet.EMPTY);
    start(C);
    trio.awaitServing(B, C, D);
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS);
  }

  @Test
  void norDoesItHoldUpANewcomerWhoseWitnessMissedNothing() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.world.runFor(SECONDS);
    trio.machine(C).crash();
    trio.machine(A).crash();
    handOverTheSeatOfA();

    wipe(A);

    trio.awaitServing(B, D);
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS);
  }

  /** The writes miss b, c dies, and a gives its shards up once d has its seat. */
  private void handOverWhileOnlyTheFormerMemberHasAllWrites() {
    var cut = trio.world.fabric().isolate(B);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.machine(C).crash();
    var away = trio.world.fabric().isolate(A);
    cut.lift();
    handOverTheSeatOfA();
    damage.get(A).strike();
    trio.world.runFor(SECONDS);
    away.lift();
    trio.world.runFor(20 * SECONDS);
    assertThat(trio.replica(D).status().serving()).isEqualTo(ShardSet.EMPTY);
  }

  private void handOverTheSeatOfA() {
    trio.stores = store -> store;
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, A, D));
    trio.await("d has the seat", () -> trio.groups().stream().allMatch(g -> g.seatOf(D) != null));
    trio.world.runFor(SECONDS);
  }

  private void wipe(NodeId node) {
    trio.machine(node).crash();
    trio.drive(node).wipe();
    damage.put(node, new Damage());
    start(node);
  }

  @Test
  void soItIsIfAStartMeetsTheErrors() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    NODES.forEach(node -> trio.machine(node).crash());
    damage.values().forEach(each -> each.onLoss = _ -> {});
    damage.values().forEach(Damage::strike);
    NODES.forEach(this::start);
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
  }

  @Test
  void aCopyThatWasNeverCompleteGainsNothingByComingBackWhole() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    for (NodeId node : NODES) {
      damage.get(node).failing = true;
      ALL.forEach(trio.drive(node)::corruptShard);
    }
    assertNoneServes();
    NODES.forEach(this::restart);
    assertNoneServes();

    damage.values().forEach(Damage::strike);
    damage.values().forEach(Damage::pass);

    assertNoneServes();
  }

  @Test
  void norDoesOneThatItsStoreCannotKnowToBeOld() {
    List<Drive.Snapshot> old = NODES.stream().map(node -> trio.drive(node).snapshot()).toList();
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.world.runFor(5 * SECONDS);
    NODES.forEach(node -> trio.machine(node).crash());
    NODES.forEach(node -> trio.drive(node).restore(old.get(NODES.indexOf(node))));
    NODES.forEach(this::start);
    assertNoneServes();
    NODES.forEach(this::restart);
    assertNoneServes();

    damage.values().forEach(Damage::strike);
    damage.values().forEach(Damage::pass);

    assertNoneServes();
  }

  @Test
  void storesHearOfAnOverrideBeforeTheyAreToldToLetFilesGo() {
    damage.values().forEach(Damage::strike);
    assertNoneServes();

    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    trio.awaitServing(A, B, C);

    assertThat(damage.values()).allMatch(each -> each.letGo.isEmpty());
  }

  @Test
  void soDoesTheStoreOfANodeThatWasDown() {
    overrideWithoutC(/* remembered= */ true);

    assertKeptOnceCReturns();
  }

  @Test
  void evenIfTheOverrideWasNotRecorded() {
    overrideUnderAnEarlyRelease();
    assertKeptOnceCReturns();

    trio.world.runFor(20 * SECONDS);
    restart(C);
    trio.world.runFor(20 * SECONDS);
    assertThat(trio.groups()).allMatch(group -> group.leftOut().contains(C));

    damage.values().forEach(Damage::pass);
    trio.await(
        "none is left out", () -> trio.groups().stream().allMatch(g -> g.leftOut().isEmpty()));
  }

  @Test
  void aDrainKeepsAnUnreadableFileAfterAnOverrideThatWasNotRecorded() {
    overrideUnderAnEarlyRelease();
    assertKeptOnceCReturns();

    trio.stores = store -> store;
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
    trio.world.runFor(20 * SECONDS);

    assertThat(trio.machine(C).boot().store().shards()).isEqualTo(ALL);
  }

  @Test
  void withNoOverrideABadSectorGoesOnceThePeersHaveMadeUpForIt() {
    trio.machine(C).crash();
    damage.get(C).onLoss = _ -> {};
    damage.get(C).strike();

    start(C);

    trio.await("c lets its file go", () -> damage.get(C).letGo.equals(ALL));
  }

  private void overrideUnderAnEarlyRelease() {
    trio = Trio.of(Release.WITHOUT_A_RECORD_OF_OVERRIDES);
    load();
    overrideWithoutC(/* remembered= */ false);
    trio.upgrade();
    List.of(A, B).forEach(this::start);
  }

  private void overrideWithoutC(boolean remembered) {
    damage.values().forEach(Damage::strike);
    assertNoneServes();
    trio.machine(C).crash();

    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, remembered));
    trio.awaitServing(A, B);
  }

  private void assertKeptOnceCReturns() {
    start(C);
    trio.awaitServing(A, B, C);

    assertThat(damage.get(C).letGo).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void aNodeThatIsDrainedAfterAnOverrideKeepsItsFileUntilItCanBeRead() {
    damage.values().forEach(Damage::strike);
    assertNoneServes();
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    trio.awaitServing(A, B, C);

    trio.stores = store -> store;
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
    trio.world.runFor(20 * SECONDS);
    ShardStore drained = trio.machine(C).boot().store();
    assertThat(drained.shards()).isEqualTo(ALL);
    assertThat(damage.get(C).letGo).isEqualTo(ShardSet.EMPTY);

    damage.get(C).pass();

    trio.await("c has dropped its shards", () -> drained.shards().isEmpty());
  }

  @Test
  void theyRecoverThoughAllRestartMeanwhile() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    assertNoneServes();
    NODES.forEach(this::restart);
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
  }

  @Test
  void evenIfEachCrashedBeforeItsLogHadTheLoss() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    NODES.forEach(node -> trio.drive(node).setStalled(true));
    damage.values().forEach(Damage::strike);
    trio.world.runFor(SECONDS);
    NODES.forEach(node -> trio.machine(node).crash());
    NODES.forEach(node -> trio.drive(node).setStalled(false));
    NODES.forEach(this::start);
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
  }

  @ParameterizedTest(name = "the errors outlast the next start: {0}")
  @ValueSource(booleans = {true, false})
  void evenIfEachFoundTheLossAtAStartAndCrashedInIt(boolean lasting) {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    crashInStartsThatFindTheLoss();
    if (lasting) {
      NODES.forEach(this::start);
      assertNoneServes();
      damage.values().forEach(Damage::pass);
    } else {
      NODES.forEach(node -> damage.put(node, new Damage()));
      NODES.forEach(this::start);
    }

    assertAllRecover();
  }

  @Test
  void butTheDiskOfSuchAStartIsNotTrustedOnceItIsOld() {
    crashInStartsThatFindTheLoss();
    Drive.Snapshot old = trio.drive(A).snapshot();
    NODES.forEach(this::start);
    assertNoneServes();
    damage.values().forEach(Damage::pass);
    trio.awaitServing(A, B, C);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));

    NODES.forEach(node -> trio.machine(node).crash());
    trio.drive(A).restore(old);
    List.of(B, C).forEach(node -> trio.drive(node).wipe());
    NODES.forEach(this::start);

    assertNoneServes();
  }

  private void crashInStartsThatFindTheLoss() {
    NODES.forEach(node -> trio.machine(node).crash());
    for (NodeId node : NODES) {
      damage.get(node).onLoss = _ -> {};
      damage.get(node).strike();
      long boots = trio.controllers.count(ShardCommand.Boot.class);
      start(node);
      trio.await("it boots", () -> trio.controllers.count(ShardCommand.Boot.class) > boots);
      trio.machine(node).crash();
    }
  }

  @Test
  void evenIfAPowerFailureLeftZerosAtTheEndOfEachLog() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    assertNoneServes();
    for (NodeId node : NODES) {
      trio.machine(node).crash();
      trio.drive(node).appendZeros(lastLogOf(node).name(), 100);
    }
    NODES.forEach(this::start);
    assertNoneServes();

    damage.values().forEach(Damage::pass);

    assertAllRecover();
  }

  @Test
  void butNotIfTheDamagedEndHadATakedownThatTheThirdMissed() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    var cut = trio.world.fabric().isolate(C);
    Disk.FileInfo log = lastLogOf(A);
    trio.mustWrite(Trio.takedown("d2"));
    trio.drive(A).loseAllSinceCheckpoint();
    trio.machine(A).crash();
    trio.drive(A).flipBit(log.name(), (log.bytes() + 30) * Byte.SIZE);
    damage.get(A).onLoss = _ -> {};
    damage.get(A).strike();
    wipe(B);
    start(A);
    cut.lift();
    trio.world.runFor(5 * SECONDS);

    damage.get(A).pass();

    trio.world.runFor(20 * SECONDS);
    assertThat(trio.heldBy(A, "d2").action()).as("what is left").isEqualTo(Action.PUT);
    assertThat(trio.write(Trio.put("d2", "back"))).isNotInstanceOf(Outcome.Written.class);
    int shard = trio.heldBy(A, "d2").key().shard();
    assertThat(NODES).noneMatch(node -> trio.fresh(node).contains(shard));
  }

  private Disk.FileInfo lastLogOf(NodeId node) {
    return trio.drive(node).files().stream()
        .filter(file -> file.name().endsWith(".log"))
        .toList()
        .getLast();
  }

  @Test
  void afterRestartsOnlyACopyThatMissedNothingIsEnough() {
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    damage.values().forEach(Damage::strike);
    trio.world.runFor(SECONDS);
    cut.lift();
    NODES.forEach(this::restart);
    damage.get(C).pass();
    assertNoneServes();

    NODES.forEach(node -> trio.machine(node).crash());
    damage.get(A).failing = false;
    NODES.forEach(this::start);

    assertAllRecover();
  }

  @Test
  void anOldDiskIsNotTrustedForHavingBeenWholeAtAnEarlierLoss() {
    damage.values().forEach(Damage::strike);
    assertNoneServes();
    Drive.Snapshot old = trio.drive(A).snapshot();
    damage.values().forEach(Damage::pass);
    trio.awaitServing(A, B, C);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.world.runFor(5 * SECONDS);

    NODES.forEach(node -> trio.machine(node).crash());
    trio.drive(A).restore(old);
    List.of(B, C).forEach(node -> trio.drive(node).wipe());
    NODES.forEach(this::start);

    assertNoneServes();
  }

  private void assertNoneServes() {
    trio.world.runFor(20 * SECONDS);
    assertThat(NODES).allMatch(node -> trio.replica(node).status().serving().isEmpty());
  }

  private void assertAllRecover() {
    trio.awaitServing(A, B, C);
    trio.world.runFor(5 * SECONDS);
    for (NodeId node : NODES) {
      assertThat(trio.fresh(node)).isEqualTo(ALL);
      assertThat(trio.documentsOn(node)).isEqualTo(DOCUMENTS);
    }
  }

  private void restart(NodeId node) {
    trio.machine(node).crash();
    start(node);
  }

  private void start(NodeId node) {
    trio.stores = damage.get(node)::around;
    trio.start(node);
  }

  /** What a store says of a file that cannot be read. The versions themselves stay in reach. */
  private static final class Damage {
    private Consumer<ShardSet> onLoss = _ -> {};
    private ShardSet incomplete = ShardSet.EMPTY;
    private ShardSet createdEmpty = ShardSet.EMPTY;
    private ShardSet overridden = ShardSet.EMPTY;
    private ShardSet letGo = ShardSet.EMPTY;
    private boolean failing;

    /** As they do while they need a file that is not given up yet. */
    private boolean putsFail;

    void strike() {
      putsFail = false;
      failing = true;
      lose();
    }

    void pass() {
      failing = false;
      lose();
    }

    private void lose() {
      incomplete = ALL;
      onLoss.accept(ALL);
    }

    ShardStore around(ShardStore store) {
      InvocationHandler handler = (_, method, arguments) -> call(store, method, arguments);
      return (ShardStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {ShardStore.class}, handler);
    }

    @SuppressWarnings({"unchecked", "FutureReturnValueIgnored"}) // The proxy returns the future.
    private Object call(ShardStore store, Method method, Object[] arguments)
        throws ReflectiveOperationException {
      switch (method.getName()) {
        case "shards" -> {
          return store.shards().minus(incomplete);
        }
        case "incomplete" -> {
          return store.shards().intersect(incomplete);
        }
        case "withDamagedFiles" -> {
          return failing ? ALL : incomplete;
        }
        case "undiminished" -> {
          return failing ? ShardSet.EMPTY : store.shards().minus(incomplete).minus(createdEmpty);
        }
        case "create" -> {
          var shards = (ShardSet) arguments[0];
          createdEmpty = createdEmpty.union(shards.minus(store.shards()));
          CompletableFuture<Void> created = store.create(shards);
          return created.thenRun(() -> incomplete = incomplete.minus(shards));
        }
        case "apply", "applyInBulk" -> {
          var changes = (List<Change>) arguments[0];
          if (putsFail && changes.stream().anyMatch(change -> change.action() == Action.PUT)) {
            return CompletableFuture.failedFuture(new IOException("Input/output error"));
          }
        }
        case "onLoss" -> onLoss = (Consumer<ShardSet>) arguments[0];
        case "noteOverridden" -> overridden = overridden.union((ShardSet) arguments[0]);
        case "noteRecovered" -> {
          createdEmpty = createdEmpty.minus((ShardSet) arguments[0]);
          if (failing) {
            letGo = letGo.union(((ShardSet) arguments[0]).minus(incomplete).minus(overridden));
          }
        }
        default -> {}
      }
      return method.invoke(store, arguments);
    }
  }
}
