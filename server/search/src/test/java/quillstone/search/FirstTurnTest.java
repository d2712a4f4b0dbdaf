package quillstone.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How long a search may keep others waiting before it counts as costly. */
class FirstTurnTest implements SchedulerClock {
  private static final long ORDINARY_NANOS = 50_000;

  private volatile long nowNanos;

  @AutoClose
  private final SearchScheduler scheduler =
      new SearchScheduler(1, 1, new SimpleMeterRegistry(), this);

  @Test
  void hugeSearchesAmongOrdinaryOnesOfTheirKindDoNotDoubleEachOthersTurns() {
    long heldNanos = 0;
    for (int huge = 0; huge < 6; huge++) {
      IntStream.range(0, 20).forEach(_ -> firstTurnOf(ORDINARY_NANOS));
      heldNanos += firstTurnOf(MILLISECONDS.toNanos(200));
    }

    assertThat(heldNanos).isLessThan(MILLISECONDS.toNanos(30));
  }

  @Test
  void turnsGrowWhereEverySearchIsLong() {
    long nanos = MILLISECONDS.toNanos(20);
    IntStream.range(0, 30).forEach(_ -> firstTurnOf(nanos));

    assertThat(firstTurnOf(nanos)).isGreaterThan(nanos);
  }

  @Test
  void aParagraphOfAHundredTimesTheMeanEndsInItsFirstTurnAndAShortQueryDoesNot() {
    long meanNanos = 4 * ORDINARY_NANOS;
    IntStream.range(0, 400).forEach(_ -> firstTurnOf(meanNanos));

    assertThat(firstTurnOf(100 * meanNanos)).isLessThan(100 * meanNanos);
    assertThat(firstTurnOf(100 * meanNanos, new SearchKind(0, 6, 0, 0)))
        .isGreaterThan(100 * meanNanos);
  }

  private long firstTurnOf(long costNanos) {
    return firstTurnOf(costNanos, new SearchKind(0, 0, 0, 0));
  }

  /** Runs a search to its end, which a second turn always reaches. */
  private long firstTurnOf(long costNanos, SearchKind kind) {
    var ended = new CompletableFuture<Long>();
    var work =
        new ScheduledWork() {
          private long firstNanos;

          @Override
          public Progress runFor(long nanos) {
            if (firstNanos == 0 && nanos < costNanos) {
              firstNanos = nanos;
              pass(nanos);
              return Progress.UNFINISHED;
            }
            pass(costNanos - firstNanos);
            ended.complete(firstNanos == 0 ? nanos : firstNanos);
            return Progress.ANSWERED;
          }

          @Override
          public SearchKind kind() {
            return kind;
          }

          @Override
          public long remainingNanos() {
            return Long.MAX_VALUE;
          }

          @Override
          public boolean isDivisible() {
            return false;
          }

          @Override
          public void giveUp() {
            ended.cancel(false);
          }

          @Override
          public void refuse() {
            ended.cancel(false);
          }
        };
    scheduler.submit(List.of(work));
    return ended.join();
  }

  private synchronized void pass(long nanos) {
    nowNanos += nanos;
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public void rest(Condition until, long nanos) {
    pass(nanos);
  }
}
