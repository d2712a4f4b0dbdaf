package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedsTest {
  @Test
  void threeThousandSeedsKeepEveryPromise() throws InterruptedException {
    Campaign.Result result = new Campaign(0, 3_000, 3).run(2);

    assertThat(result.failures())
        .extracting(
            failure -> "simulation/simulate --trace " + failure.seed() + ": " + failure.summary())
        .isEmpty();
    assertThat(result.seeds()).isEqualTo(3_000);
  }

  @Test
  void aSeedReplaysIdenticallyWhetherOrNotItIsTraced() {
    for (long seed = 0; seed < 40; seed++) {
      var untraced = new Simulation(seed);
      untraced.run();
      var first = new ArrayList<String>();
      var second = new ArrayList<String>();

      assertThat(traced(seed, first)).isEqualTo(untraced.world().fingerprint());
      traced(seed, second);
      assertThat(second).isEqualTo(first).isNotEmpty();
    }
  }

  private static long traced(long seed, List<String> lines) {
    var simulation = new Simulation(seed).tracedTo(line -> lines.add(Trace.shorten(line)));
    simulation.run();
    return simulation.world().fingerprint();
  }
}
