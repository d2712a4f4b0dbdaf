package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashMap;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.message.ShardRequest;

class BalanceTest {
  @Test
  void leavesOfManyThreadsGetFewerAndFullerMessages() {
    Trial few = Trial.run(sixNodes(3), Scenario.NONE, 8_000, 2, 1);
    Trial many = Trial.run(sixNodes(12), Scenario.NONE, 8_000, 2, 1);

    assertThat(many.good()).isEqualTo(1);
    assertThat(many.messagesPerQuery()).isLessThan(0.7 * few.messagesPerQuery());
  }

  private static Shape sixNodes(int cores) {
    return new Shape(6, 3, 6, cores, 1_000, 1, false, ScatterSettings.DEFAULT);
  }

  @Test
  void noNodeOfTwoCopysetsIsAskedForMostQueries() {
    var cluster = new ModelCluster(Shape.of(60, 1), 1);
    var errands = new HashMap<NodeId, Integer>();
    cluster
        .world
        .fabric()
        .watch(
            envelope -> {
              if (envelope.message() instanceof ShardRequest request) {
                request
                    .batches()
                    .forEach(b -> errands.merge(envelope.to(), b.items().size(), Integer::sum));
              }
            });
    var _ = new Clients(cluster, 300);

    cluster.world.runFor(3 * SECONDS);

    var counts = errands.values().stream().mapToInt(count -> count).summaryStatistics();
    assertThat(counts.getCount()).isEqualTo(60);
    assertThat((double) counts.getMax()).isLessThan(1.3 * counts.getAverage());
  }
}
