package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompilerShareTest {
  private final CompilerShare share = new CompilerShare();
  private long ranNanos;
  private long waitedNanos;
  private int niceness;

  @Test
  void aCompilerAmongManyBusyThreadsGetsAboutAThirdOfTheCore() {
    millisASecondBeside(6);

    assertThat(millisASecondBeside(6)).isBetween(300.0, 400.0);
  }

  @Test
  void oneThatSharesTheCoreWithOneThreadIsNotRaised() {
    assertThat(millisASecondBeside(1)).isEqualTo(500);
  }

  @Test
  void itFallsBackOnceItsBacklogIsDone() {
    millisASecondBeside(10);
    assertThat(niceness).isNegative();

    IntStream.range(0, 4).forEach(_ -> pass(20, 200));

    assertThat(niceness).isZero();
  }

  /** Linux gives a thread a quarter more weight for each step of niceness. */
  private double millisASecondBeside(int busyThreads) {
    long total = 0;
    for (int second = 0; second < 10; second++) {
      double weight = Math.pow(1.25, -niceness);
      long ran = Math.round(1000 * weight / (weight + busyThreads));
      pass(ran, 1000 - ran);
      total += ran;
    }
    return total / 10.0;
  }

  private void pass(long ranMillis, long waitedMillis) {
    ranNanos += MILLISECONDS.toNanos(ranMillis);
    waitedNanos += MILLISECONDS.toNanos(waitedMillis);
    niceness = share.niceness(ranNanos, waitedNanos);
  }
}
