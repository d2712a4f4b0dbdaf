package quillstone.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;
import static quillstone.control.placement.PlannedCluster.SETTINGS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.Founding;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;

class PlannerTest {
  @Test
  void aFreshLayoutNeedsNoMove() {
    for (int nodes : new int[] {3, 4, 6, 7, 11, 30, 100, 301}) {
      for (int racks : new int[] {1, 2, 3, 10}) {
        for (int copysets = 1; copysets <= 3; copysets++) {
          assertThat(new PlannedCluster(1000, dataNodes(nodes, racks), copysets).plan().commands())
              .as("%d nodes, %d racks, %d copysets", nodes, racks, copysets)
              .isEmpty();
        }
      }
    }
  }

  @Test
  void aNodeIsLeftAloneUntilItsTimeIsUp() {
    var cluster = new PlannedCluster(1000, dataNodes(12, 4));
    cluster.setSilent(node(1), SETTINGS.repairAfterNanos() - 1);

    assertThat(cluster.plan().commands()).isEmpty();
  }

  @Test
  void aLostNodesReplicasAreRebuiltAndItIsForgottenOnceDrained() {
    var cluster = new PlannedCluster(1000, dataNodes(30, 10));
    cluster.lose(node(1));

    cluster.settle();

    assertThat(cluster.load(node(1))).isZero();
    assertThat(cluster.ledger().roster()).containsKey(node(1));
    cluster.apply(new Command.Drain(node(1), true));
    cluster.settle();
    assertThat(cluster.ledger().roster()).doesNotContainKey(node(1));
    assertThat(cluster.replicasMoved()).isEqualTo(100);
    assertThat(cluster.fewestRacks()).isEqualTo(3);
    assertThat(cluster.copysets()).isLessThanOrEqualTo(20);
    IntStream.rangeClosed(2, 30)
        .forEach(n -> assertThat(cluster.load(node(n))).isBetween(100, 115));
  }

  @Test
  void aRepairTurnsFromANodeThatReachesNoPeerToOneThatDoes() {
    var cluster = new PlannedCluster(6, dataNodes(3, 3));
    cluster.add(member(4, 1, Role.DATA));
    cluster.lose(node(1));
    cluster.plan().commands().forEach(cluster::apply);
    cluster.add(member(5, 2, Role.DATA));
    cluster.setCutOff(node(4), 1);
    assertThat(cluster.plan().commands()).as("a short silence").isEmpty();

    cluster.setCutOff(node(4), Long.MAX_VALUE);
    cluster.plan().commands().forEach(cluster::apply);
    cluster.settle();

    assertThat(cluster.load(node(4))).isZero();
    assertThat(cluster.load(node(5))).isEqualTo(6);
    cluster.setCutOff(node(4), 0);
    cluster.settle();
    assertThat(cluster.load(node(4))).as("once its links are mended").isEqualTo(6);
  }

  @ParameterizedTest(name = "full: {0}")
  @ValueSource(booleans = {false, true})
  void andFromOneWhoseDiskFailsOrFillsUp(boolean full) {
    var cluster = new PlannedCluster(6, dataNodes(3, 3));
    cluster.add(member(4, 1, Role.DATA));
    cluster.lose(node(1));
    cluster.plan().commands().forEach(cluster::apply);
    cluster.add(member(5, 2, Role.DATA));
    cluster.setFailing(node(4), 1);
    assertThat(cluster.plan().commands()).as("a short stall").isEmpty();

    if (full) {
      cluster.setCapacity(node(4), -1);
    } else {
      cluster.setFailing(node(4), Long.MAX_VALUE);
    }
    cluster.plan().commands().forEach(cluster::apply);
    cluster.settle();

    assertThat(cluster.load(node(4))).isZero();
    assertThat(cluster.load(node(5))).isEqualTo(6);
  }

  @Test
  void aNewcomerWhoseDiskFailsBeforeItServesCanBeDrained() {
    var cluster = new PlannedCluster(6, dataNodes(3, 3));
    cluster.add(member(4, 1, Role.DATA));
    cluster.seat(ShardSet.range(0, 6), node(1), node(4));
    cluster.setFailing(node(4), Long.MAX_VALUE);

    cluster.apply(new Command.Drain(node(4), true));

    assertThat(cluster.plan().commands())
        .contains(
            new Command.OnShards(
                new ShardCommand.BeginMove(ShardSet.range(0, 6), node(4), node(1))));
  }

  @Test
  void aSpareTakesOverALostNodeWhole() {
    var cluster = new PlannedCluster(1000, dataNodes(6, 3));
    cluster.lose(node(1));
    cluster.add(member(7, 1, Role.DATA));

    cluster.settle();

    assertThat(cluster.load(node(7))).isEqualTo(500);
    assertThat(cluster.copysets()).isEqualTo(2);
  }

  @Test
  void threeNewNodesTakeTheirShareInOneNewCopyset() {
    var cluster = new PlannedCluster(1000, dataNodes(6, 3));
    dataNodes(9, 3).subList(6, 9).forEach(cluster::add);

    cluster.settle();

    IntStream.rangeClosed(1, 9).forEach(n -> assertThat(cluster.load(node(n))).isBetween(300, 367));
    assertThat(cluster.replicasMoved()).isLessThanOrEqualTo(1000);
    assertThat(cluster.copysets()).isEqualTo(3);
  }

  @Test
  void aClusterThatGrowsLargeGetsThreeCopysetsANode() {
    var cluster = new PlannedCluster(1000, dataNodes(6, 3), Founding.AUTOMATIC);
    dataNodes(9, 3).subList(6, 9).forEach(cluster::add);
    cluster.settle();

    IntStream.rangeClosed(1, 9).forEach(n -> assertThat(cluster.copysetsOf(node(n))).isEqualTo(3));
  }

  @Test
  void aNewcomersManySmallCopysetsAreMerged() {
    var cluster = new PlannedCluster(1000, dataNodes(27, 9), Founding.AUTOMATIC);
    cluster.add(member(28, 1, Role.DATA));
    cluster.settle();

    assertThat(cluster.copysetsOf(node(28))).isLessThan(9);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void lossesAndArrivalsLeaveAboutThreeCopysetsANode(long seed) {
    var random = new SplittableRandom(seed);
    int racks = random.nextInt(4, 10);
    var live = new ArrayList<>(dataNodes(random.nextInt(14, 22), racks));
    var cluster = new PlannedCluster(600, live, Founding.AUTOMATIC);
    for (int step = 0; step < 12; step++) {
      if (step % 2 == 0) {
        cluster.lose(live.remove(random.nextInt(live.size())).id());
      } else {
        live.add(member(100 + step, random.nextInt(racks) + 1, Role.DATA));
        cluster.add(live.getLast());
      }
      cluster.settle();
    }

    assertThat(cluster.fewestRacks()).isEqualTo(3);
    assertThat(3.0 * cluster.copysets() / live.size()).isBetween(2.5, 5.5);
    Layout.shares(600, live)
        .forEach(
            (node, share) ->
                assertThat(cluster.load(node)).isBetween(share * 3 / 4, share * 5 / 4));
  }

  static LongStream fewSeeds() {
    return LongStream.range(0, 8);
  }

  @Test
  void aDrainedNodeEndsEmptyAndRefillsWhenTheDrainIsCalledOff() {
    var cluster = new PlannedCluster(1000, dataNodes(12, 4));
    cluster.apply(new Command.Drain(node(5), true));
    cluster.settle();
    assertThat(cluster.load(node(5))).isZero();

    cluster.apply(new Command.Drain(node(5), false));
    cluster.settle();

    assertThat(cluster.load(node(5))).isBetween(225, 250);
    assertThat(cluster.fewestRacks()).isEqualTo(3);
  }

  @Test
  void aNodeThatLostTheDataRoleBeforeItCaughtUpIsRepairedAtOnce() {
    var cluster = new PlannedCluster(100, dataNodes(4, 4));
    cluster.add(member(1, 1, Role.DATA));
    cluster.add(member(1, 1, Role.COORDINATOR));
    // It is alive, and takes no step.
    cluster.setSilent(node(1), 0);

    cluster.settle();

    assertThat(cluster.load(node(1))).isZero();
  }

  @Test
  void aDrainThatCountedOnADeadNodeKeepsItsReplicasAndSaysSo() {
    var cluster = new PlannedCluster(100, dataNodes(4, 4));
    cluster.lose(node(2));
    cluster.apply(new Command.Drain(node(1), true));

    cluster.settle();

    assertThat(cluster.load(node(1))).isPositive();
    assertThat(cluster.plan().stranded()).isNotEmpty();
    assertThat(cluster.ledger().groups().list())
        .allMatch(group -> group.members().containsAll(List.of(node(3), node(4))));
  }

  @Test
  void aDrainWaitsWhileAPeerIsAway() {
    var cluster = new PlannedCluster(1000, dataNodes(6, 3));
    cluster.setSilent(node(2), SETTINGS.silenceNanos());
    cluster.apply(new Command.Drain(node(1), true));

    assertThat(cluster.plan().commands()).isEmpty();
  }

  @Test
  void theLastThreeNodesCannotBeDrainedOrRepaired() {
    var cluster = new PlannedCluster(10, dataNodes(3, 3));
    assertThat(cluster.apply(new Command.Drain(node(1), true)))
        .isInstanceOf(ShardOutcome.Rejected.class);

    cluster.lose(node(1));

    assertThat(cluster.plan().commands()).isEmpty();
    assertThat(cluster.plan().stranded()).containsExactly(node(1));
  }

  @Test
  void shardsRebuiltInTwoRacksSpreadAgainWhenAThirdComes() {
    var cluster = new PlannedCluster(100, dataNodes(6, 3));
    cluster.apply(
        new Command.Configure(Map.of("placement.repair_racks_after_seconds", "600"), List.of()));
    List.of(node(3), node(6)).forEach(cluster::lose);
    cluster.settle();
    assertThat(cluster.fewestRacks()).isEqualTo(2);

    cluster.add(member(7, 3, Role.DATA));
    cluster.settle();

    assertThat(cluster.fewestRacks()).isEqualTo(3);
  }

  @Test
  void aNewcomerThatDiesBeforeItCountsIsReplaced() {
    var cluster = new PlannedCluster(100, dataNodes(3, 3));
    cluster.add(member(4, 1, Role.DATA));
    for (int shard = 0; shard < 3; shard++) {
      cluster.seat(ShardSet.of(shard), node(1), node(4));
    }
    cluster.lose(node(4));

    cluster.settle();

    assertThat(cluster.load(node(1))).isEqualTo(100);
  }

  @Test
  void aMoveThatOnlyBalancesGivesWayToARepair() {
    var cluster = new PlannedCluster(100, dataNodes(3, 3));
    cluster.add(member(4, 1, Role.DATA));
    cluster.plan().commands().forEach(cluster::apply);

    cluster.lose(node(2));

    assertThat(cluster.plan().commands())
        .contains(new Command.OnShards(new ShardCommand.CancelMove(ShardSet.range(0, 32))));
  }

  @Test
  void aMoveToANodeThatHasGoneIsCancelled() {
    var cluster = new PlannedCluster(100, dataNodes(6, 3));
    cluster.add(member(7, 1, Role.DATA));
    cluster.plan().commands().forEach(cluster::apply);

    cluster.setSilent(node(7), SETTINGS.repairAfterNanos() / 2);

    assertThat(cluster.plan().commands())
        .singleElement()
        .extracting(command -> ((Command.OnShards) command).command())
        .isInstanceOf(ShardCommand.CancelMove.class);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyHistoryOfLossesAndArrivalsEndsSpreadAndNearEven(long seed) {
    var random = new SplittableRandom(seed);
    int racks = random.nextInt(1, 7);
    var live = new ArrayList<>(dataNodes(random.nextInt(4, 16), racks));
    var cluster = new PlannedCluster(200, live);
    for (int step = 0; step < 6; step++) {
      if (live.size() > 3 && random.nextBoolean()) {
        cluster.lose(live.remove(random.nextInt(live.size())).id());
      } else {
        live.add(member(100 + step, random.nextInt(racks) + 1, Role.DATA));
        cluster.add(live.getLast());
      }
      cluster.settle();
    }

    assertThat(cluster.fewestRacks())
        .isEqualTo(Math.min(3, live.stream().map(Member::rack).distinct().count()));
    Layout.shares(200, live)
        .forEach(
            (node, share) ->
                assertThat(cluster.load(node)).isBetween(share * 3 / 4 - 1, share * 5 / 4 + 1));
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }
}
