package quillstone.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.control.ControlSettings;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/** A ledger, its planner, and live nodes that take each step of a move in one round. */
final class PlannedCluster {
  static final long REPLICA_BYTES = 1 << 20;
  static final ControlSettings SETTINGS = ControlSettings.DEFAULT;

  private final Map<NodeId, Long> silentNanos = new HashMap<>();
  private final Map<NodeId, Long> boots = new HashMap<>();
  private final Map<NodeId, Long> cutOffNanos = new HashMap<>();
  private final Map<NodeId, Long> failingNanos = new HashMap<>();
  private final Map<NodeId, Integer> capacities = new HashMap<>();
  private final int copysets;
  private Ledger ledger;
  private int replicasMoved;

  PlannedCluster(int shards, List<Member> nodes) {
    this(shards, nodes, 1);
  }

  PlannedCluster(int shards, List<Member> nodes, int copysetsPerNode) {
    copysets = copysetsPerNode;
    var collection = new CollectionSpec("archive", shards, Mapping.DEFAULT);
    ledger =
        Ledger.of(
            new Command.Found(
                1, collection, false, nodes, Layout.place(shards, nodes, copysetsPerNode)));
    nodes.forEach(node -> boot(node.id()));
    ledger.groups().list().forEach(this::recover);
  }

  Ledger ledger() {
    return ledger;
  }

  void add(Member member) {
    apply(new Command.Register(member));
    boot(member.id());
  }

  void setSilent(NodeId node, long nanos) {
    silentNanos.put(node, nanos);
  }

  /** The node reaches the controllers, and no peer. */
  void setCutOff(NodeId node, long nanos) {
    cutOffNanos.put(node, nanos);
  }

  void setFailing(NodeId node, long nanos) {
    failingNanos.put(node, nanos);
  }

  void setHeard(NodeId node) {
    silentNanos.remove(node);
  }

  /** Its disk then takes so many replicas in all. */
  void setCapacity(NodeId node, int replicas) {
    capacities.put(node, replicas);
  }

  void hold(Hold.Kind kind, String name) {
    var holds = new ArrayList<>(ledger.holds());
    holds.add(new Hold(kind, name, Long.MAX_VALUE, 0));
    apply(new Command.ChangeHolds(ledger.holds(), holds));
  }

  private Vitals vitalsOf(NodeId node) {
    return capacities.isEmpty()
        ? Vitals.UNKNOWN
        : new Vitals(
            1,
            true,
            0,
            (capacities.getOrDefault(node, 1 << 20) - load(node)) * REPLICA_BYTES,
            load(node) * REPLICA_BYTES);
  }

  void lose(NodeId node) {
    setSilent(node, SETTINGS.repairAfterNanos());
  }

  ShardOutcome apply(Command command) {
    Ledger.Applied applied = ledger.apply(command);
    ledger = applied.ledger();
    return applied.outcome();
  }

  /** Takes a move as far as the newcomer's taking its seat. */
  void seat(ShardSet shards, NodeId from, NodeId to) {
    apply(new Command.OnShards(new ShardCommand.BeginMove(shards, from, to)));
    ledger.groups().list().stream().filter(group -> group.isIncoming(to)).forEach(this::takeStep);
  }

  Planner.Plan plan() {
    return Planner.plan(
        ledger,
        new NodeReports(
            node -> silentNanos.getOrDefault(node, 0L),
            (node, _) -> cutOffNanos.getOrDefault(node, 0L),
            node -> failingNanos.getOrDefault(node, 0L),
            node -> vitalsOf(node).roomBytes() < 0,
            this::vitalsOf),
        SETTINGS,
        copysets);
  }

  /** Runs rounds until nothing moves, and returns how many that took. */
  int settle() {
    for (int round = 0; round < 2000; round++) {
      List<Command> commands = plan().commands();
      if (commands.isEmpty() && ledger.groups().list().stream().noneMatch(Group::moving)) {
        return round;
      }
      List<Group> before = ledger.groups().list();
      commands.forEach(this::apply);
      checkRate();
      before.stream().filter(Group::moving).forEach(this::takeStep);
    }
    throw new AssertionError("the moves never end");
  }

  int load(NodeId node) {
    return ledger.groups().list().stream()
        .filter(group -> group.seatOf(node) != null)
        .mapToInt(group -> group.shards().size())
        .sum();
  }

  int copysets() {
    return ledger.groups().copysets().size();
  }

  long copysetsOf(NodeId node) {
    return ledger.groups().copysets().stream().filter(set -> set.nodes().contains(node)).count();
  }

  int replicasMoved() {
    return replicasMoved;
  }

  /** The fewest racks that any shard spans. */
  long fewestRacks() {
    return ledger.groups().list().stream()
        .mapToLong(
            group ->
                group.members().stream()
                    .map(node -> ledger.roster().get(node).member().rack())
                    .distinct()
                    .count())
        .min()
        .orElseThrow();
  }

  private void checkRate() {
    var incoming = new HashMap<NodeId, Integer>();
    ledger.groups().list().stream()
        .filter(group -> group.move() != null)
        .forEach(group -> incoming.merge(group.move().to(), group.shards().size(), Integer::sum));
    assertThat(incoming.values()).allMatch(shards -> shards <= SETTINGS.shardsPerMove());
  }

  private void takeStep(Group group) {
    if (group.move() == null) {
      recover(group);
      return;
    }
    NodeId to = group.move().to();
    var take = new ShardCommand.TakeSeat(to, boots.get(to), group.view(), group.shards());
    if (apply(new Command.OnShards(take)) instanceof ShardOutcome.Changed(ShardSet shards)) {
      replicasMoved += shards.size();
    }
  }

  private void recover(Group group) {
    for (Seat seat : group.seats()) {
      if (silentNanos.containsKey(seat.node())) {
        continue;
      }
      apply(
          new Command.OnShards(
              new ShardCommand.Recovered(
                  seat.node(), group.view(), group.shards(), LogPosition.START)));
    }
  }

  private void boot(NodeId node) {
    var boot = new ShardCommand.Boot(node, Long.MAX_VALUE, LogPosition.START, ShardSet.EMPTY);
    boots.put(node, ((ShardOutcome.Booted) apply(new Command.OnShards(boot))).boot());
  }
}
