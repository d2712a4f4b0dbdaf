package quillstone.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundPacerTest {
  private static final long MICROS = 1_000;
  private static final long MILLIS = 1_000_000;

  private final RoundPacer pacer = new RoundPacer(0);
  private long nowNanos;

  @Test
  void aBusyLoopAddsAnEighthToTheMedianAndNoMoreThanItsLimit() {
    answer(2_000, 500 * MICROS, 16 * MILLIS);
    assertThat(pacer.spacingNanos(0.6)).isBetween(1_900 * MICROS, 2_100 * MICROS);

    answer(2_000, 500 * MICROS, 200 * MILLIS);
    assertThat(pacer.spacingNanos(0.6)).isEqualTo(3 * MILLIS);
  }

  @Test
  void roundsGrowAsTheMachineFills() {
    answer(2_000, 500 * MICROS, 30 * MILLIS);

    assertThat(pacer.spacingNanos(0.75)).isBetween(6_800 * MICROS, 7_000 * MICROS);
    assertThat(pacer.spacingNanos(1)).isBetween(10_700 * MICROS, 10_900 * MICROS);
  }

  @Test
  void fewerThanTwelveRequestsAtOnceAreNeverPacedHoweverQuickOrSlow() {
    for (long tookNanos = 200 * MICROS; tookNanos < 1_000 * MILLIS; tookNanos *= 3) {
      answer(2_000, tookNanos / 11, tookNanos);
      assertThat(pacer.spacingNanos(0.6)).isZero();
    }
  }

  @Test
  void aRestEndsThePacingAtOnce() {
    answer(2_000, 500 * MICROS, 30 * MILLIS);
    answer(1, 500 * MILLIS, 30 * MILLIS);

    assertThat(pacer.spacingNanos(0.6)).isZero();
  }

  private void answer(int count, long gapNanos, long tookNanos) {
    for (int i = 0; i < count; i++) {
      nowNanos += gapNanos;
      pacer.answered(tookNanos, nowNanos);
    }
  }
}
