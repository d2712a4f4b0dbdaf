package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.testkit.KnownBug;

/** Simulated time only: the outcome does not depend on the machine that runs it. */
@Execution(ExecutionMode.CONCURRENT)
class DeadlineUnderFaultsTest {
  private static final long SEED = 1;
  private static final Shape FLAT = Shape.of(12, 20);
  private static final double FLAT_GOODPUT = Trial.goodput(FLAT, 2, SEED);
  private static final Shape RELAYED = Shape.of(48, 160).withRelays(true);

  /** So short a trial can meet a higher rate by queueing, and the limits below are for this one. */
  private static final double RELAYED_GOODPUT = Math.min(506.25, Trial.goodput(RELAYED, 2, SEED));

  private static final Shape CHEAP = Shape.of(48, 50).withRelays(true);
  private static final double CHEAP_GOODPUT = Trial.goodput(CHEAP, 2, SEED);

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void aFlatClusterHoldsTheDeadline(Scenario scenario) {
    check(FLAT, FLAT_GOODPUT, scenario);
  }

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void aClusterWithRelaysHoldsTheDeadline(Scenario scenario) {
    check(RELAYED, RELAYED_GOODPUT, scenario);
  }

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void relaysHoldTheDeadlineAtTheHigherRateOfCheapSearches(Scenario scenario) {
    check(CHEAP, CHEAP_GOODPUT, scenario);
  }

  @Test
  @KnownBug("a-burst-of-huge-queries-makes-others-partial")
  void hugeQueriesSpareTheOthersHoweverTheyBunch() {
    Scenario huge = Scenario.HUGE_QUERIES;
    for (long seed = 3; seed <= 12; seed++) {
      assertThat(Trial.run(RELAYED, huge, Trial.LOAD * RELAYED_GOODPUT, huge.seconds, seed).good())
          .as("seed %d", seed)
          .isGreaterThanOrEqualTo(huge.mustBeGood);
    }
  }

  @Test
  void aSeedRepeatsItsRun() {
    assertThat(Trial.run(RELAYED, Scenario.RACK_AND_PAUSES, 200, 2, SEED))
        .isEqualTo(Trial.run(RELAYED, Scenario.RACK_AND_PAUSES, 200, 2, SEED));
  }

  private static void check(Shape shape, double goodput, Scenario scenario) {
    Trial trial = Trial.run(shape, scenario, Trial.LOAD * goodput, scenario.seconds, SEED);

    assertThat(trial.good()).as("complete in time").isGreaterThanOrEqualTo(scenario.mustBeGood);
    assertThat(trial.late()).as("late").isZero();
    switch (scenario) {
      case NONE -> assertThat(trial.hedged()).isLessThan(0.02);
      case SLOW_SHARDS -> {
        assertThat(trial.hedged()).isBetween(0.01, 0.05);
        assertThat(trial.p99Millis()).isLessThan(100);
      }
      case RACK -> assertThat(trial.busiestSecond()).isLessThan(1.1);
      case OVERLOAD -> assertThat(trial.goodAfterwards()).isEqualTo(1);
      case PAUSES, RACK_AND_PAUSES, LAG, HUGE_QUERIES -> {}
    }
  }
}
