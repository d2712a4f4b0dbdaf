package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quillstone.testkit.world.Delay;

/** One socket thread, which needs 250 µs to take a search in and 30 to refuse one. */
class PatienceTest {
  private static final int SEARCHES = 100_000;

  private final List<Long> servedWaits = new ArrayList<>();

  @Test
  void aThreadWithTimeToSpareRefusesNothingThoughAQuarterOfItIsStolen() {
    read(500 * MICROS, Delay.between(MILLIS, 59 * MILLIS));

    assertThat(servedWaits.size()).isGreaterThan(SEARCHES - SEARCHES / 100);
  }

  @Test
  void aThreadThatIsOfferedTooMuchKeepsItsQueueShort() {
    read(100 * MICROS, Delay.fixed(0));

    assertThat(servedWaits.size()).isGreaterThan(SEARCHES * 3 / 10);
    assertThat(servedWaits.stream().skip(3_000).mapToLong(wait -> wait).max().orElseThrow())
        .isLessThan(15 * MILLIS);
  }

  private void read(long gapNanos, Delay stall) {
    var random = new SplittableRandom(1);
    var queue = new Patience(14 * MILLIS, 0);
    long nowNanos = 0;
    long stallNanos = 0;
    for (long arrivedNanos = 0; arrivedNanos < SEARCHES * gapNanos; arrivedNanos += gapNanos) {
      nowNanos = Math.max(nowNanos, arrivedNanos);
      if (nowNanos > stallNanos) {
        nowNanos += stall.nanos(random);
        stallNanos = nowNanos + (long) (random.nextExponential() * 90 * MILLIS);
      }
      if (queue.isExceeded(nowNanos - arrivedNanos, 250 * MILLIS, nowNanos)) {
        nowNanos += 30 * MICROS;
      } else {
        servedWaits.add(nowNanos - arrivedNanos);
        nowNanos += 250 * MICROS;
      }
    }
  }
}
