package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.load.Clients.Call;

/** A search is refused for want of capacity, and for nothing else. In simulated time. */
class AdmissionUnderFaultsTest {
  @ParameterizedTest(name = "relays: {0}, {1} ms")
  @CsvSource({"false, 140", "false, 200", "true, 140", "true, 200"})
  void aLoadThatBeginsWhileACopysetIsSlowIsNotRefused(boolean relayed, long millis) {
    var cluster = new ModelCluster(shape(4, 300, relayed), 1);
    var clients = new Clients(cluster, 20);
    clients.setSurveyed(false);
    Slowdown.ofCopyset(1, millis).accept(cluster);
    cluster.world.runFor(SECONDS);

    clients.setRate(2_000);
    cluster.world.runFor(2 * SECONDS);

    assertThat(clients.dueBetween(0, 3 * SECONDS).filter(call -> call.shed).count()).isZero();
  }

  @ParameterizedTest(name = "relays: {0}, {1} a second")
  @CsvSource({"false, 1000", "false, 1500", "true, 1000", "true, 1500"})
  void replicasThatAreAllCatchingUpAfterARestartRefuseNothing(boolean relayed, double rate) {
    var cluster = new ModelCluster(shape(4, 300, relayed), 1);
    cluster.dataNodes.values().forEach(node -> node.setLagging(true));
    var clients = new Clients(cluster, rate);
    clients.setSurveyed(false);
    cluster.world.runFor(2 * SECONDS);

    cluster.dataNodes.values().forEach(node -> node.setLagging(false));
    cluster.world.runFor(SECONDS);

    assertThat(clients.dueBetween(0, 3 * SECONDS).filter(call -> call.shed).count()).isZero();
  }

  /** The cluster can serve about 1,150 a second. */
  @ParameterizedTest(name = "relays: {0}, {1} a second")
  @CsvSource({"false, 1500", "false, 10000", "true, 1500", "true, 10000"})
  void overloadIsStillShedWhileACopysetIsStuck(boolean relayed, double rate) {
    var cluster = new ModelCluster(shape(2, 10_000, relayed), 1);
    var clients = new Clients(cluster, 400);
    clients.setSurveyed(false);
    cluster.world.runFor(SECONDS);
    Slowdown.ofCopyset(1, 3_000).accept(cluster);
    cluster.world.runFor(SECONDS);

    clients.setRate(rate);
    cluster.world.runFor(3 * SECONDS + Clients.DEADLINE_NANOS);

    List<Call> served = clients.dueBetween(2 * SECONDS, 5 * SECONDS).filter(c -> !c.shed).toList();
    assertThat(served.size()).isGreaterThan(3_000);
    assertThat(served.stream().filter(call -> call.covered < Shape.SHARDS / 2).count())
        .isLessThan(served.size() / 100);
  }

  private static Shape shape(int cores, long shardNanos, boolean relayed) {
    return new Shape(6, 3, 1, cores, shardNanos, 1, relayed, ScatterSettings.DEFAULT);
  }
}
