package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import org.junit.jupiter.api.Test;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.load.Clients.Call;
import quillstone.testkit.world.Delay;

/** The way there and back is no queue. In simulated time. */
class DistantNodesTest {
  @Test
  void idleNodesThatAreThirtyMillisecondsAwayServeEverySearch() {
    var cluster =
        new ModelCluster(new Shape(12, 3, 1, 2, 300, 1, false, ScatterSettings.DEFAULT), 1);
    cluster.world.fabric().setLatency(Delay.between(15 * MILLIS, 17 * MILLIS));
    var clients = new Clients(cluster, 100);
    cluster.world.runFor(SECONDS);
    clients.setRate(2_000);
    cluster.world.runFor(3 * SECONDS);

    assertThat(clients.dueBetween(2 * SECONDS, 3 * SECONDS).filter(Call::good).count())
        .isPositive()
        .isEqualTo(clients.dueBetween(2 * SECONDS, 3 * SECONDS).count());
  }
}
