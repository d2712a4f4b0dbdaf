package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.testkit.world.Delay.SECONDS;

import org.junit.jupiter.api.Test;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.testkit.KnownBug;

/** A replica that is left alone answers queries unless it has missed a write. */
class ReadMarksTest {
  private final Trio trio = new Trio(Trio.SMALL);

  @Test
  void aReplicaThatWasAwayWhileNothingHappenedAnswersAlone() {
    leaveAloneAfter(() -> {});

    assertThat(trio.fresh(C)).isEqualTo(ALL);
  }

  @Test
  void aReplicaThatWasAwayWhileAnOldDocumentWasReadAnswersAlone() {
    leaveAloneAfter(() -> trio.get("old"));

    assertThat(trio.fresh(C)).isEqualTo(ALL);
  }

  @Test
  void norIsItMarkedIfAnotherReplicaHasRestartedMeanwhile() {
    leaveAloneAfter(
        () -> {
          trio.machine(A).kill();
          trio.start(A);
          trio.awaitServing(A);
          trio.get("old");
        });

    assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() == null);
  }

  @Test
  void norIfBothOthersHave() {
    leaveAloneAfter(
        () -> {
          trio.machine(A).kill();
          trio.machine(B).kill();
          trio.start(A, B);
          trio.awaitServing(A, B);
          trio.get("old");
        });

    assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() == null);
  }

  @Test
  void norForAVersionOfTheMomentBeforeItLeft() {
    assertNoMarkForAVersionJustWritten();
  }

  private void assertNoMarkForAVersionJustWritten() {
    trio.mustWrite(Trio.put("new", "text"));
    var _ = trio.world.fabric().isolate(C);

    trio.get("new");

    assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() == null);
  }

  @Test
  void norForARefusalThatRestsOnOne() {
    trio.mustWrite(Trio.takedown("sealed"), Trio.put("versioned", "text", 7));
    var _ = trio.world.fabric().isolate(C);

    assertThat(trio.write(Trio.put("sealed", "text"))).isInstanceOf(Outcome.Refused.class);
    assertThat(trio.write(Trio.put("versioned", "text", 6))).isInstanceOf(Outcome.Refused.class);

    assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() == null);
  }

  @Test
  @KnownBug("a-get-marks-an-absent-replica-that-missed-no-write")
  void norIfItsCoordinatorDiedAsItAnswered() {
    trio.loseAcknowledgementNotices();

    assertNoMarkForAVersionJustWritten();
  }

  @Test
  void norIsItMarkedForARefusalThatRestsOnAnOldVersion() {
    trio.loseAcknowledgementNotices();
    trio.mustWrite(Trio.takedown("sealed"));
    leaveAloneAfter(
        () ->
            assertThat(trio.write(Trio.put("sealed", "text"))).isInstanceOf(Outcome.Refused.class));

    assertThat(trio.fresh(C)).isEqualTo(ALL);
  }

  @Test
  void aVersionThatItLacksStillMarksItThoughItsWriterDidNot() {
    leaveAloneAfter(
        () -> {
          trio.controllers.setDown(true);
          assertThat(trio.write(Trio.put("old", "new"))).isNotInstanceOf(Outcome.Written.class);
          trio.world.runFor(60 * SECONDS);
          trio.controllers.setDown(false);
          assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() == null);

          assertThat(trio.get("old").body()).asString().isEqualTo("new");
        });

    assertThat(trio.fresh(C).contains(Key.of("old", ALL.size()).shard())).isFalse();
  }

  private void leaveAloneAfter(Runnable whileAway) {
    trio.loseAcknowledgementNotices();
    trio.mustWrite(Trio.put("old", "text"));
    trio.mustWrite(Trio.puts("later", 200));
    trio.world.runFor(5 * SECONDS);
    var cut = trio.world.fabric().isolate(C);
    whileAway.run();
    trio.machine(A).kill();
    trio.machine(B).kill();
    cut.lift();
  }
}
