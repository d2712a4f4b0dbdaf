package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

class BallotRulesTest {
  private Script script = new Script();
  private Fabric fabric = script.fabric;

  @Test
  void ofManyRivalsExactlyOneWinsAndTheOthersAreToldSo() {
    race(() -> script.put().onCondition(new Condition.Absent()));
    race(() -> script.put(7));
    Condition unchanged = Condition.Unchanged.since(script.get().version());
    script.crash(C);
    race(() -> script.put().onCondition(unchanged));
    race(() -> script.put(8));
  }

  @Test
  void rivalsThatEachHoldOneOfTheTwoLiveReplicasDoNotBlockEachOtherForGood() {
    script.crash(C);
    for (int version = 1; version <= 150; version++) {
      int next = version;
      race(() -> script.put(next));
    }
  }

  @Test
  void anUpdateThatIsHeldUpDoesNotUndoARedactionWithAnEarlierStamp() {
    Condition unchanged = putAndRead();
    Write redaction = script.put();
    Write update = script.put().onCondition(unchanged);
    Fabric.Rule slowRedaction = fabric.hold(carrying(redaction));
    Fabric.Rule slowUpdate = fabric.hold(carrying(update));
    var redacted = script.begin(X, redaction);
    script.await(() -> slowRedaction.count() > 0);
    script.get();
    var updated = script.begin(Y, update);
    script.await(() -> slowUpdate.count() > 0);

    slowRedaction.lift();
    assertThat(script.world.await(redacted)).isInstanceOf(Outcome.Written.class);
    slowUpdate.lift();
    script.world.await(updated);

    assertThat(script.get().body()).isEqualTo(redaction.body());
  }

  @ParameterizedTest(name = "conditional: {0}")
  @ValueSource(booleans = {false, true})
  void aWriteThatWasGivenUpOnDoesNotUndoALaterNoop(boolean conditional) {
    Condition unchanged = putAndRead();
    Change sealed = script.get();
    script.strandOn(C, script.put().onCondition(conditional ? unchanged : null));
    fabric.drop(any(Request.ReadVersions.class).and(to(C)));
    script.acknowledge(Write.keeping(sealed));
    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(sealed.body());
    script.acknowledge(script.put().onCondition(unchanged));
  }

  @Test
  void aWriterWhoseLeaseLapsedIsNotAcknowledgedBesideItsRival() {
    Write slow = script.put(7);
    Fabric.Rule delay = fabric.hold(carrying(slow));
    var first = script.begin(X, slow);
    script.await(() -> delay.count() > 0);

    assertThat(script.world.await(script.begin(Y, script.put(7))))
        .isInstanceOf(Outcome.Written.class);
    delay.lift();

    assertThat(script.world.await(first)).isInstanceOf(Outcome.Unknown.class);
  }

  @ParameterizedTest(name = "promises forgotten: {0}")
  @ValueSource(booleans = {false, true})
  void aRivalThatNobodySawCannotReplaceWhatAGetShowed(boolean forgotten) {
    Condition unchanged = putAndRead();
    Write shown = script.put().onCondition(unchanged);
    Fabric.Rule noCopies = script.strandOn(A, shown);
    Fabric.Rule withoutA = fabric.drop(any(Request.ReadVersions.class).and(to(A)));
    Fabric.Rule stillNone = script.strandOn(C, script.put().onCondition(unchanged));
    script.crash(C);
    List.of(noCopies, withoutA, stillNone).forEach(Fabric.Rule::lift);
    if (forgotten) {
      script.restart(B);
      script.await(() -> script.serves(B));
    }
    assertThat(script.get().body()).isEqualTo(shown.body());

    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(shown.body());
  }

  @Test
  void aVersionThatA409SaidWasReplacedDoesNotComeBack() {
    Condition unchanged = putAndRead();
    Write noop = Write.keeping(script.get());
    Write update = script.put().onCondition(unchanged);
    Fabric.Rule noCopies = script.strandOn(A, update);
    Fabric.Rule withoutA = fabric.drop(any(Request.ReadVersions.class).and(to(A)));
    Fabric.Rule onlyToC = fabric.drop(carrying(noop).and(to(A, B)));
    script.send(noop);
    assertThat(onlyToC.count()).as("C has the old version under a higher ballot").isPositive();
    script.crash(C);
    List.of(noCopies, withoutA, onlyToC).forEach(Fabric.Rule::lift);
    assertThat(script.send(script.put().onCondition(unchanged)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            no -> assertThat(no.reason()).isEqualTo(Outcome.Reason.VERSION_CONFLICT));

    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(update.body());
  }

  @Test
  void aRivalWhosePromisesAreForgottenIsNotSentInTheNewView() {
    Condition unchanged = putAndRead();
    Write shown = script.put().onCondition(unchanged);
    Write rival = script.put().onCondition(unchanged);
    Fabric.Rule noCopies = script.strandOn(A, shown);
    fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)).and(to(A)));
    Fabric.Rule lost = fabric.drop(carrying(rival));
    var answer = script.client(X).write(List.of(rival), 60 * SECONDS);
    script.await(() -> lost.count() > 0);
    fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));
    noCopies.lift();
    script.restart(B);
    script.restart(C);
    script.world.runFor(20 * SECONDS);
    assertThat(script.get().body()).isEqualTo(shown.body());

    lost.lift();
    script.world.await(answer);

    assertThat(script.get().body()).isEqualTo(shown.body());
  }

  @Test
  void aWriteThatANewViewInterruptsIsAcknowledgedThoughAnotherHasReplacedIt() {
    Write first = script.put(7);
    Fabric.Rule unheard = fabric.drop(any(Reply.Stored.class).and(to(X)));
    var answer = script.begin(X, first);
    script.await(() -> unheard.count() == 3);
    script.world.await(script.begin(Y, script.put()));

    script.restart(C, unheard::lift);

    assertThat(script.world.await(answer)).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void aGetStoresNothingOnceAllThreeAgreeEvenAfterTheyRestarted() {
    script.acknowledge(script.put(7));
    List.of(A, B, C).forEach(script::restart);
    script.healAndRecover();
    Fabric.Rule stores = fabric.drop(any(Request.Store.class));

    assertThat(script.get().version().external()).isEqualTo(7);

    assertThat(stores.count()).isZero();
  }

  @ParameterizedTest(name = "replaced before the move: {0}")
  @ValueSource(booleans = {false, true})
  void aWriteIsAcknowledgedThoughOneReplicaIsDownAndAnotherLosesItsSeat(boolean replacedBefore) {
    script.crash(A);
    Fabric.Rule unheard = fabric.drop(any(Reply.Stored.class).and(to(X)));
    var answer = script.client(X).write(List.of(script.put(7)), 10 * SECONDS);
    script.await(() -> unheard.count() == 2);
    Fabric.Rule unasked = fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));
    if (replacedBefore) {
      update();
    }
    move(B, D);
    update();

    List.of(unheard, unasked).forEach(Fabric.Rule::lift);

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Written.class);
  }

  /** Of two creations the predecessor knows by their claims on existence too. */
  @ParameterizedTest(name = "creations: {0}")
  @ValueSource(booleans = {false, true})
  void aNewMemberDoesNotConfirmAWriteWhoseRivalItsPredecessorPromised(boolean creations) {
    Condition unchanged = creations ? null : putAndRead();
    Supplier<Write> rival = () -> creations ? script.put(7) : script.put().onCondition(unchanged);
    Write slow = rival.get();
    Fabric.Rule lost = fabric.drop(carrying(slow));
    var answer = script.client(X).write(List.of(slow), 10 * SECONDS);
    script.await(() -> lost.count() > 0);
    Fabric.Rule unasked = fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));
    fabric.drop(sentBy(Y).and(to(C)));
    assertThat(script.world.await(script.begin(Y, rival.get())))
        .isInstanceOf(Outcome.Written.class);
    move(B, D);

    List.of(lost, unasked).forEach(Fabric.Rule::lift);

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Unknown.class);
  }

  /** Only B and C know that the put has overtaken it, and neither is asked to store it. */
  @Test
  void norACreationThatAPutOvertookAtItsPredecessor() {
    Write slow = script.put().onCondition(new Condition.Absent());
    Fabric.Rule lost = fabric.drop(carrying(slow));
    var answer = script.client(X).write(List.of(slow), 10 * SECONDS);
    script.await(() -> lost.count() > 0);
    Fabric.Rule unasked = fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));
    fabric.drop(sentBy(Y).and(to(A)));
    assertThat(script.world.await(script.begin(Y, script.put())))
        .matches(put -> put instanceof Outcome.Written written && !written.wasLive());
    move(C, D);
    fabric.drop(sentBy(X).and(to(B)));

    List.of(lost, unasked).forEach(Fabric.Rule::lift);

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Unknown.class);
  }

  @ParameterizedTest(name = "clocks forgotten: {0}")
  @ValueSource(booleans = {false, true})
  void aPutThatGot500DoesNotReplaceALaterUpdate(boolean forgotten) {
    Condition unchanged = putAndRead();
    script.strandOn(A, script.put());
    script.crash(A);
    if (forgotten) {
      List.of(B, C).forEach(script::restart);
      script.await(() -> script.serves(B) && script.serves(C));
    }

    assertStands(script.put().onCondition(unchanged));
  }

  @ParameterizedTest(name = "upgrading: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesADeleteReplaceAnUpdateOrAPutACreation(boolean upgrading) {
    startAgain(upgrading);
    script.strandOn(A, script.put());
    script.crash(A);
    assertStands(script.put().onCondition(new Condition.Absent()));

    Condition unchanged = Condition.Unchanged.since(script.get().version());
    script.strandOn(B, script.delete());
    script.crash(B);
    assertStands(script.put().onCondition(unchanged));
  }

  @Test
  void norDoesAnExternalGteWriteReplaceALaterExternalOneOfItsNumber() {
    script.strandOn(A, script.put(7).onCondition(new Condition.NotNewer()));
    script.crash(A);

    assertStands(script.put(7));
  }

  @ParameterizedTest(name = "promises forgotten: {0}")
  @ValueSource(booleans = {false, true})
  void aPutThatAnUpdateHasPassedOverIsStoredAgainAndAcknowledged(boolean forgotten) {
    script.acknowledge(script.put());
    Write redaction = script.put();
    Fabric.Rule lost = fabric.drop(carrying(redaction));
    var answer = script.client(X).write(List.of(redaction), 20 * SECONDS);
    script.await(() -> lost.count() > 0);
    update();
    if (forgotten) {
      List.of(A, B, C).forEach(script::restart);
    }

    lost.lift();

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Written.class);
    assertThat(script.get().body()).isEqualTo(redaction.body());
  }

  @Test
  void aPutThatAnUpdateHasBuiltOnIsAcknowledgedAndNotStoredAgain() {
    Write first = script.put();
    Fabric.Rule unheard = fabric.drop(any(Reply.Stored.class).and(to(X)));
    var answer = script.client(X).write(List.of(first), 20 * SECONDS);
    script.await(() -> unheard.count() == 3);
    update();
    List.of(A, B, C).forEach(script::restart);

    unheard.lift();

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Written.class);
    assertThat(script.get().body()).isNotEqualTo(first.body());
  }

  @ParameterizedTest(name = "conditional: {0}, promises forgotten: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aPutThatWasStoredAgainAndShownDoesNotUndoADelete(boolean conditional, boolean forgotten) {
    script.acknowledge(script.put());
    Write slow = script.put();
    Fabric.Rule lost = fabric.drop(carrying(slow));
    var answer = script.client(X).write(List.of(slow), 60 * SECONDS);
    script.await(() -> lost.count() > 0);
    update();
    Fabric.Rule secondRound = fabric.hold(any(Request.ReadVersions.class).and(sentBy(X)));
    lost.lift();
    script.await(() -> secondRound.count() > 0);
    Fabric.Rule unheard = fabric.drop(any(Reply.Stored.class).and(to(X)));
    secondRound.lift();
    script.world.runFor(SECONDS);
    assertThat(script.get().body()).isEqualTo(slow.body());

    Condition condition = conditional ? Condition.Unchanged.since(script.get().version()) : null;
    assertThat(script.world.await(script.begin(Y, script.delete().onCondition(condition))))
        .isInstanceOf(Outcome.Written.class);
    if (forgotten) {
      List.of(A, B, C).forEach(script::restart);
    }
    unheard.lift();

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Written.class);
    assertThat(script.get().body()).isEmpty();
  }

  @Test
  void noStreamOfUpdatesKeepsAPutOut() {
    script.acknowledge(script.put());
    var over = new AtomicBoolean();
    IntStream.range(0, 8).forEach(_ -> keepUpdating(over));

    for (int i = 0; i < 10; i++) {
      Write put = script.put();
      Fabric.Rule slow = fabric.hold(carrying(put));
      var answer = script.client(X).write(List.of(put), 400 * MILLIS);
      script.world.runFor(100 * MILLIS);
      slow.lift();
      assertThat(script.world.await(answer).getFirst())
          .isInstanceOfSatisfying(
              Outcome.Written.class,
              written ->
                  assertThat(written.head().version().hasBallot()).as("it lost a race").isTrue());
    }
    over.set(true);
  }

  @Test
  void aVersionOnAllThreeIsNotDecidedWhileTheirPromiseToARivalIsOpen() {
    Condition unchanged = putAndRead();
    Write shown = script.put();
    Write rival = script.put().onCondition(unchanged);
    Fabric.Rule noCopies = script.strandOn(B, shown);
    fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)).and(to(B)));
    Fabric.Rule slow = fabric.hold(carrying(rival));
    assertThat(script.send(rival)).isInstanceOf(Outcome.Unknown.class);
    noCopies.lift();
    script.world.runFor(20 * SECONDS);
    assertThat(script.get().body()).isEqualTo(shown.body());

    slow.lift();
    script.world.runFor(SECONDS);

    assertThat(script.get().body()).isEqualTo(shown.body());
  }

  @Test
  void aRestartedReplicaLearnsOfARivalFromThePeerThatPromisedItToo() {
    Condition unchanged = putAndRead();
    Write shown = script.put();
    Write rival = script.put().onCondition(unchanged);
    Fabric.Rule noCopies = script.strandOn(C, shown);
    Fabric.Rule unheard = fabric.drop(any(Reply.VersionsRead.class).and(sentBy(C)).and(to(X)));
    Fabric.Rule lost = fabric.drop(carrying(rival));
    var answer = script.client(X).write(List.of(rival), 60 * SECONDS);
    script.await(() -> lost.count() > 0);
    Fabric.Rule unasked = fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));
    noCopies.lift();
    script.restart(B);
    script.world.runFor(20 * SECONDS);
    Fabric.Rule withoutA = fabric.drop(sentBy(Y).and(to(A)));
    assertThat(script.get().body()).isEqualTo(shown.body());

    List.of(unheard, lost, unasked, withoutA).forEach(Fabric.Rule::lift);
    script.world.await(answer);

    assertThat(script.get().body()).isEqualTo(shown.body());
  }

  @ParameterizedTest(name = "all restart before it has recovered: {0}")
  @ValueSource(booleans = {false, true})
  void aRivalOnADiskThatComesBackCannotReplaceWhatAGetShowed(boolean interrupted) {
    Condition unchanged = putAndRead();
    Write shown = script.put().onCondition(unchanged);
    script.strandOn(A, shown);
    fabric.drop(any(Request.ReadVersions.class).and(to(A)));
    script.strandOn(C, script.put().onCondition(unchanged));
    Drive.Snapshot takenOut = script.drive(C).snapshot();
    script.restartEmpty(C);
    script.restart(B);
    script.healAndRecover();
    assertThat(script.get().body()).isEqualTo(shown.body());

    if (interrupted) {
      List.of(A, B).forEach(script::crash);
    }
    script.restart(C, () -> script.drive(C).restore(takenOut));
    if (interrupted) {
      script.world.runFor(5 * SECONDS);
      List.of(C, B).forEach(script::restart);
      script.world.runFor(5 * SECONDS);
    }
    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(shown.body());
    script.restart(C);
    script.healAndRecover();
    assertThat(script.get().body()).as("once its log has been replayed").isEqualTo(shown.body());
  }

  @Test
  @KnownBug("a-rival-on-a-returned-disk-replaces-what-a-get-showed")
  void norIfThatDisksLogIsDamaged() {
    Condition unchanged = putAndRead();
    Write shown = script.put().onCondition(unchanged);
    script.strandOn(A, shown);
    fabric.drop(any(Request.ReadVersions.class).and(to(A)));
    script.strandOn(C, script.put().onCondition(unchanged));
    Drive drive = script.drive(C);
    Drive.Snapshot takenOut = drive.snapshot();
    script.restartEmpty(C);
    script.restart(B);
    script.healAndRecover();
    byte[] seen = script.get().body();

    script.restart(
        C,
        () -> {
          drive.restore(takenOut);
          var logs = drive.files().stream().filter(file -> file.name().endsWith(".log")).toList();
          drive.flipBit(logs.getFirst().name(), logs.getFirst().bytes() / 2 * Byte.SIZE);
        });
    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(seen);
  }

  @Test
  void aGetNeedsNoRoomWhileOneReplicaIsDownAndAnotherHasRestarted() {
    fabric.drop(any(Request.Acknowledged.class));
    script.acknowledge(script.put(7));
    script.restart(B);
    script.healAndRecover();
    script.crash(A);

    assertFoundOnFullDisks();
  }

  @Test
  void norIfThatOneRestartedWhileTheFirstWasDown() {
    restartWhileAIsDown(B);
    script.fillMoreThanAPage();

    assertFoundOnFullDisks();
  }

  @Test
  void norIfBothOthersDid() {
    restartWhileAIsDown(B, C);

    assertFoundOnFullDisks();
  }

  @Test
  void norForAVersionOfTheMomentBeforeTheFirstWentDown() {
    script.acknowledge(script.put());
    script.crash(A);
    script.restart(B);
    script.await(() -> script.serves(B));

    assertFoundOnFullDisks();
  }

  @Test
  void norForOneThatWasWrittenWhileItWasDown() {
    script.crash(A);
    script.acknowledge(script.put());
    script.restart(B);
    script.await(() -> script.serves(B));

    assertFoundOnFullDisks();
  }

  @Test
  @KnownBug("a-get-that-must-store-again-fails-on-full-disks")
  void norIfBothOthersHaveRestartedSinceThat() {
    script.crash(A);
    script.acknowledge(script.put());
    script.world.runFor(SECONDS);
    List.of(B, C).forEach(script::restart);
    script.await(() -> script.serves(B) && script.serves(C));

    assertFoundOnFullDisks();
  }

  private void restartWhileAIsDown(NodeId... nodes) {
    fabric.drop(any(Request.Acknowledged.class));
    script.acknowledge(script.put());
    script.world.runFor(10 * SECONDS);
    script.crash(A);
    List.of(nodes).forEach(script::restart);
    script.await(() -> script.serves(B) && script.serves(C));
  }

  private void assertFoundOnFullDisks() {
    List.of(B, C).forEach(node -> script.drive(node).fillUp(1 << 20));
    script.world.runFor(5 * SECONDS);

    var answer = script.client(Y).get(List.of(Script.ID), 2 * SECONDS);

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Found.class);
  }

  @Test
  void aGetWhoseViewEndsBeforeTheBodyComesStartsAgainAtOnce() {
    script.acknowledge(script.put());
    long view = script.group().view();
    fabric.drop(sentBy(Y).and(to(C)));
    Fabric.Rule slow = fabric.hold(any(Request.Read.class));
    var answer = script.client(Y).get(List.of(Script.ID), 190 * MILLIS);
    script.await(() -> slow.count() > 0);

    script.beginMove(C, D);
    script.await(() -> script.group().view() > view);
    slow.lift();

    assertThat(script.world.await(answer).getFirst()).isInstanceOf(Outcome.Found.class);
  }

  private void assertStands(Write write) {
    assertThat(script.world.await(script.begin(Y, write))).isInstanceOf(Outcome.Written.class);
    script.healAndRecover();
    assertThat(script.get().body()).as("the acknowledged write").isEqualTo(write.body());
  }

  private void keepUpdating(AtomicBoolean over) {
    if (!over.get()) {
      var _ =
          script
              .client(Y)
              .get(List.of(Script.ID), 2 * SECONDS)
              .thenApply(found -> ((Outcome.Found) found.getFirst()).change().version())
              .thenCompose(
                  read ->
                      script.begin(Y, script.put().onCondition(Condition.Unchanged.since(read))))
              .thenRun(() -> keepUpdating(over));
    }
  }

  private void update() {
    Write update = script.put().onCondition(Condition.Unchanged.since(script.get().version()));
    assertThat(script.world.await(script.begin(Y, update))).isInstanceOf(Outcome.Written.class);
  }

  private void move(NodeId from, NodeId to) {
    script.beginMove(from, to);
    script.await(() -> script.serves(to));
  }

  private Condition putAndRead() {
    script.acknowledge(script.put());
    return Condition.Unchanged.since(script.get().version());
  }

  private void race(Supplier<Write> rival) {
    var answers =
        IntStream.range(0, 8).mapToObj(i -> script.begin(i % 2 == 0 ? X : Y, rival.get())).toList();
    assertThat(
            answers.stream().map(script.world::await).filter(o -> !(o instanceof Outcome.Written)))
        .hasSize(7)
        .allMatch(
            o -> o instanceof Outcome.Refused no && no.reason() == Outcome.Reason.VERSION_CONFLICT);
  }

  private void startAgain(boolean upgrading) {
    script = new Script(upgrading);
    fabric = script.fabric;
  }
}
