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
    "CONDITIONS, 1000"
  })
  void theFirstSeedsKeepEveryPromise(Scale scale, int seeds) throws InterruptedException {
    Campaign.Result result =
        new Campaign(scale, 0, seeds, 3).run(Runtime.getRuntime().availableProcessors());

    assertThat(result.failures())
        .extracting(
            failure ->
                "verify/simulation/simulate --scale %s --trace %d: %s"
                    .formatted(scale, failure.seed(), failure.summary()))
        .isEmpty();
    assertThat(result.seeds()).isEqualTo(seeds);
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

  private static long traced(long seed, List<String> lines) {
    var simulation =
        new Simulation(seed, Scale.SMALL).tracedTo(line -> lines.add(Trace.shorten(line)));
    simulation.run();
    return simulation.world().fingerprint();
  }
}
