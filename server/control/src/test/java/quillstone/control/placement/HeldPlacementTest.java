package quillstone.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.node;
import static quillstone.control.placement.PlannedCluster.REPLICA_BYTES;
import static quillstone.control.placement.PlannedCluster.SETTINGS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.state.Command;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;

/** What holds, absent racks and full disks keep the planner from. */
class HeldPlacementTest {
  private static final List<Member> NODES = dataNodes(9, 3);
  private static final String RACK = NODES.getFirst().rack();
  private static final List<NodeId> OF_RACK =
      NODES.stream().filter(node -> node.rack().equals(RACK)).map(Member::id).toList();

  private final PlannedCluster cluster = new PlannedCluster(36, NODES);

  @Test
  void anAbsentRackIsWaitedForUntilItIsDrained() {
    OF_RACK.forEach(node -> cluster.setSilent(node, Duration.ofDays(9).toNanos()));
    assertThat(cluster.plan().commands()).isEmpty();
    assertThat(cluster.plan().awaited()).isEqualTo(OF_RACK);

    cluster.apply(new Command.DrainAll(OF_RACK, true));
    assertThat(cluster.plan().commands()).isNotEmpty();
  }

  @Test
  void orUntilTheTimeThatIsSet() {
    cluster.apply(
        new Command.Configure(Map.of("placement.repair_racks_after_seconds", "700"), List.of()));
    OF_RACK.forEach(cluster::lose);
    assertThat(cluster.settle()).isZero();

    OF_RACK.forEach(node -> cluster.setSilent(node, Duration.ofSeconds(700).toNanos()));
    cluster.settle();
    assertThat(OF_RACK).allMatch(node -> cluster.load(node) == 0);
  }

  @Test
  void aRackIsNotWaitedForWhileThreeOthersAreLeft() {
    List<Member> nodes = dataNodes(8, 4);
    var wide = new PlannedCluster(24, nodes);
    List.of(node(1), node(5)).forEach(wide::lose);
    wide.settle();
    assertThat(wide.load(node(1))).isZero();
    assertThat(wide.fewestRacks()).isEqualTo(3);
  }

  @Test
  void aDrainOfTooManyNodesDrainsNone() {
    Ledger before = cluster.ledger();
    var seven = NODES.stream().limit(7).map(Member::id).toList();
    assertThat(cluster.apply(new Command.DrainAll(seven, true))).asString().contains("add a node");
    assertThat(cluster.ledger()).isEqualTo(before);
  }

  @Test
  void theRepairOfALastCopyIsGivenUpOnceAnotherIsBack() {
    Group group = cluster.ledger().groups().list().getFirst();
    cluster.hold(Hold.Kind.MOVES, "");
    cluster.lose(group.members().get(0));
    cluster.setSilent(group.members().get(1), SETTINGS.silenceNanos());
    cluster.plan().commands().forEach(cluster::apply);
    assertThat(cluster.ledger().groups().list()).anyMatch(Group::moving);

    cluster.setHeard(group.members().get(1));
    cluster.plan().commands().forEach(cluster::apply);
    assertThat(cluster.ledger().groups().list()).noneMatch(Group::moving);
  }

  @Test
  void replicasWaitForRoomAndThePlanSaysHowMuch() {
    NODES.forEach(node -> cluster.setCapacity(node.id(), cluster.load(node.id()) + 1));
    cluster.lose(node(1));
    assertThat(cluster.plan().bytesLeft()).isEqualTo(12 * REPLICA_BYTES);
    cluster.settle();

    // Each of the six nodes outside its copyset has room for one.
    assertThat(cluster.load(node(1))).isEqualTo(6);
    assertThat(cluster.plan().lackingBytes()).containsEntry(node(1), 6 * REPLICA_BYTES);
  }

  /** The model knows only which nodes are away or held, and how much each disk takes. */
  @Test
  void everyShardKeepsTwoCopiesAndNothingElseMovesFromAHoldOrFillsADisk() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var tried = new PlannedCluster(36, NODES, 1 + random.nextInt(2));
      var away = new HashSet<NodeId>();
      var held = new HashSet<NodeId>();
      var capacity = new HashMap<NodeId, Integer>();
      for (Member node : NODES) {
        capacity.put(node.id(), tried.load(node.id()) + random.nextInt(12));
        tried.setCapacity(node.id(), capacity.get(node.id()));
        if (random.nextInt(4) == 0 && away.size() < 4) {
          away.add(node.id());
          tried.lose(node.id());
        }
        if (random.nextInt(3) == 0) {
          held.add(node.id());
          tried.hold(Hold.Kind.NODE, node.id().name());
        }
      }
      List<Group> before = tried.ledger().groups().list();
      tried.settle();

      boolean anyLastCopy = false;
      for (Group old : before) {
        long copies = old.members().stream().filter(node -> !away.contains(node)).count();
        anyLastCopy |= copies == 1;
        for (Group now : tried.ledger().groups().list()) {
          if (copies > 0 && now.shards().intersects(old.shards())) {
            assertThat(now.members())
                .as("seed %d", seed)
                .filteredOn(node -> !away.contains(node))
                .hasSizeGreaterThan(1);
            assertThat(old.members())
                .as("seed %d", seed)
                .filteredOn(held::contains)
                .allMatch(node -> copies == 1 || now.seatOf(node) != null);
          }
        }
      }
      if (!anyLastCopy) {
        assertThat(capacity.keySet())
            .as("seed %d", seed)
            .allMatch(node -> tried.load(node) <= capacity.get(node));
      }
    }
  }
}
