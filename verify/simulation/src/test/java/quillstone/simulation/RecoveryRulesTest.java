package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.E;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

/** The rules of restarts and moves that are easy to miss, each in the story that needs it. */
class RecoveryRulesTest {
  private final Script script = new Script();
  private final Fabric fabric = script.fabric;

  @Test
  void aWipedReplicaThatCopiesALittleAndCrashesAgainHasNotReachedTheMark() {
    script.acknowledge(script.put());
    script.acknowledgeWithout(C, script.takedown());
    script.crash(A);

    script.restartEmpty(B);
    script.world.runFor(SECONDS);
    script.restart(B);

    assertThat(script.comesToServe(B)).isFalse();
    assertThat(script.search().coverage().partial()).isTrue();
    script.healAndRecover();
    assertThat(script.search().ranked().hits()).isEmpty();
  }

  @Test
  void aFollowerWhoseCursorIsNotInThePeersLogComparesTheWholeShard() {
    script.acknowledge(script.put());
    Fabric.Rule away = fabric.isolate(C);
    script.acknowledge(script.takedown());
    script.world.runFor(2 * script.cluster.shape().replication().checkpointNanos());
    for (NodeId trimmed : List.of(A, B)) {
      script.restartWithoutHistory(trimmed);
      assertThat(script.comesToServe(trimmed)).isTrue();
    }
    Fabric.Rule scans = fabric.hold(any(Reply.Scanned.class).and(to(C)));

    away.lift();
    script.await(() -> scans.count() > 0);
    script.healAndRecover();

    assertThat(script.search().ranked().hits()).isEmpty();
  }

  @Test
  void aNewMemberCountsOnlyOnceTwoOfTheOldThreeKnowItsView() {
    seatDInPlaceOfCKnownOnlyToB();

    assertThat(script.comesToServe(D)).isFalse();
    assertThat(script.send(script.takedown())).isInstanceOf(Outcome.Refused.class);
    script.healAndRecover();
    script.acknowledge(script.takedown());
  }

  @Test
  void noOtherMoveStartsUntilTheNewMemberCounts() {
    seatDInPlaceOfCKnownOnlyToB();

    assertThat(script.beginMove(A, E)).isEqualTo(new ShardOutcome.Changed(ShardSet.EMPTY));
  }

  @Test
  void aFormerMemberThatHasNotHeardOfItGivesNoProof() {
    script.acknowledge(script.put());
    fabric.cut(K, C);
    script.beginMove(C, D);
    assertThat(script.comesToServe(D)).isTrue();
    script.acknowledge(script.takedown());

    assertThat(script.serves(C)).as("C believes that it is a member").isTrue();
    assertThat(script.search().ranked().hits()).isEmpty();
  }

  @Test
  void aNewMemberInheritsTheMarksOfItsSeat() {
    script.acknowledge(script.put());
    Drive.Snapshot old = script.drive(B).snapshot();
    script.hideLogEnds();
    Fabric.Rule seating = fabric.hold(any(ShardCommand.TakeSeat.class));
    script.beginMove(C, D);
    script.await(() -> seating.count() > 0);
    script.acknowledgeWithout(C, script.takedown());
    Fabric.Rule notYet = fabric.drop(sentBy(D).and(to(B, C)));
    fabric.drop(sentBy(A).and(to(B, D)));
    seating.lift();
    script.await(() -> script.group().seatOf(D) != null);

    script.restart(B, () -> script.drive(B).restore(old));
    notYet.lift();
    script.world.runFor(5 * SECONDS);

    assertThat(script.search().ranked().hits()).isEmpty();
    assertThat(script.serves(D)).as("D has copied only B and C, who lack the takedown").isFalse();
    script.healAndRecover();
  }

  @Test
  void aColdStartWithOneMachineGoneRecoversFromCopiesOfUnrecoveredReplicas() {
    Write put = script.put();
    script.acknowledgeWithout(B, put).lift();
    List.of(A, B, C).forEach(script::crash);

    List.of(A, B).forEach(script.cluster::start);

    assertThat(script.comesToServe(A) && script.comesToServe(B)).isTrue();
    assertThat(script.get().body()).isEqualTo(put.body());
  }

  @Test
  void anUnrecoveredReplicaProvesNoPeerFresh() {
    script.acknowledge(script.put());
    Fabric.Rule lag = script.acknowledgeWithout(C, script.takedown());
    script.crash(A);
    script.restartEmpty(B);
    lag.lift();
    script.world.runFor(SECONDS);

    assertThat(script.serves(C)).isTrue();
    assertThat(script.search().coverage().partial()).isTrue();
  }

  @Test
  void aLateReportClearsNoMarkForADiskSinceWiped() {
    Fabric.Rule lag = script.acknowledgeWithout(C, script.put());
    Write takedown = script.takedown();
    Fabric.Rule noCopies = script.strandOn(A, takedown);
    Fabric.Rule report = fabric.hold(any(ShardCommand.ClearMark.class));
    fabric.drop(any(Request.Fetch.class).and(sentBy(B)));
    noCopies.lift();
    lag.lift();
    script.world.runFor(5 * SECONDS);
    assertThat(report.count()).as("C reports that it has all that A has").isPositive();

    fabric.drop(sentBy(A).and(to(C)));
    script.restartEmpty(C);
    assertThat(script.comesToServe(C)).as("from B, who lacks the takedown").isTrue();
    fabric.starve(C, Traffic.CHANGES);
    fabric.drop(any(Request.ReadVersions.class).and(to(C)));
    assertThat(script.get().body()).isEqualTo(takedown.body());
    report.lift();
    script.world.runFor(SECONDS);

    assertThat(script.search().ranked().hits()).isEmpty();
    assertThat(script.group().seatOf(C).mark()).isNotNull();
  }

  @Test
  void aChangeThatReachesTheDiskAfterItsViewHasEndedIsNotConfirmedInThatView() {
    script.acknowledge(script.put());
    fabric.drop(sentBy(K).and(to(Script.X)));
    fabric.drop(any(Request.Fetch.class).and(to(C)));
    Fabric.Rule confirmed = fabric.hold(any(Reply.Stored.class).and(sentBy(C)));
    List.of(A, B).forEach(node -> script.drive(node).setStalled(true));
    var takedown = script.client(Script.X).write(List.of(script.takedown()), 20 * SECONDS);
    script.await(() -> confirmed.count() > 0);
    confirmed.lift();
    script.world.runFor(10 * MILLIS);

    script.restartEmpty(C);
    assertThat(script.comesToServe(C)).as("from A and B, whose disks still lack it").isTrue();
    fabric.starve(C, Traffic.CHANGES);
    List.of(A, B).forEach(node -> script.drive(node).setStalled(false));
    script.world.runFor(SECONDS);

    assertThat(takedown).as("C lacks it, and has no mark").isNotDone();
    script.healAndRecover();
    assertThat(script.world.await(takedown)).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(script.search().ranked().hits()).isEmpty();
  }

  private void seatDInPlaceOfCKnownOnlyToB() {
    script.acknowledge(script.put());
    fabric.drop(sentBy(K).and(to(A, C)));
    script.beginMove(C, D);
    script.await(() -> script.group().leaving() != null);
    fabric.drop(sentBy(D).and(to(A, C)));
  }
}
