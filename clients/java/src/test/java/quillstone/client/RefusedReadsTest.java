package quillstone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.client.SimulatedReads.SEARCHES;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.client.SimulatedReads.Outcome;

class RefusedReadsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFewFullCoordinatorsCostNoAnswers(int full) {
    Outcome outcome = SimulatedReads.withFull(full);

    assertThat(outcome.refused() + outcome.late()).isLessThan(SEARCHES / 2_000);
    assertThat(outcome.repeats()).isLessThan(SEARCHES * 2 / 100);
  }

  @Test
  void starvedCoordinatorsGetFewSearches() {
    assertThat(SimulatedReads.withStarved(0.3).refused()).isLessThan(SEARCHES / 1_500);
  }

  @Test
  void aFullClusterIsNotAskedTwice() {
    Outcome outcome = SimulatedReads.withFull(12);

    assertThat(outcome.refused()).isBetween(SEARCHES * 49 / 100, SEARCHES * 51 / 100);
    assertThat(outcome.repeats()).isLessThanOrEqualTo(SimulatedReads.withFull(0).repeats());
  }
}
