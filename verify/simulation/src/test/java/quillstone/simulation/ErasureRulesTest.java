package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.SHARD;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quillstone.control.Operator;
import quillstone.control.shards.ShardCommand;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Key;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.oracle.Filing;
import quillstone.simulation.records.ErasureWatch;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.MemoryStore;

/** The watch searches every drive whenever a receipt says erased, and again at the end of each. */
class ErasureRulesTest {
  private static final Key KEY = new Key(0, ID);
  private static final Duration WITHIN = Duration.ofSeconds(2);
  private static final long MANY_PASSES = 10 * SECONDS;

  private final List<ErasureWatch> watches = new ArrayList<>();
  private final Script s =
      new Script(
          Shape.withDefaults(5, 1), cluster -> watches.add(new ErasureWatch(cluster, WITHIN)));
  private final ErasureWatch watch = watches.getFirst();

  @AfterEach
  void everyReceiptComesToSayErased() {
    s.healAndRecover();
    watch.awaitErasure();
    assertThat(watch.saysErased(KEY)).isTrue();
  }

  @Test
  void itPassesOverALossyNetwork() {
    putAndTakeDown();
    s.fabric.setLoss(0.3);

    assertThat(s.world.runUntil(() -> watch.saysErased(KEY), 60 * SECONDS)).isTrue();
    s.fabric.setLoss(0);
  }

  @Test
  void anotherCoordinatorStepsInForOneThatCannotReachAReplica() {
    s.fabric.cut(X, C);
    s.fabric.cut(C, X);
    putAndTakeDown();

    assertThat(s.world.runUntil(() -> watch.saysErased(KEY), MANY_PASSES)).isTrue();
  }

  @Test
  void aReplicaThatLacksTheTakedownHoldsItUp() {
    s.acknowledge(s.put());
    var _ = s.acknowledgeWithout(C, s.takedown());

    assertItWaits();
  }

  @Test
  void aTakedownThatArrivesDuringAPassIsNotCoveredByIt() {
    s.acknowledge(s.put());
    Fabric.Rule lag = s.acknowledgeWithout(C, s.takedown());
    store(C).setCheckpointLatency(Delay.fixed(4 * SECONDS));
    // By now the pass has trimmed the log, and is in the store's erasure.
    s.world.runFor(6 * SECONDS);
    lag.lift();

    s.world.runFor(2 * MANY_PASSES);
  }

  @Test
  void aPutThatArrivesAfterTheErasureReachesNoDisk() {
    Write put = s.put();
    Fabric.Rule late = s.fabric.hold(carrying(put));
    var _ = s.send(put);
    s.acknowledge(s.takedown());
    s.await(() -> watch.saysErased(KEY));

    late.lift();

    s.world.runFor(SECONDS);
  }

  @Test
  void aNodeThatNeverHeldTheShardHoldsUpNothing() {
    s.crash(D);

    putAndTakeDown();

    s.await(() -> watch.saysErased(KEY));
  }

  @Test
  void norDoesOneThatHeldOnlyADeletedIndexOfAnotherLineage() {
    var collections = s.cluster.node(X).front().collections();
    var terms = new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);
    var dockets = new CollectionSpec("dockets", 5, Mapping.DEFAULT);
    var _ = s.world.await(collections.create(dockets, CollectionAdmin.Purpose.PLAIN, terms));
    s.crash(D);
    List<Integer> ids = List.of(collections.catalog().named("dockets").id());
    var _ = s.world.await(collections.delete(ids, /* separate= */ true, terms));
    putAndTakeDown();

    s.await(() -> watch.saysErased(KEY));
  }

  @Test
  void aDrainedNodeThatIsAwayHoldsItUpUntilItsDiskIsWiped() {
    s.acknowledge(s.put());
    s.crash(C);
    var _ = s.world.await(operator().drain(C, true));
    s.acknowledge(s.takedown());
    assertThatThrownBy(() -> s.world.await(operator().declareWiped(A)))
        .hasMessageContaining("is up");
    s.await(() -> !s.group().concerns(C));

    assertItWaits();
    assertThat(problems()).contains("erasure is overdue on c");

    s.drive(C).wipe();
    assertThat(s.world.await(operator().declareWiped(C))).isEqualTo(SHARD);
    s.await(() -> watch.saysErased(KEY));
    s.await(() -> problems().isEmpty());
  }

  @Test
  void noFileKeepsTheRouting() {
    byte[] routing = "aardvark".getBytes(StandardCharsets.UTF_8);
    s.route();
    s.acknowledge(s.put().withRouting("aardvark"));
    assertThat(s.drive(A).anyFileHas(routing)).isTrue();

    s.acknowledge(s.takedown());
    s.await(() -> watch.saysErased(KEY));

    assertThat(s.drive(A).files()).anyMatch(file -> file.name().startsWith("log/history-"));
    assertThat(s.drive(A).anyFileHas(routing)).isFalse();
  }

  @Test
  void aFormerHolderThatHasPurgedItsDiskMayBeAway() {
    s.acknowledge(s.put());
    var _ = s.world.await(operator().drain(C, true));
    s.await(() -> !s.group().concerns(C) && !isFormerHolder(C));
    s.crash(C);

    s.acknowledge(s.takedown());

    s.await(() -> watch.saysErased(KEY));
  }

  @Test
  void aFormerHolderThatStartsAgainMayHaveAnOldDiskAndMustReportAnew() {
    s.acknowledge(s.put());
    s.world.runFor(SECONDS);
    Drive.Snapshot old = s.drive(C).snapshot();
    var _ = s.world.await(operator().drain(C, true));
    s.await(() -> !s.group().concerns(C) && !isFormerHolder(C));
    long revision = s.cluster.register().ledger().groups().revision();
    s.crash(C);
    s.drive(C).restore(old);
    s.cluster.start(C);
    s.await(() -> s.cluster.register().ledger().shards().logs().get(C).boot() > revision);
    s.crash(C);

    s.acknowledge(s.takedown());

    assertItWaits();
  }

  @Test
  void itIsWaitedForWhileItIsStillReadingThatDisk() {
    s.acknowledge(s.put());
    s.world.runFor(SECONDS);
    Drive.Snapshot old = s.drive(C).snapshot();
    var _ = s.world.await(operator().drain(C, true));
    s.await(() -> !s.group().concerns(C) && !isFormerHolder(C));
    s.crash(C);
    s.drive(C).restore(old);
    s.cluster.start(C);
    s.await(() -> s.cluster.node(C).data() != null);
    s.drive(C).setStalled(true);

    s.acknowledge(s.takedown());

    assertItWaits();
    s.drive(C).setStalled(false);
  }

  @Test
  void andIfItThenFallsSilentUntilItsDiskIsWiped() {
    s.acknowledge(s.put());
    s.world.runFor(SECONDS);
    Drive.Snapshot old = s.drive(C).snapshot();
    var _ = s.world.await(operator().drain(C, true));
    s.await(() -> !s.group().concerns(C) && !isFormerHolder(C));
    s.crash(C);
    s.drive(C).restore(old);
    var _ = s.fabric.drop(Script.any(ShardCommand.Boot.class));
    s.cluster.start(C);
    s.world.runFor(2 * SECONDS);
    s.crash(C);

    s.acknowledge(s.takedown());

    assertItWaits();
    s.drive(C).wipe();
    assertThat(s.world.await(operator().declareWiped(C))).isEqualTo(SHARD);
    s.await(() -> watch.saysErased(KEY));
  }

  @Test
  void aFormerHolderReportsOnlyOnceItHasDroppedTheShard() {
    s.acknowledge(s.put());
    s.acknowledge(s.takedown());
    Fabric.Rule deaf = s.fabric.isolate(C);
    var _ = s.beginMove(C, D);
    s.await(() -> isFormerHolder(C));
    store(C).setLatency(Delay.fixed(MANY_PASSES));
    deaf.lift();

    s.world.runFor(MANY_PASSES / 2);
    assertThat(isFormerHolder(C)).isTrue();
    store(C).setLatency(Delay.fixed(MICROS));
  }

  @Test
  void theTargetOfAMoveHoldsItUpThoughTheMoveIsGivenUp() {
    s.acknowledge(s.put());
    copyToDAndStopIt();
    s.acknowledge(s.takedown());
    s.world.runFor(3 * SECONDS);

    var _ =
        s.world.await(
            s.cluster.node(X).control().submit(new ShardCommand.CancelMove(SHARD), SECONDS));

    assertItWaits();
  }

  @Test
  void aMoveToANodeThatReachesNoPeerIsGivenUpAndReported() {
    for (NodeId peer : List.of(A, B, C)) {
      s.fabric.cut(peer, D);
      s.fabric.cut(D, peer);
    }
    var _ = s.beginMove(C, D);
    putAndTakeDown();

    s.world.runFor(120 * SECONDS);

    assertThat(watch.saysErased(KEY)).isTrue();
    assertThat(problems()).contains(D + " gets no answer from " + A);
  }

  @Test
  void aReportFromBeforeTheCopyWasReplacedCountsForNothing() {
    s.acknowledge(s.put());
    s.fillMoreThanAPage();
    // A and B cannot erase. C can, and then takes their files in place of its own.
    s.drive(A).fillUp(1 << 20);
    s.drive(B).fillUp(1 << 20);
    s.acknowledge(s.takedown());
    s.await(() -> !s.drive(C).shardFilesHaveTextOf(KEY));
    s.world.runFor(MANY_PASSES);
    s.drive(C).fillUp(1 << 20);
    s.drive(C).corruptShard(0);
    s.await(() -> s.drive(C).shardFilesHaveTextOf(KEY) && s.serves(C));

    s.drive(A).makeRoom();
    s.drive(B).makeRoom();

    assertItWaits();
    s.drive(C).makeRoom();
  }

  @Test
  void reportsCountForNothingOnceAnotherNodeHasTakenASeat() {
    s.acknowledge(s.put());
    // A move to a full disk waits, so D must have asked for its seat before its disk fills.
    Fabric.Rule unseated = s.fabric.hold(any(ShardCommand.TakeSeat.class));
    var _ = s.beginMove(C, D);
    s.await(() -> s.drive(D).shardFilesHaveTextOf(KEY) && unseated.count() > 0);
    s.drive(D).fillUp(1 << 20);
    s.acknowledge(s.takedown());
    s.world.runFor(2 * WITHIN.toNanos());
    // The coordinator has three good reports, and reads the controllers only after the move.
    Fabric.Rule unread = s.fabric.drop(any(Request.Read.class).and(sentBy(X)));
    s.world.runFor(500 * MILLIS);
    unseated.lift();
    s.await(() -> !s.group().concerns(C) && !isFormerHolder(C));
    unread.lift();

    assertItWaits();
    s.drive(D).makeRoom();
  }

  @Test
  void aDiskWithNoRoomToEraseHoldsItUpAndShowsInHealth() {
    s.acknowledge(s.put());
    s.drive(C).fillUp(1 << 20);
    s.acknowledge(s.takedown());

    assertItWaits();
    assertThat(problems()).contains("c: the erasure of 1 shards has failed");

    s.drive(C).makeRoom();
    s.await(() -> problems().isEmpty());
  }

  @Test
  void aPassThatDoesNotEndInTimeShowsInHealth() {
    putAndTakeDown();
    assertThat(problems()).isEmpty();

    s.drive(C).setStalled(true);
    s.await(() -> problems().contains("c: erasure is overdue"));

    s.drive(C).setStalled(false);
    s.await(() -> problems().isEmpty());
  }

  @Test
  void moreTakedownsThanAPassNamesAreAllAmended() {
    putAndTakeDown();
    List<Write> docket =
        IntStream.range(0, 12_000).mapToObj(i -> Filing.takedown("d" + i, i)).toList();

    var _ = s.world.await(s.client(Y).write(docket, 2 * SECONDS));

    s.world.runFor(MANY_PASSES);
    assertThat(docket).allMatch(takedown -> watch.saysErased(new Key(0, takedown.id())));
  }

  private void putAndTakeDown() {
    s.acknowledge(s.put());
    s.acknowledge(s.takedown());
  }

  private void copyToDAndStopIt() {
    var _ = s.fabric.drop(any(ShardCommand.TakeSeat.class));
    var _ = s.beginMove(C, D);
    s.await(() -> s.drive(D).shardFilesHaveTextOf(KEY));
    s.crash(D);
  }

  private void assertItWaits() {
    s.world.runFor(MANY_PASSES);
    assertThat(watch.saysErased(KEY)).isFalse();
  }

  private boolean isFormerHolder(NodeId node) {
    return !s.cluster.register().ledger().shards().formerHolders().shardsOf(node).isEmpty();
  }

  private String problems() {
    return String.join(
        "\n",
        s.world.await(s.cluster.node(Y).control().status(SECONDS)).problems().stream()
            .map(HealthProblem::description)
            .toList());
  }

  private Operator operator() {
    return new Operator(s.cluster.node(X).control());
  }

  private MemoryStore store(NodeId node) {
    return s.cluster.node(node).boot().store();
  }
}
