package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompilerShareTest {
  private CompilerShare share = new CompilerShare(new HeadStart(1));
  private long ranNanos;
  private long waitedNanos;
  private int niceness;

  @Test
  void aCompilerAmongManyBusyThreadsGetsAboutAThirdOfTheCore() {
    millisASecondBeside(6);

    assertThat(millisASecondBeside(6)).isBetween(300.0, 400.0);
  }

  @Test
  void soDoesOneThatSharesTheCoreWithOneThread() {
    millisASecondBeside(1);

    assertThat(millisASecondBeside(1)).isBetween(300.0, 400.0);
  }

  @Test
  void itFallsBackOnceItsBacklogIsDone() {
    millisASecondBeside(10);
    int raised = niceness;
    assertThat(raised).isNegative();

    IntStream.range(0, 4).forEach(_ -> pass(20, 200));

    assertThat(niceness).isNotNegative().isEqualTo(raised + 8);
    IntStream.range(0, 10).forEach(_ -> pass(20, 200));
    assertThat(niceness).isEqualTo(10);
  }

  @Test
  void onAWarmNodeItLeavesABurstOfTwoSecondsToTheSearches() {
    IntStream.range(0, 5).forEach(_ -> pass(20, 20));

    assertThat(secondBeside(1)).isLessThan(100);
    assertThat(secondBeside(1)).isLessThan(250);
    assertThat(secondBeside(1)).isGreaterThan(333);
  }

  @Test
  void withCoresToSpareItComesFirstBesideSearchesUntilTheUsualWorkIsDone() {
    var headStart = new HeadStart(4);
    share = new CompilerShare(headStart);
    millisASecondBeside(1);
    assertThat(millisASecondOverWholeCycles()).as("beside a load").isBetween(300.0, 400.0);

    headStart.noteSearching(MILLISECONDS.toNanos(500));
    pass(0, 0);
    assertThat(millisASecondBeside(1)).isGreaterThan(800);
    IntStream.range(0, 10).forEach(_ -> millisASecondBeside(1));
    assertThat(millisASecondOverWholeCycles()).isBetween(300.0, 400.0);
  }

  /** Beside one thread its niceness goes round in three seconds. */
  private double millisASecondOverWholeCycles() {
    return IntStream.range(0, 9).mapToLong(_ -> secondBeside(1)).sum() / 9.0;
  }

  private double millisASecondBeside(int busyThreads) {
    return IntStream.range(0, 10).mapToLong(_ -> secondBeside(busyThreads)).sum() / 10.0;
  }

  /** Linux gives a thread a quarter more weight for each step of niceness. */
  private long secondBeside(int busyThreads) {
    double weight = Math.pow(1.25, -niceness);
    long ran = Math.round(1000 * weight / (weight + busyThreads));
    pass(ran, 1000 - ran);
    return ran;
  }

  private void pass(long ranMillis, long waitedMillis) {
    ranNanos += MILLISECONDS.toNanos(ranMillis);
    waitedNanos += MILLISECONDS.toNanos(waitedMillis);
    niceness = share.niceness(ranNanos, waitedNanos);
  }
}
