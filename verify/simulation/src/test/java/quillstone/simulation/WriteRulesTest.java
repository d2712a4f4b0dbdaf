package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** The rules of writing and reading that are easy to miss, each in the story that needs it. */
class WriteRulesTest {
  private Script script = new Script();
  private Fabric fabric = script.fabric;

  @Test
  void aTakedownThatCausedA410IsNotLostWithItsOnlyReplica() {
    strandOnAWhereReadersSeeIt(script.takedown());
    assertThat(refusalOf(script.put())).isEqualTo(Reason.TAKEN_DOWN);

    loseA();

    assertThat(refusalOf(script.put())).isEqualTo(Reason.TAKEN_DOWN);
  }

  @Test
  void aVersionThatCausedA409IsNotLostWithItsOnlyReplica() {
    strandOnAWhereReadersSeeIt(script.put(5));
    assertThat(refusalOf(script.put(4))).isEqualTo(Reason.VERSION_CONFLICT);

    loseA();

    assertThat(script.get().version().external()).isEqualTo(5);
  }

  @Test
  void aVersionThatAGetShowedIsNotLostWithItsOnlyReplica() {
    Write put = script.put();
    strandOnAWhereReadersSeeIt(put);
    assertThat(script.get().body()).isEqualTo(put.body());

    loseA();

    assertThat(script.get().body()).isEqualTo(put.body());
  }

  @Test
  void aGetReadsAMajority() {
    Write put = script.put();
    script.acknowledgeWithout(C, put);
    Fabric.Rule slow = fabric.hold(any(Reply.VersionsRead.class).and(sentBy(A, B)));
    script.world.after(SECONDS, slow::lift);

    assertThat(script.get().body()).isEqualTo(put.body());
  }

  @Test
  void aRepeatedTakedownIsAFullWrite() {
    script.acknowledge(script.put());
    strandOnAWhereReadersSeeIt(script.takedown());
    script.acknowledge(script.takedown());

    loseA();

    assertThat(script.get().action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aDeleteOfAnIdThatLooksAbsentIsAFullWrite() {
    script.acknowledge(script.put());
    strandOnAWhereReadersSeeIt(script.delete());
    script.acknowledge(script.delete());

    loseA();

    assertThat(script.search().ranked().hits()).isEmpty();
  }

  @Test
  void onceAStoreIsSentTheOutcomeIsSuccessOrUnknown() {
    fabric.drop(any(Reply.Stored.class));

    assertThat(script.send(script.put())).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void noStoreIsSentAfterTheAnswer() {
    Fabric.Rule stores = fabric.drop(any(Request.Store.class));
    assertThat(script.send(script.put())).isInstanceOf(Outcome.Unknown.class);
    long sent = stores.count();

    script.world.runFor(10 * SECONDS);

    assertThat(stores.count()).isEqualTo(sent).isPositive();
  }

  @Test
  void aRetryKeepsItsStampAndCountsNoReplyFromADiskSinceWiped() {
    fabric.drop(any(Request.Fetch.class));
    Fabric.Rule onlyToA = fabric.drop(any(Request.Store.class).and(to(B, C)));
    Fabric.Rule replyOfA = fabric.hold(any(Reply.Stored.class));
    var write = script.begin(X, script.put());
    script.await(() -> replyOfA.count() == 1);
    replyOfA.lift();

    fabric.drop(any(Request.Store.class).and(to(A, C)));
    script.restartEmpty(A);
    onlyToA.lift();

    assertThat(script.world.await(write)).isInstanceOf(Outcome.Unknown.class);
    script.healAndRecover();
  }

  @Test
  void twoRepliesOfAnOldViewCommitNoMark() {
    fabric.starve(C, Traffic.CHANGES);
    Fabric.Rule mark = fabric.hold(any(ShardCommand.AddMarks.class));
    var write = script.begin(X, script.put());
    script.await(() -> mark.count() > 0);
    fabric.drop(any(Request.Store.class).or(sentBy(B).and(to(A))));
    script.restartEmpty(A);
    assertThat(script.comesToServe(A)).as("from C, who lacks the put").isTrue();

    mark.lift();

    assertThat(script.world.await(write)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aPlainDeleteBeatsAnEarlierExternalPut() {
    script.acknowledge(script.put(5));
    script.acknowledge(script.delete());

    assertThat(script.get().action()).isEqualTo(Action.DELETE);
  }

  @Test
  void aPlainWriteSettlesTheExternalVersionThatItKeeps() {
    Fabric.Rule readersSeeA = strandOnAWhereReadersSeeIt(script.put(5));
    script.strandOn(A, script.put());
    readersSeeA.lift();
    fabric.drop(any(Request.ReadVersions.class).and(to(A)));
    Write last = script.put();
    script.acknowledge(last);

    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(last.body());
  }

  @Test
  void a504StaysBelowALaterWriteThoughAReplicaHasForgottenItsClock() {
    Fabric.Rule withoutC = fabric.drop(sentBy(X).and(to(C)));
    List.of(script.put(), script.put(), script.put()).forEach(script::acknowledge);
    Write abandoned = script.put();
    fabric.drop(carrying(abandoned).and(to(B)));
    fabric.drop(sentBy(A).and(to(B, C)));
    assertThat(script.send(abandoned)).isInstanceOf(Outcome.Unknown.class);
    script.world.runFor(5 * SECONDS);

    script.restartEmpty(B);
    assertThat(script.comesToServe(B)).isTrue();
    fabric.drop(sentBy(Y).and(to(A)));
    Write last = script.put();
    assertThat(script.world.await(script.begin(Y, last))).isInstanceOf(Outcome.Written.class);
    script.healAndRecover();

    assertThat(withoutC.count()).isPositive();
    assertThat(script.get().body()).isEqualTo(last.body());
  }

  @ParameterizedTest(name = "upgrading: {0}")
  @ValueSource(booleans = {false, true})
  void andThoughOnlyOneReplicaKnewTheClockThatItsStampPassed(boolean upgrading) {
    startAgain(upgrading);
    List.of(script.put(), script.put(), script.put()).forEach(script::acknowledge);
    Fabric.Rule onlyC = fabric.drop(sentBy(X).and(to(A, B)));
    for (int i = 0; i < 5; i++) {
      assertThat(script.send(script.put())).isInstanceOf(Outcome.Refused.class);
    }
    onlyC.lift();
    script.crash(X);
    script.cluster.start(X);
    script.world.runFor(5 * SECONDS);
    fabric.drop(sentBy(Y).and(to(B)));
    Write abandoned = script.put();
    fabric.drop(carrying(abandoned).and(to(A)));
    fabric.drop(sentBy(C).and(to(A, B, X)));
    assertThat(script.world.await(script.begin(Y, abandoned))).isInstanceOf(Outcome.Unknown.class);

    Write last = script.put();
    script.acknowledge(last);
    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(last.body());
  }

  /** Returns the rule that keeps C out of every majority that is read. */
  private Fabric.Rule strandOnAWhereReadersSeeIt(Write write) {
    script.strandOn(A, write);
    return fabric.drop(any(Request.ReadVersions.class).and(to(C)));
  }

  private void loseA() {
    script.restartEmpty(A);
    script.healAndRecover();
  }

  private Reason refusalOf(Write write) {
    return ((Outcome.Refused) script.send(write)).reason();
  }

  private void startAgain(boolean upgrading) {
    script = new Script(upgrading);
    fabric = script.fabric;
  }
}
