package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.SHARD;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Drive;

/** Why each rule about epochs is there. The operator trusts A, which has missed a write. */
class OverrideRulesTest {
  private Script script = new Script();

  @Test
  void aDeleteStaysThoughAHigherVersionComesBack() {
    script.acknowledge(script.put(1));
    Runnable returnOfC = overrideWithout(script.put(5));
    script.acknowledge(script.delete());

    bringBack(returnOfC);

    assertThat(script.get().action()).isEqualTo(Action.DELETE);
  }

  @Test
  void soItDoesIfThatIsOnADiskOfWhichNoRecordIsLeft() {
    script.acknowledge(script.put(1));
    Drive.Snapshot real = overrideWithoutTheDiskOfC(script.put(5));
    script.acknowledge(script.delete());

    script.restart(C, () -> script.drive(C).restore(real));
    script.healAndRecover();

    assertThat(script.get().action()).isEqualTo(Action.DELETE);
  }

  @Test
  void noConditionHoldsOrFailsWhileACopyIsLeftOut() {
    script.acknowledge(script.put());
    Runnable returnOfC = overrideWithout(script.put());
    Change stale = script.get();
    List<Write> writes =
        List.of(
            Write.keeping(stale),
            Write.checking(stale.head()),
            script.put().onCondition(new Condition.Absent()));
    writes.forEach(write -> assertRefused(write, Outcome.Reason.NO_MAJORITY));
    bringBack(returnOfC);
    writes.forEach(write -> assertRefused(write, Outcome.Reason.VERSION_CONFLICT));
  }

  @Test
  void aDocumentThatOnlyTheLeftOutCopyHasIsNotFoundMissing() {
    overrideWithout(script.put());
    assertRefused(Write.checking(script.get().head()), Outcome.Reason.NO_MAJORITY);
  }

  @Test
  void aNoopTakesItsDocumentIntoTheEpochOfAWriteThatWasGivenUpOn() {
    bringBack(overrideWithout(script.put()));
    Change sealed = script.get();
    script.strandOn(C, script.put());
    script.fabric.drop(any(Request.ReadVersions.class).and(to(C)));
    script.acknowledge(Write.keeping(sealed));
    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(sealed.body());
  }

  @Test
  void aWriteThatWasAcknowledgedBeforeAnOverrideIsSettledAnewBeforeAGetShowsIt() {
    script.world.runFor(SECONDS);
    var late = script.fabric.hold(any(Request.Acknowledged.class));
    Write leftOut = script.put();
    Runnable returnOfC = overrideWithout(leftOut);
    script.fabric.drop(any(Request.Fetch.class).and(to(C)));
    returnOfC.run();
    script.await(() -> script.serves(C));
    late.lift();
    script.world.runFor(SECONDS);

    assertThat(script.get().body()).isEqualTo(leftOut.body());
    script.crash(C);

    assertThat(script.get().body()).isEqualTo(leftOut.body());
  }

  @Test
  void aStalledDeleteThatOutranksALaterVersionedPutDoesNotSayThatItFoundNothing() {
    assertAnswersAddUp(script.delete(), script.put(1));
  }

  @Test
  void norDoesSuchAPutSayThatItReplacedADocument() {
    script.acknowledge(script.put(1));
    assertAnswersAddUp(script.put(), new Write(Action.DELETE, Script.ID, 2, new byte[0]));
  }

  @Test
  void aStalledVersionedPutThatALaterDeleteOutranksDoesNotSayThatItCreated() {
    assertAnswersAddUp(script.put(5), script.delete());
  }

  /** One write overtakes another while a copy is left out. */
  private void assertAnswersAddUp(Write stalled, Write quick) {
    overrideWithout(new Write(Action.DELETE, "another", 0, new byte[0]));
    int before = script.get().head().live() ? 1 : 0;
    var delay = script.fabric.hold(any(Request.Store.class).and(Script.sentBy(X)));
    var slow = script.begin(X, stalled);
    script.await(() -> delay.count() > 0);
    var first = (Outcome.Written) script.world.await(script.begin(Script.Y, quick));
    delay.lift();

    Outcome outcome = script.world.await(slow);
    if (outcome instanceof Outcome.Written second) {
      assertThat(script.get().head().live() ? 1 : 0).isEqualTo(before + step(first) + step(second));
    } else {
      assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    }
  }

  private static int step(Outcome.Written written) {
    return Boolean.compare(written.head().live(), written.wasLive());
  }

  private void assertRefused(Write write, Outcome.Reason reason) {
    assertThat(script.send(write))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, no -> assertThat(no.reason()).isEqualTo(reason));
  }

  @Test
  void aDiskThatWasTakenOutBeforeItWasHandedOverIsNotDiscarded() {
    script.acknowledge(script.put());
    Runnable returnOfC = overrideWithout(script.takedown());
    script.fabric.drop(any(Request.Scan.class).and(to(C)));
    returnOfC.run();
    script.world.runFor(5 * SECONDS);
    Drive.Snapshot real = script.drive(C).snapshot();
    script.restartEmpty(C);
    bringBack(script.fabric::heal);
    assertThat(script.get().action()).isEqualTo(Action.PUT);

    script.restart(C, () -> script.drive(C).restore(real));
    script.healAndRecover();

    assertThat(script.get().action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norIsOneThatHasLostItsSeatAndItsLog() {
    script.acknowledge(script.put());
    Runnable returnOfC = overrideWithout(script.takedown());
    script.fabric.drop(any(Request.Scan.class).and(to(C)));
    returnOfC.run();
    script.world.runFor(5 * SECONDS);
    script.world.await(script.cluster.node(C).boot().store().checkpoint());
    Drive.Snapshot real = script.drive(C).snapshot();
    script.restartEmpty(C);
    bringBack(script.fabric::heal);
    script.cluster.destroy(Script.E);
    script.beginMove(C, D);
    script.await(() -> !script.group().concerns(C));
    script.crash(C);
    script.drive(C).restore(real);
    script.drive(C).deleteFiles("log/");

    script.cluster.start(C);
    script.world.runFor(10 * SECONDS);

    assertThat(script.get().action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aDiskFromBeforeTheOverrideIsHandedOverEvenIfItsNodeHasLostItsSeat() {
    script.acknowledge(script.put());
    Drive.Snapshot real = overrideWithoutTheDiskOfC(script.takedown());
    script.cluster.destroy(Script.E);
    script.beginMove(C, D);
    script.await(() -> !script.group().concerns(C));
    script.crash(C);
    script.drive(C).restore(real);

    script.cluster.start(C);
    script.world.runFor(10 * SECONDS);

    assertThat(script.get().action()).isEqualTo(Action.TAKEDOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldVersionThatIsReplayedYieldsToTheRedactionThatWasLeftOut(boolean isSecondOverride) {
    if (isSecondOverride) {
      bringBack(overrideWithout(script.put()));
    }
    Write redaction = script.put(5);
    Runnable returnOfC = overrideWithout(redaction);
    script.acknowledge(script.put(3));

    bringBack(returnOfC);

    assertThat(script.get().body()).isEqualTo(redaction.body());
  }

  @Test
  void aHigherVersionBeatsADeleteThatASecondOverrideLeftOut() {
    script.acknowledge(script.put(1));
    bringBack(overrideWithout(script.put(2)));
    Runnable returnOfC = overrideWithout(script.delete());
    Write later = script.put(6);
    script.acknowledge(later);

    bringBack(returnOfC);

    assertThat(script.get().body()).isEqualTo(later.body());
  }

  @Test
  void aVersionedWriteFollowsThePlainOneThatItRead() {
    var _ = overrideWithout(script.put(1));
    script.acknowledge(script.delete());
    Write later = script.put(2);

    script.acknowledge(later);

    assertThat(script.get().body()).isEqualTo(later.body());
  }

  @Test
  void andSettlesItFirstSinceItTakesOnItsEpoch() {
    var _ = overrideWithout(script.put(1));
    script.cluster.destroy(Script.E);
    script.beginMove(C, D);
    script.await(() -> script.serves(D));
    script.strandOn(D, script.put());
    var unheard = script.fabric.drop(any(Request.ReadVersions.class).and(to(B)));
    script.strandOn(D, script.put(2));
    unheard.lift();
    script.fabric.drop(to(D));
    Write later = script.put(3);
    script.acknowledge(later);

    script.fabric.heal();
    script.world.runFor(10 * SECONDS);

    assertThat(script.get().body()).isEqualTo(later.body());
  }

  @Test
  void onceAllIsHandedOverAPlainWriteThatWasGivenUpOnYieldsAgain() {
    bringBack(overrideWithout(script.put(1)));
    script.strandOn(C, script.put());
    script.fabric.drop(to(C));
    Write later = script.put(2);
    script.acknowledge(later);

    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(later.body());
  }

  @Test
  void aWriteThatWasStampedBeforeTheOverrideIsNotAcknowledgedAfterIt() {
    Write slow = script.put();
    var held = script.fabric.drop(carrying(slow));
    var outcomes = script.client(X).write(List.of(slow), 60 * SECONDS);
    script.world.runFor(100 * MILLIS);
    var _ = overrideWithout(script.put(5));

    held.lift();

    assertThat(script.world.await(outcomes).getFirst()).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aSecondLossFromOneCopyOutranksTheFirstThoughNobodyWhoKnewThatIsThere() {
    script.acknowledge(script.put(1));
    script.world.runFor(SECONDS);
    int copy = script.cluster.register().length();
    Drive.Snapshot ofA = script.drive(A).snapshot();
    Drive.Snapshot ofB = script.drive(B).snapshot();
    acceptLoss(copy);
    for (int i = 0; i < 5; i++) {
      script.restart(B);
    }
    script.healAndRecover();
    script.acknowledge(script.put(5));
    script.world.runFor(SECONDS);
    Runnable returnOfC = script.cluster.keepAway(C);
    List.of(A, B).forEach(script::crash);
    script.drive(A).restore(ofA);
    script.drive(B).restore(ofB);
    List.of(A, B).forEach(script.cluster::start);
    acceptLoss(copy);
    script.acknowledge(script.delete());

    bringBack(returnOfC);

    assertThat(script.get().action()).isEqualTo(Action.DELETE);
  }

  @ParameterizedTest(name = "upgrading: {0}")
  @ValueSource(booleans = {false, true})
  void ifTheClockHasGoneBackTheNodesMemoryDoesThat(boolean upgrading) {
    script = new Script(upgrading);
    int copy = script.cluster.register().length();
    acceptLoss(copy);
    script.acknowledge(script.put(5));
    script.cluster.shiftTimeOfDay(Duration.ofDays(-1000));
    acceptLoss(copy);

    script.acknowledge(script.delete());

    assertThat(script.get().action()).isEqualTo(Action.DELETE);
  }

  /** Only C, which stays away until the returned action runs, has the write afterwards. */
  private Runnable overrideWithout(Write write) {
    script.world.runFor(SECONDS);
    script.crash(A);
    script.acknowledge(write);
    Runnable returnOfC = script.cluster.keepAway(C);
    script.restartEmpty(B);
    script.restart(A);
    var trust = new ShardCommand.Trust(SHARD, A, 0, true);
    script.world.await(script.cluster.node(X).control().submit(trust, SECONDS));
    script.await(() -> script.serves(A) && script.serves(B));
    return returnOfC;
  }

  /** C has run on an empty disk since, and handed that over. Gives its real one. */
  private Drive.Snapshot overrideWithoutTheDiskOfC(Write write) {
    Runnable returnOfC = overrideWithout(write);
    Drive.Snapshot real = script.drive(C).snapshot();
    script.drive(C).wipe();
    bringBack(returnOfC);
    return real;
  }

  private void bringBack(Runnable returnOfC) {
    returnOfC.run();
    script.await(() -> script.group().leftOut().isEmpty());
    script.healAndRecover();
  }

  private void acceptLoss(int copy) {
    script.cluster.acceptLoss(copy);
    script.await(() -> script.serves(A) && script.serves(B));
    script.world.runFor(SECONDS);
  }
}
