package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressTest {
  private static final long SECOND = 1000;

  private final Progress progress = new Progress();
  private boolean applying;

  @Test
  void aFollowerThatAppliesNothingOfWhatIsCommittedIsReportedAndThenOpenedAgain() {
    for (int second = 1; second < 10; second++) {
      assertThat(heartbeat(7, -1)).isNull();
      assertThat(progress.lags()).isEqualTo(second >= 2);
    }

    assertThat(heartbeat(7, -1)).contains("applies nothing");
  }

  @Test
  void aFollowerThatCatchesUpSlowlyOrHasNothingToDoIsLeftAlone() {
    for (int second = 0; second < 100; second++) {
      assertThat(heartbeat(50, Math.min(second, 50))).isNull();
      assertThat(progress.lags()).isFalse();
    }
  }

  @Test
  void oneThatIsInTheMiddleOfASlowEntryIsReportedAndLeftToFinish() {
    applying = true;
    for (int second = 0; second < 100; second++) {
      assertThat(heartbeat(7, -1)).isNull();
    }
    assertThat(progress.lags()).isTrue();
    applying = false;
    assertThat(heartbeat(7, -1)).isNull();
  }

  @Test
  void aWaitForTheDiskIsNotIdlenessButSilenceIs() {
    progress.callBegan();
    for (int second = 0; second < 100; second++) {
      assertThat(progress.watch(SECOND, false, 3, false)).isNull();
    }
    progress.callEnded();
    assertThat(progress.watch(SECOND, false, 3, false)).isNull();

    assertThat(progress.watch(3 * SECOND, false, 3, false)).contains("neither follows");
  }

  private String heartbeat(long committed, long applied) {
    progress.callBegan();
    progress.leaderHasCommitted(committed);
    progress.callEnded();
    return progress.watch(SECOND, false, applied, applying);
  }
}
