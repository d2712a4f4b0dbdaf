package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quillstone.scatter.load.Clients.Call;
import quillstone.testkit.KnownBug;

/**
 * Faults that cost searches, in simulated time. Without its fault, each run of the yardstick here
 * misses none.
 */
class MissedTargetsTest {
  private static final long SEED = 1;

  /** The seed decides how strong the survivor is. That of the first is just about enough. */
  @Test
  @KnownBug("pauses-cost-searches-near-the-peak")
  void nearItsCapacityItRidesOutTwoPausedNodesOfACopyset() {
    for (long seed : new long[] {SEED, 5, 7}) {
      assertMeetsTheTarget(Yardstick.run(33_000, PeakFault.EPISODES, 1, seed));
    }
  }

  /** The pauses are random, and those of seeds 2 and 3 cost nothing. */
  @Test
  @KnownBug("pauses-cost-searches-near-the-peak")
  void itKeepsItsRateWithSlowShardsAndPauses() {
    assertMeetsTheTarget(Yardstick.run(25_000, PeakFault.PAUSES, 2, SEED));
  }

  @Test
  void aFloodLeavesNoAdmittedSearchPartial() {
    double goodput = 1_180;

    Surge surge = Surge.of(Shape.of(12, 20), Trial.LOAD * goodput, 3 * goodput, 3, SEED);

    assertThat(surge.partial()).as("of the admitted").isZero();
  }

  @Test
  void twoStarvedReplicasMissLittleWhileTheThirdIsPaused() {
    var missed =
        LongStream.of(3, 7)
            .mapToObj(seed -> Yardstick.run(25_000, PeakFault.STARVED_PAIR, 1, seed))
            .mapToDouble(seen -> seen.share(call -> !call.good()));

    assertThat(missed.average().orElseThrow()).isLessThan(0.03);
  }

  @Test
  @KnownBug("a-slight-overload-makes-some-searches-partial")
  void norDoesASlightOverload() {
    double goodput = 1_180;

    Surge surge = Surge.of(Shape.of(12, 20), Trial.LOAD * goodput, 1.2 * goodput, 3, SEED);

    assertThat(surge.partial()).as("of the admitted").isZero();
  }

  private static void assertMeetsTheTarget(Yardstick seen) {
    assertThat(seen.share(Call::good)).as(seen.row()).isGreaterThanOrEqualTo(0.999);
  }
}
