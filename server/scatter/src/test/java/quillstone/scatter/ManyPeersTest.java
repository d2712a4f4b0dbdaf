package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.scatter.message.Level;
import quillstone.testkit.world.Fabric;

/** What an asker does must not grow with the cluster all at once. */
class ManyPeersTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);
  private static final NodeId COORDINATOR = new NodeId("c0");

  @Test
  void idleLeavesAreKeptWarmAFewAtATime() {
    var cluster = new SearchCluster(1, 300, 100);
    Map<Long, Integer> probesAt = new HashMap<>();
    Map<NodeId, Integer> probesOf = new HashMap<>();
    cluster
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.from().equals(COORDINATOR)) {
                probesAt.merge(cluster.world.nanos() / (50 * MILLIS), 1, Integer::sum);
                probesOf.merge(sent.to(), 1, Integer::sum);
              }
            });

    cluster.world.runFor(25 * SECONDS);

    assertThat(probesAt.values()).allMatch(probes -> probes <= 64);
    assertThat(probesOf).hasSize(300);
    assertThat(probesOf.values()).containsOnly(3);
  }

  @Test
  void aLeafThatIsLongGoneIsSeldomProbed() {
    var cluster = new SearchCluster(1, 6, 12);
    NodeId gone = cluster.replicasOf(0).getFirst();
    cluster.world.machine(gone).kill();
    cluster.world.runFor(20 * SECONDS);
    Fabric.Rule probes =
        cluster
            .world
            .fabric()
            .drop(sent -> sent.from().equals(COORDINATOR) && sent.to().equals(gone));

    cluster.world.runFor(10 * SECONDS);

    assertThat(probes.count()).isBetween(10L, 40L);
  }

  @Test
  void aRelayKeepsToItsOwnCell() {
    var cluster = new SearchCluster(1, 132, 44, true);
    Map<NodeId, Set<NodeId>> leavesOf = new HashMap<>();
    cluster
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.protocol().id() == Level.LEAF.requests().id()
                  && !sent.from().equals(COORDINATOR)) {
                leavesOf.computeIfAbsent(sent.from(), _ -> new HashSet<>()).add(sent.to());
              }
            });
    cluster.write(cluster.corpus.add(100));

    cluster.assertExact(ALL, cluster.search(ALL));
    cluster.world.runFor(15 * SECONDS);

    assertThat(leavesOf).hasSize(132);
    assertThat(leavesOf.values()).allMatch(leaves -> leaves.size() == 12);
  }

  @Test
  void aRelayServesACoordinatorThatCutsTheCellsOtherwise() {
    var cluster = new SearchCluster(1, 132, 44, true);
    cluster.write(cluster.corpus.add(100));
    cluster.restartCoordinator(ScatterSettings.DEFAULT);

    cluster.assertExact(ALL, cluster.search(ALL));

    // The pilot answers for two shards, and asks for its third again. No relay declines any.
    assertThat(cluster.count("shards.asked", "by", "relay", "reason", "first")).isEqualTo(42);
    assertThat(cluster.count("shards.asked", "by", "coordinator", "reason", "reroute")).isOne();
  }

  @Test
  void aCoordinatorWhoseOwnLinksStallDoesNotTurnToTheLeaves() {
    var cluster = new SearchCluster(1, 12, 40, true);
    cluster.write(cluster.corpus.add(100));
    cluster.assertExact(ALL, cluster.search(ALL));
    Fabric fabric = cluster.world.fabric();
    Fabric.Rule direct =
        fabric.drop(
            sent ->
                sent.from().equals(COORDINATOR)
                    && sent.protocol().id() == Level.LEAF.requests().id());
    Fabric.Rule stall = fabric.hold(sent -> sent.from().equals(COORDINATOR));

    var answer = cluster.start(ALL, SECONDS);
    cluster.world.runFor(190 * MILLIS);
    stall.lift();

    cluster.assertExact(ALL, cluster.world.await(answer));
    assertThat(direct.count()).isZero();
  }
}
