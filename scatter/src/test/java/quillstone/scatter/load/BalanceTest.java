package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashMap;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.scatter.message.ShardRequest;

class BalanceTest {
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
