package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.node.ColdStart.Totals;

class ColdStartTest {
  private static final long SECOND = 1_000_000_000;

  private ColdStart start = new ColdStart(1);
  private Totals totals = new Totals(0, 0, 0, 0, 0);
  private boolean ready;

  @BeforeEach
  void warmUp() {
    pass(20, 1, 1, 0);
    ready = true;
  }

  @Test
  void healthIsYellowWithoutABreakUntilTheCompilerHasCaughtUpAndNeverAgain() {
    assertThat(start.problems()).isNotEmpty();
    assertThat(pass(1, 1, 1, 0)).as("before others have found it").isEqualTo(1);
    assertThat(pass(90, 1, 1, 100)).isEqualTo(90);
    assertThat(pass(10, 0.8, 0.2, 100)).isLessThan(5);
    assertThat(pass(90, 1, 1, 100)).isZero();
  }

  @Test
  void soItIsOnManyCoresOfWhichTheAskersLeaveMostIdle() {
    start = new ColdStart(8);
    ready = false;
    pass(20, 2.5, 1.5, 0);
    ready = true;

    assertThat(pass(30, 2.5, 1.5, 200)).isEqualTo(30);
    assertThat(pass(20, 1.2, 0.2, 200)).isLessThan(10);
  }

  @Test
  void aNodeThatIsNotSearchedHoldsNothingUp() {
    assertThat(pass(60, 1, 1, 0)).isLessThan(3);
  }

  @Test
  void norDoesOneUnderALightLoad() {
    assertThat(pass(60, 1, 1, 30)).isLessThan(3);
  }

  @Test
  void norDoesOneWithProcessorsToSpare() {
    assertThat(pass(60, 0.3, 1, 100)).isLessThan(6);
  }

  @Test
  void anOverloadedNodeHoldsARestartUpForFiveMinutes() {
    assertThat(pass(600, 1, 1, 100)).isEqualTo(300);
  }

  /** For how many of the seconds it is cold. */
  private int pass(int seconds, double cores, double compiling, int searches) {
    int cold = 0;
    for (int i = 0; i < seconds; i++) {
      totals =
          new Totals(
              totals.nanos() + SECOND,
              totals.processorNanos() + (long) (cores * SECOND),
              totals.workingNanos() + searches * SECOND / 200,
              totals.compilingNanos() + (long) (compiling * SECOND),
              totals.searches() + searches);
      start.note(totals, ready);
      cold += start.problems().size();
    }
    return cold;
  }
}
