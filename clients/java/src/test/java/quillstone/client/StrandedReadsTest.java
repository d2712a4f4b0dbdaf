package quillstone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.client.SimulatedReads.SEARCHES;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.client.SimulatedReads.Fault;
import quillstone.client.SimulatedReads.Outcome;

class StrandedReadsTest {
  @ParameterizedTest(name = "{0} coordinators, {1} a second each, median {2} ms")
  @CsvSource({"12, 65, 55", "12, 65, 70", "12, 65, 80", "3, 10, 70"})
  void chanceGapsLeaveMostOfTheBudget(int coordinators, int rate, int medianMillis) {
    Outcome outcome = SimulatedReads.run(coordinators, rate, medianMillis, Fault.NONE);

    assertThat(outcome.repeats()).isLessThan(SEARCHES * 15 / 1_000);
  }

  @ParameterizedTest(name = "{0} a second each, {1}")
  @CsvSource({"65, PAUSE", "20, PAUSE", "500, PAUSE", "65, TWO_PAUSES", "65, ANSWERS_ONLY_PROBES"})
  void readsAtAPausedCoordinatorAreAnsweredInTime(int rate, Fault fault) {
    Outcome outcome = SimulatedReads.run(12, rate, 70, fault);

    assertThat(outcome.late()).isLessThan(SEARCHES / (fault == Fault.TWO_PAUSES ? 5_000 : 20_000));
    assertThat(outcome.repeats()).isLessThan(SEARCHES * 2 / 100);
  }

  @ParameterizedTest(name = "median {0} ms")
  @CsvSource({"50", "70", "87"})
  void aRefusedHedgeDoesNotWaitPastTheDeadlineForAPausedCoordinator(int medianMillis) {
    Outcome outcome = SimulatedReads.nearTheLimit(medianMillis);

    assertThat(outcome.late()).isLessThan(SEARCHES / 10_000);
    assertThat(outcome.repeats()).isLessThan(SEARCHES * 2 / 100);
  }

  @Test
  void aCoordinatorWhoseSearchesAreBrieflyHeldUpIsNotTakenForPaused() {
    Outcome outcome = SimulatedReads.run(10, 500, 70, Fault.HELD_UP);

    assertThat(outcome.repeats()).isLessThan(SEARCHES * 3 / 100);
    assertThat(outcome.late()).isZero();
  }

  @Test
  void aFastClusterIsHedgedOnlyForPauses() {
    assertThat(SimulatedReads.run(3, 1_000, 5, Fault.NONE)).isEqualTo(new Outcome(0, 0, 0));
    assertThat(SimulatedReads.run(3, 1_000, 5, Fault.TWO_PAUSES).late()).isZero();
  }
}
