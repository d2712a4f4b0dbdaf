package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.simulation.cluster.Scale;

class SeedsTest {
  @ParameterizedTest(name = "{1} {0} seeds")
  @CsvSource({
    "SMALL, 3000",
    "WIDE, 30",
    "ERASURE, 500",
    "RESTORE, 500",
    "COLLECTIONS, 100",
    "OVERRIDE, 500",
    "CONDITIONS, 1000",
    "BEAT, 500",
    "UPGRADE, 300"
  })
  void theFirstSeedsKeepEveryPromise(Scale scale, int seeds) throws InterruptedException {
    requireEveryPromise(scale, 0, seeds);
  }

  private static void requireEveryPromise(Scale scale, int first, int seeds)
      throws InterruptedException {
    Campaign.Result result =
        new Campaign(scale, first, seeds, 3).run(Runtime.getRuntime().availableProcessors());

    assertThat(result.failures())
        .extracting(
            failure ->
                "verify/simulation/simulate --scale %s --trace %d: %s"
                    .formatted(scale, failure.seed(), failure.summary()))
        .isEmpty();
    assertThat(result.seeds()).isEqualTo(seeds);
  }

  /** A seed's run shifts with the code, so each of their causes has a scripted test as well. */
  @ParameterizedTest(name = "{0} {1}")
  @CsvSource({
    "OVERRIDE, 5009387",
    "OVERRIDE, 5009467",
    "COLLECTIONS, 5001671",
    "COLLECTIONS, 5004314",
    "COLLECTIONS, 5004605",
    "COLLECTIONS, 5008391",
    "COLLECTIONS, 5011082",
    "CONDITIONS, 387"
  })
  void soDoTheSeedsThatOnceFailed(Scale scale, int seed) throws InterruptedException {
    requireEveryPromise(scale, seed, 1);
  }

  @Test
  void aSeedReplaysIdenticallyWhetherOrNotItIsTraced() {
    for (long seed = 0; seed < 40; seed++) {
      var untraced = new Simulation(seed, Scale.SMALL);
      untraced.run();
      var first = new ArrayList<String>();
      var second = new ArrayList<String>();

      assertThat(traced(seed, first)).isEqualTo(untraced.world().fingerprint());
      traced(seed, second);
      assertThat(second).isEqualTo(first).isNotEmpty();
    }
  }

  @ParameterizedTest(name = "{1} {0} seeds")
  @CsvSource({
    "WIDE, 1",
    "ERASURE, 10",
    "RESTORE, 10",
    "COLLECTIONS, 5",
    "OVERRIDE, 20",
    "CONDITIONS, 10",
    "BEAT, 10",
    "UPGRADE, 10"
  })
  void theSeedsOfTheOtherScalesReplayToo(Scale scale, int seeds) {
    for (long seed = 0; seed < seeds; seed++) {
      assertThat(fingerprint(seed, scale)).as("seed %d", seed).isEqualTo(fingerprint(seed, scale));
    }
  }

  private static long fingerprint(long seed, Scale scale) {
    var simulation = new Simulation(seed, scale);
    simulation.run();
    return simulation.world().fingerprint();
  }

  private static long traced(long seed, List<String> lines) {
    var simulation =
        new Simulation(seed, Scale.SMALL).tracedTo(line -> lines.add(Trace.shorten(line)));
    simulation.run();
    return simulation.world().fingerprint();
  }
}
