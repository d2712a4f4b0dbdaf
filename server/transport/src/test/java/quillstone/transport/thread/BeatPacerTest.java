package quillstone.transport.thread;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BeatPacerTest {
  private static final long MILLIS = MILLISECONDS.toNanos(1);

  private final BeatPacer pacer = new BeatPacer(0);
  private final Queue<Long> underWay = new ArrayDeque<>();
  private long nowNanos;

  @Test
  void aClientThatIsAloneNeverWaitsHoweverFastItIsAndHoweverFullTheMachine() {
    pacer.noteLoad(1);
    assertThat(serve(1, MICROSECONDS.toNanos(100), 20 * MILLIS, 40 * MILLIS)).isZero();
  }

  @Test
  void thePeriodGrowsWithTheLoad() {
    assertThat(serveCrowd()).isEqualTo(BeatPacer.LONGEST_NANOS / 8);
    pacer.noteLoad(0.45);
    assertThat(serveCrowd()).isEqualTo(BeatPacer.LONGEST_NANOS / 4);
    pacer.noteLoad(0.9);
    assertThat(serveCrowd()).isEqualTo(BeatPacer.LONGEST_NANOS);
  }

  @Test
  void writesShareSeveralBeatsOnlyBesideSearches() {
    assertThat(serveCrowd()).isEqualTo(pacer.patientPeriodNanos() / 4);
    pacer.noteLoad(1);
    assertThat(serveCrowd()).isEqualTo(pacer.patientPeriodNanos() / 2);
    assertThat(serve(50, MILLIS / 2, 0, 0)).isEqualTo(pacer.patientPeriodNanos());
  }

  @Test
  void itShrinksWhileAllRequestsComeEarlyInTheirBeatAndGrowsAgainAfterwards() {
    pacer.noteLoad(1);
    assertThat(serveCrowd()).isEqualTo(BeatPacer.LONGEST_NANOS);
    pacer.noteSpread(60, 15, 1.0 / 3, nowNanos);
    assertThat(pacer.periodNanos(nowNanos)).isEqualTo(BeatPacer.LONGEST_NANOS);

    for (long millis : new long[] {10, 5, 2, 0}) {
      pacer.noteSpread(60, 1, 1.0 / 3, nowNanos);
      assertThat(pacer.periodNanos(nowNanos) / MILLIS).isEqualTo(millis);
    }

    assertThat(serveCrowd()).isZero();
    for (int seconds = 0; seconds < 3; seconds++) {
      var _ = serveCrowd();
    }
    assertThat(serveCrowd()).isEqualTo(BeatPacer.LONGEST_NANOS);
  }

  @Test
  void itEndsWithinAWindowOfTheLastRequest() {
    pacer.noteLoad(1);
    assertThat(serveCrowd()).isPositive();
    var _ = pacer.periodNanos(nowNanos + BeatPacer.WINDOW_NANOS);
    assertThat(pacer.periodNanos(nowNanos + 2 * BeatPacer.WINDOW_NANOS)).isZero();
  }

  @Test
  void itIsAsLongAsTheNetworkNeedsAndNoLongerThanDeadlinesAllow() {
    assertThat(serve(30, MILLIS, 6 * MILLIS, 40 * MILLIS)).isEqualTo(10 * MILLIS);
    pacer.noteLoad(1);
    assertThat(serve(30, MILLIS, 6 * MILLIS, 7 * MILLIS)).isEqualTo(5 * MILLIS);
  }

  @Test
  void noRequestWaitsForMoreThanItsCompanyAndItsDeadlineAllow() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 200; i++) {
      int clients = random.nextInt(1, 40);
      long mostNanos = random.nextLong(1, 40 * MILLIS);
      long gapNanos = random.nextLong(MILLIS / 5, 10 * MILLIS);
      pacer.noteLoad(random.nextDouble());

      long periodNanos = serve(clients, gapNanos, random.nextLong(50 * MILLIS), mostNanos);

      assertThat(periodNanos).isBetween(0L, Math.min(mostNanos, 5 * MILLIS * (clients - 1)));
      assertThat(periodNanos == 0 || periodNanos > gapNanos).isTrue();
    }
  }

  private long serveCrowd() {
    return serve(50, MILLIS / 2, 0, 40 * MILLIS);
  }

  /** Gives the period after a second in which so many requests were always under way. */
  private long serve(int clients, long gapNanos, long leastNanos, long mostNanos) {
    for (long endNanos = nowNanos + 1_000 * MILLIS; nowNanos < endNanos; nowNanos += gapNanos) {
      underWay.add(pacer.noteRequest());
      if (mostNanos > 0) {
        pacer.suggest(leastNanos, mostNanos);
      }
      while (underWay.size() >= clients) {
        pacer.noteAnswer(underWay.remove());
      }
      var _ = pacer.periodNanos(nowNanos);
    }
    return pacer.periodNanos(nowNanos - gapNanos);
  }
}
