package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.scatter.ScatterSettings;

/** On small shards a message costs more than a search, so hedges must share their messages. */
class HedgeCostTest {
  private static final Shape SMALL_SHARDS =
      new Shape(15, 10, 15, 4, 300, 2, false, ScatterSettings.DEFAULT);

  @Test
  void slowShardsAddLessThanHalfToTheMessages() {
    Trial clean = Trial.run(SMALL_SHARDS, Scenario.NONE, 8_000, 2, 1);
    Trial slow = Trial.run(SMALL_SHARDS, Scenario.SLOW_SHARDS, 8_000, 2, 1);

    assertThat(slow.good()).isGreaterThanOrEqualTo(Scenario.SLOW_SHARDS.mustBeGood);
    assertThat(slow.messagesPerQuery()).isLessThan(1.5 * clean.messagesPerQuery());
  }

  @Test
  void aNodeThatStallsDoesNotDrawTheBatchesThatAvoidStragglers() {
    assertThat(medianNanos(30 * MILLIS)).isLessThan(medianNanos(MILLIS) * 5 / 4);
  }

  /** Under slow shards, while one of six nodes stalls in every 50 ms. */
  private static long medianNanos(long stallNanos) {
    var cluster =
        new ModelCluster(new Shape(6, 3, 6, 2, 300, 1, false, ScatterSettings.DEFAULT), 1);
    var clients = new Clients(cluster, 3_000);
    var nodes = List.copyOf(cluster.dataNodes.keySet());
    cluster.dataNodes.values().forEach(node -> node.setSlowShare(0.01));
    for (int i = 0; i < 70; i++) {
      cluster.world.machine(nodes.get(cluster.world.random().nextInt(6))).pauseFor(stallNanos);
      cluster.world.runFor(50 * MILLIS);
    }
    long[] waits =
        clients.dueBetween(SECONDS, 3 * SECONDS).mapToLong(c -> c.tookNanos).sorted().toArray();
    return waits[waits.length / 2];
  }
}
