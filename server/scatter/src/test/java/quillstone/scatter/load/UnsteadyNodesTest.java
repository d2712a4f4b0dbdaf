package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.load.Clients.Call;
import quillstone.testkit.world.Delay;

/** Six nodes that can serve about 5,700 queries a second, in simulated time. */
class UnsteadyNodesTest {
  private static final Shape SIX = new Shape(6, 3, 6, 2, 2_000, 1, false, ScatterSettings.DEFAULT);

  private final ModelCluster cluster = new ModelCluster(SIX, 1);
  private final Clients clients = new Clients(cluster, 2_850);

  UnsteadyNodesTest() {
    clients.surveyOneIn(25);
    cluster.dataNodes.values().forEach(ModelNode::runUrgentFirst);
  }

  @Test
  void aRollingRestartAtHalfOfGoodputCostsHardlyAnAnswer() {
    for (NodeId id : List.copyOf(cluster.dataNodes.keySet())) {
      cluster.world.machine(id).kill();
      cluster.world.runFor(2 * SECONDS);
      ModelNode node = cluster.restart(id);
      node.runUrgentFirst();
      node.setLagging(true);
      cluster.world.runFor(SECONDS / 2);
      node.setLagging(false);
      for (int slowness = 64; slowness >= 1; slowness /= 2) {
        node.setSlowness(slowness);
        cluster.world.runFor(SECONDS / 2);
      }
    }

    assertThat(goodSince(0)).isGreaterThanOrEqualTo(0.999);
  }

  @Test
  void refusalsEndWithAnOverloadThoughTheHostStealsAQuarterOfTheTime() {
    for (Member member : cluster.map.members()) {
      var loop = cluster.world.machine(member.id()).boot().loop();
      Hosts.stallNowAndThen(cluster.world, loop, Delay.between(MILLIS, 29 * MILLIS), 45 * MILLIS);
    }
    clients.setRate(10_000);
    cluster.world.runFor(2 * SECONDS);
    clients.setRate(2_500);
    cluster.world.runFor(6 * SECONDS);

    assertThat(goodSince(2 * SECONDS + 200 * MILLIS)).isGreaterThanOrEqualTo(0.999);
  }

  private double goodSince(long startNanos) {
    List<Call> calls = clients.dueBetween(startNanos, cluster.world.nanos()).toList();
    cluster.world.runFor(Clients.DEADLINE_NANOS);
    return (double) calls.stream().filter(Call::good).count() / calls.size();
  }
}
