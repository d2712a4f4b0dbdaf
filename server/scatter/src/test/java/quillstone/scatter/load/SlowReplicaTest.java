package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.message.Level;
import quillstone.testkit.world.Delay;

/** A slow replica costs no answer, and a stuck copyset only its own shards. In simulated time. */
class SlowReplicaTest {
  @Test
  void aNodeThatIsSlowAtMostShardsIsAvoided() {
    assertThat(Slowdown.run(cheap(3), 80, false, Slowdown.ofNode(0.9, 3_000)).misses()).isZero();
  }

  @Test
  void aSlowNodeCostsNoAnswerAtALowRate() {
    assertThat(Slowdown.run(cheap(3), 1, false, Slowdown.ofNode(1, 3_000)).misses()).isZero();
  }

  @ParameterizedTest(name = "{0} searches a second since")
  @CsvSource({"0, 0", "2, 3"})
  void aSlowNodeIsAvoidedSoonAfterAllReplicasWereSlow(double quietRate, int mostMisses) {
    var cluster = new ModelCluster(cheap(3), 1);
    var clients = new Clients(cluster, 40);
    clients.setSurveyed(false);
    Slowdown.ofCopyset(0.2, 3_000).accept(cluster);
    cluster.world.runFor(10 * SECONDS);
    Slowdown.ofCopyset(0, 0).accept(cluster);
    clients.setRate(Math.max(quietRate, 1e-6));
    cluster.world.runFor(15 * SECONDS);

    Slowdown.ofNode(1, 3_000).accept(cluster);
    var later = new Clients(cluster, 5);
    later.setSurveyed(false);
    cluster.world.runFor(40 * SECONDS + Clients.DEADLINE_NANOS);

    assertThat(later.dueBetween(0, 65 * SECONDS))
        .hasSizeGreaterThan(100)
        .filteredOn(call -> !call.good())
        .hasSizeLessThanOrEqualTo(mostMisses);
  }

  @Test
  void aQueryWhosePiecesAllGoToTheSlowNodeIsHedged() {
    var shape = new Shape(3, 3, 1, 12, 5_000, 1, false, ScatterSettings.DEFAULT);

    assertThat(Slowdown.run(shape, 30, false, Slowdown.ofNode(1, 3_000)).misses()).isZero();
  }

  @Test
  void aQueryThatReachesOnlyTheSlowRackIsHedged() {
    assertThat(Slowdown.run(cheap(6), 8, false, Slowdown.ofRack(1, 3_000)).misses()).isZero();
  }

  @Test
  void aRelayOnASlowLinkIsHedged() {
    Shape shape = cheap(3).withRelays(true);

    assertThat(Slowdown.run(shape, 100, true, Slowdown.ofRelay(100)).misses()).isZero();
  }

  @Test
  void resultsThatOverlapAddNoHedgesPastTheBudget() {
    Slowdown seen = Slowdown.run(cheap(3), 60, false, Slowdown.ofCopyset(0.8, 30));

    assertThat(seen.repeated()).isLessThanOrEqualTo(1);
    assertThat(seen.misses()).isZero();
  }

  @Test
  void aStuckCopysetRefusesNoSearch() {
    Slowdown seen = Slowdown.run(cheap(6), 300, true, Slowdown.ofCopyset(1, 3_000));

    assertThat(seen.after(SECONDS)).extracting(call -> call.covered).containsOnly(500);
  }

  @Test
  void aRelayThatIsSlowOnlyTowardsItsLeavesCostsNoAnswer() {
    Shape shape = cheap(6).withRelays(true);
    var fault = Slowdown.ofLinks(Level.RELAY, Level.LEAF, 100);

    assertThat(Slowdown.run(shape, 100, true, fault).misses()).isZero();
  }

  @Test
  void shardsThatWaitForAProofLeaveTheBudgetToSlowShards() {
    Slowdown seen =
        Slowdown.run(
            new Shape(12, 3, 1, 2, 300, 2, false, ScatterSettings.DEFAULT),
            500,
            false,
            cluster -> {
              List<ShardSet> copysets =
                  cluster.map.copysets().stream().map(Copyset::shards).toList();
              for (ModelNode node : cluster.dataNodes.values()) {
                node.proveByPeers(copysets, Delay.between(MILLIS, 15 * MILLIS));
                node.setSlowShare(0.01);
              }
            });
    assertThat(seen.misses()).isLessThanOrEqualTo(seen.calls().size() / 500);
    assertThat(seen.repeated()).isLessThan(0.5);
  }

  private static Shape cheap(int nodes) {
    return new Shape(nodes, 3, 1, 2, 300, 1, false, ScatterSettings.DEFAULT);
  }
}
