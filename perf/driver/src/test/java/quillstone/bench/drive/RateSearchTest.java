package quillstone.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 3, 700, 1000, 1400, 60_000})
  void closesInOnTheCapacityFromAnyGuess(double capacity) {
    var search = new RateSearch(1000, 0.05);
    double best = 0;
    int steps = 0;
    for (; !search.isDone(); steps++) {
      boolean met = search.rate() <= capacity;
      best = met ? Math.max(best, search.rate()) : best;
      search.record(met);
    }

    assertThat(best).isBetween(capacity / 1.05, capacity);
    assertThat(steps).isLessThan(16);
  }
}
