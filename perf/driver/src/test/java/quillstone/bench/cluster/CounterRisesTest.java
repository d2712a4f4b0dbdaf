package quillstone.bench.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CounterRisesTest {
  private static final double STOPPED = -1;

  @Test
  void workFromBeforeAStopIsNotCreditedToTheWaking() {
    assertThat(risesOf(0, 100, STOPPED, STOPPED, 200, 300)).containsExactly(0, 100, 100, 0, 0, 100);
  }

  @Test
  void aBurstAtTheWakingStillShows() {
    assertThat(risesOf(0, 100, STOPPED, STOPPED, 500)).containsExactly(0, 100, 100, 0, 300);
  }

  private static double[] risesOf(double... readings) {
    var rises = new CounterRises();
    double[] seconds = new double[readings.length];
    for (int i = 0; i < readings.length; i++) {
      int at = i;
      Consumer<Map<String, Double>> second = rise -> seconds[at] += rise.getOrDefault("n", 0.0);
      rises.noteAsked(0, second);
      if (readings[i] != STOPPED) {
        rises.noteRead(0, Map.of("n", readings[i]), SECONDS.toNanos(i), second);
      }
    }
    return seconds;
  }
}
