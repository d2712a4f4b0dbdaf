package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.search.Answer;
import quillstone.replication.message.Request;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

/** Failures that seeds found. A seed's run shifts with any change to the code, and these do not. */
class FoundBySimulationTest {
  private final Script script = new Script();
  private final Fabric fabric = script.fabric;

  @Test
  void aMoveKeepsTheLastGoodCopyWhileAnotherDiskIsOldAndNobodyKnows() {
    script.world.runFor(5 * SECONDS);
    Drive.Snapshot old = script.drive(B).snapshot();
    script.hideLogEnds();
    Write put = script.put();
    script.acknowledgeWithout(A, put);
    fabric.drop(sentBy(B, D).and(to(C)));
    fabric.drop(any(Request.Hello.class).and(sentBy(B)));
    script.restart(B, () -> script.drive(B).restore(old));

    script.beginMove(C, D);
    script.await(() -> script.group().seatOf(D) != null);

    assertThat(script.comesToServe(D)).as("D has copied only A and B, who lack the put").isFalse();
    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(put.body());
  }

  @Test
  void aMarkThatAPeerClearsAfterItWasCopiedStillCountsAgainstTheCopy() {
    script.acknowledge(script.put());
    Drive.Snapshot old = script.drive(B).snapshot();
    script.hideLogEnds();
    Fabric.Rule seating = fabric.hold(any(ShardCommand.TakeSeat.class));
    script.beginMove(C, D);
    script.await(() -> seating.count() > 0);
    Fabric.Rule lag = script.acknowledgeWithout(A, script.takedown());
    Fabric.Rule newcomerWaits = fabric.drop(any(Request.Hello.class).and(sentBy(D)));
    fabric.drop(sentBy(B).and(to(C)));
    seating.lift();
    script.await(() -> script.group().seatOf(D) != null);
    script.restart(B, () -> script.drive(B).restore(old));
    script.world.runFor(SECONDS);

    fabric.drop(sentBy(B).and(to(A, D)));
    newcomerWaits.lift();
    lag.lift();
    script.await(() -> script.group().seatOf(A).mark() == null);

    assertThat(script.comesToServe(B)).as("B copied A and D before they had it").isFalse();
    script.healAndRecover();
  }

  @Test
  void aFormerMemberThatLosesItsCopyBetweenTwoPagesVouchesForNothing() {
    script.fillMoreThanAPage();
    script.acknowledge(script.put());
    Drive.Snapshot old = script.drive(B).snapshot();
    script.crash(A);
    script.acknowledge(script.takedown());
    script.world.runFor(2 * script.cluster.shape().replication().checkpointNanos());
    script.restartWithoutHistory(B);
    assertThat(script.comesToServe(B)).as("with a log that A cannot follow").isTrue();
    Fabric.Rule handover = fabric.drop(any(ShardCommand.Recovered.class));
    script.beginMove(B, D);
    script.await(() -> script.group().leaving() != null);
    fabric.drop(any(Request.Hello.class).and(sentBy(A)).and(to(C, D)));
    Fabric.Rule secondPage =
        fabric.hold(
            sent ->
                MessageKind.payload(sent) instanceof Request.Scan scan
                    && !scan.afterId().isEmpty());
    script.restart(A);
    script.await(() -> secondPage.count() > 0);

    script.crash(B);
    script.drive(B).restore(old);
    script.cluster.start(B);
    script.world.runFor(200 * MILLIS);
    secondPage.lift();
    script.world.runFor(SECONDS);
    handover.lift();
    assertThat(script.comesToServe(D)).isTrue();
    fabric.drop(sentBy(C).and(to(D)));
    script.restartEmpty(C);

    assertThat(script.comesToServe(C)).as("from A alone, who lacks the takedown").isFalse();
    script.healAndRecover();
  }

  @Test
  void aDamagedLogThatLostTheRecordOfARebuildVouchesForNothing() {
    script.acknowledge(script.put());
    script.acknowledgeWithout(B, script.takedown());
    script.hideLogEnds();
    fabric.drop(sentBy(A).and(to(C)));
    Fabric.Rule alone = fabric.drop(sentBy(A).and(to(B)));
    Disk.FileInfo log = script.drive(A).files().getLast();
    script.drive(A).corruptShard(0);
    script.world.runFor(SECONDS);

    script.restart(A, () -> script.drive(A).flipBit(log.name(), log.bytes() * Byte.SIZE));
    alone.lift();

    assertThat(script.comesToServe(A)).as("from B alone, who lacks the takedown").isFalse();
    script.healAndRecover();
  }

  @Test
  void damageThatWasMadeUpForDoesNotCountAgainWhenTheOtherHolderDies() {
    damageTheLogAndRecover(B);
    Write takedown = script.takedown();
    script.acknowledgeWithout(C, takedown);
    script.cluster.destroy(A);

    script.restart(B);
    fabric.heal();
    script.world.runFor(script.cluster.shape().control().repairAfterNanos());

    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void damageThatWasMadeUpForDoesNotCountAgainWhenAFormerMemberLosesItsLog() {
    damageTheLogAndRecover(C);
    Fabric.Rule seating = fabric.hold(any(ShardCommand.TakeSeat.class));
    script.beginMove(A, D);
    script.await(() -> seating.count() > 0);
    Write takedown = script.takedown();
    script.acknowledgeWithout(B, takedown);
    fabric.drop(any(Request.Hello.class));
    seating.lift();
    script.await(() -> script.group().seatOf(D) != null);

    script.crash(A);
    script.drive(A).wipe();
    script.restart(C);

    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void aPowerCutThatLeavesZerosAtTheEndOfBothHoldersLogsCostsThemNoCursors() {
    Write takedown = script.takedown();
    script.acknowledgeWithout(C, takedown);
    for (NodeId holder : List.of(A, B)) {
      script.crash(holder);
      script.drive(holder).appendZeros(script.drive(holder).files().getLast().name(), 100);
    }

    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void aLogWithADamagedTailStillVouchesForAWriteWhoseOtherHolderIsGone() {
    Write takedown = script.takedown();
    Fabric.Rule lag = script.acknowledgeWithout(C, takedown);
    script.crash(B);
    String log = script.drive(A).files().getLast().name();
    script.restart(A, () -> script.drive(A).appendZeros(log, 100));
    lag.lift();

    assertThat(script.comesToServe(A)).as("with only C, who is marked").isTrue();
    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void aWriteThatTheReplayBringsBackIntoARebuiltShardReachesThePeers() {
    Write put = script.put();
    script.strandOn(C, put);
    script.drive(C).corruptShard(0);
    script.world.runFor(SECONDS);
    script.healAndRecover();

    script.restart(C);

    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(put.body());
  }

  @Test
  void aSyncThatFailsAtStartAndShortensTheLogDoesNotHangTheReplay() {
    for (int round = 0; round < 20; round++) {
      long before = logBytes();
      var write = script.begin(Script.X, script.put());
      script.await(() -> logBytes() > before);
      script.world.machine(A).kill();
      script.drive(A).failSyncs(2);

      script.healAndRecover();

      assertThat(script.world.await(write)).isInstanceOf(Outcome.Written.class);
    }
  }

  @Test
  void aNodeThatDiesInTheMiddleOfTwoHandoversIsStillReplaced() {
    var twoShards = new Script(Shape.withDefaults(4, 2));
    twoShards.fabric.drop(any(ShardCommand.Recovered.class));
    for (int shard = 0; shard < 2; shard++) {
      twoShards.beginMove(ShardSet.of(shard), C, D);
      int handovers = shard + 1;
      twoShards.await(
          () ->
              twoShards.cluster.groups().stream().filter(g -> g.leaving() != null).count()
                  == handovers);
    }
    twoShards.cluster.destroy(D);
    twoShards.fabric.heal();
    twoShards.world.runFor(twoShards.cluster.shape().control().repairAfterNanos());

    twoShards.healAndRecover();

    assertThat(twoShards.cluster.groups()).noneMatch(group -> group.concerns(D));
  }

  @Test
  void filesThatArriveForAShardFoundCorruptMeanwhileAreDroppedWithItsSeat() {
    script.fillMoreThanAPage();
    Fabric.Rule copy = fabric.hold(any(Request.ReadPiece.class));
    script.restartEmpty(A);
    script.await(() -> copy.count() > 0);
    script.drive(A).setLatency(Delay.fixed(SECONDS));
    copy.lift();
    // The one file has been written by then, and is about to be put in place.
    script.world.runFor(1_500 * MILLIS);
    script.drive(A).setStalled(true);

    script.drive(A).corruptShard(0);
    script.beginMove(A, D);
    script.await(() -> !script.group().concerns(A));
    script.world.runFor(SECONDS);
    script.drive(A).setStalled(false);
    script.await(() -> script.world.machine(A).boot().store().holds(0));

    script.healAndRecover();
    assertThat(script.world.machine(A).boot().store().shards()).isEmpty();
  }

  @Test
  void aMoveWaitsWhileAMemberThatStaysIsEmpty() {
    fabric.drop(any(ShardCommand.Recovered.class).and(sentBy(A)));
    script.restartEmpty(A);
    script.beginMove(B, D);
    script.world.runFor(5 * SECONDS);

    assertThat(script.group().members()).as("or only C would serve").containsExactly(A, B, C);
    script.healAndRecover();
    assertThat(script.group().members()).containsExactly(A, C, D);
  }

  @Test
  void aNodeThatDiesEmptyIsReplacedThoughAnotherMoveWaitsForIt() {
    fabric.drop(any(ShardCommand.Recovered.class).and(sentBy(A)));
    script.restartEmpty(A);
    script.beginMove(B, D);
    script.cluster.destroy(A);
    fabric.heal();
    script.world.runFor(script.cluster.shape().control().repairAfterNanos());

    script.healAndRecover();

    assertThat(script.group().members()).doesNotContain(A);
  }

  @Test
  void anEmptyDiskIsNoWitnessThoughAnAcceptedLossDroppedItsStart() {
    script.acknowledge(script.put());
    Write takedown = script.takedown();
    script.acknowledgeWithout(C, takedown);
    Runnable returnOfB = script.cluster.keepAway(B);
    script.world.runFor(SECONDS);
    int kept = script.cluster.register().length();
    script.restartEmpty(A);
    fabric.heal();
    assertThat(script.comesToServe(A)).isFalse();

    script.cluster.acceptLoss(kept);

    assertThat(script.comesToServe(C)).as("from A alone, who lost the takedown").isFalse();
    assertThat(script.group().seatOf(A).blank()).isTrue();
    returnOfB.run();
    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void aSearchWithAlmostNoTimeLeftIsStillAnsweredInTime() {
    fabric.drop(sent -> sent.protocol().traffic() == Traffic.SEARCH);
    for (long micros = 250; micros <= 5_000; micros += 250) {
      var answer = script.client(Script.X).search(Script.EVERYTHING, false, micros * MICROS);

      assertThat(((Answer.Found) script.world.await(answer)).coverage().partial()).isTrue();
      script.world.runFor(SECONDS);
    }
  }

  @Test
  void aSearchThatANodeNeverReceivedIsSentAgainThoughTheNodeAnswersPings() {
    Script wide = withSevenOfEightShardsOnC();
    for (int round = 0; round < 20; round++) {
      Fabric.Rule reset = wide.fabric.drop(sentBy(Script.X).and(to(C)));
      var answer = wide.client(Script.X).search(Script.EVERYTHING, false, Client.SEARCH_NANOS);
      wide.world.runFor(5 * MILLIS);
      reset.lift();

      assertThat(((Answer.Found) wide.world.await(answer)).coverage().partial()).isFalse();
      wide.world.runFor(SECONDS);
    }
  }

  @Test
  void aNodeWhoseSearchesAreStuckIsHedgedThoughItHasNearlyEveryShard() {
    Script wide = withSevenOfEightShardsOnC();
    wide.cluster.node(C).data().searcher().setLatency(Delay.fixed(SECONDS));
    for (int round = 0; round < 20; round++) {
      assertThat(wide.search().coverage().partial()).isFalse();
      wide.world.runFor(SECONDS);
    }
  }

  /** A search that is routed to C goes elsewhere for the one shard in which C is marked. */
  private static Script withSevenOfEightShardsOnC() {
    var wide = new Script(Shape.withDefaults(3, 8));
    wide.acknowledgeWithout(C, wide.put());
    return wide;
  }

  /** The damaged frame stays on the disk, as the log is not trimmed meanwhile. */
  private void damageTheLogAndRecover(NodeId node) {
    script.acknowledge(script.put());
    Disk.FileInfo log = script.drive(node).files().getLast();
    script.restart(node, () -> script.drive(node).flipBit(log.name(), log.bytes() * Byte.SIZE - 1));
    script.healAndRecover();
  }

  private long logBytes() {
    return script.drive(A).files().stream().mapToLong(file -> file.bytes()).sum();
  }
}
