package quillstone.simulation.fault;

import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Machine;
import quillstone.testkit.world.World;

/** Makes each fault happen, and end. */
final class Injector {

  private final SimCluster cluster;
  private final World world;
  private final Fabric fabric;
  private final Dice dice;
  private final Weather weather;
  private final DiskLosses losses;
  private final Map<NodeId, List<Drive.Snapshot>> backups = new LinkedHashMap<>();

  Injector(SimCluster cluster, Dice dice, Weather weather) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.fabric = world.fabric();
    this.dice = dice;
    this.weather = weather;
    this.losses = new DiskLosses(cluster);
  }

  /** Starts the fault, and returns the action that ends it. */
  Runnable inject(Fault fault, NodeId node, long nanos) {
    Machine machine = world.machine(node);
    Drive drive = machine.drive();
    return switch (fault) {
      case PAUSE -> during(machine::pause, machine::resume);
      case STARVE_ONE_THREAD -> once(() -> starveOneThread(machine, nanos));
      case CLOCK_JUMP -> once(() -> machine.jumpClock(nanos * dice.oneOf(1, 10, 100_000)));
      case KILL -> during(machine::kill, () -> cluster.start(node));
      case POWER_LOSS -> restart(machine, () -> {});
      case EMPTY_DISK -> restart(machine, () -> lose(node, drive::wipe));
      case OLD_DISK -> restart(machine, () -> rollBack(machine));
      case FLIPPED_BIT -> restart(machine, () -> flipBit(machine));
      case CORRUPT_SHARD ->
          once(() -> lose(node, () -> drive.corruptShard(dice.below(cluster.shape().shards()))));
      case STALLED_DISK -> during(() -> drive.setStalled(true), () -> drive.setStalled(false));
      case FULL_DISK ->
          during(() -> drive.fillUp(dice.oneOf(0, 40, 400, 1 << 30)), drive::makeRoom);
      case FAILED_SYNC ->
          during(() -> drive.failSyncs(1 + dice.below(3)), () -> drive.failSyncs(0));
      case ISOLATION -> cluster.isolate(node);
      case ONE_WAY_CUT -> cutOneWay(node)::lift;
      case LAG -> fabric.starve(node, Traffic.CHANGES)::lift;
      case BLACKOUT -> blackout();
      case PARTITION -> partition()::lift;
      case CONTROLLER_OUTAGE -> cluster.register().suspend();
      case ELECTION -> once(cluster.register()::elect);
      case MOVE -> once(() -> move(node));
      case CANCEL_MOVE -> once(() -> order(new ShardCommand.CancelMove(someShards())));
    };
  }

  void backUp(NodeId node) {
    backups
        .computeIfAbsent(node, _ -> new ArrayList<>())
        .add(world.machine(node).drive().snapshot());
  }

  private static Runnable once(Runnable act) {
    return during(act, () -> {});
  }

  private static Runnable during(Runnable begin, Runnable end) {
    begin.run();
    return end;
  }

  private Runnable restart(Machine machine, Runnable whileDown) {
    machine.crash();
    whileDown.run();
    return () -> cluster.start(machine.id());
  }

  private void starveOneThread(Machine machine, long nanos) {
    if (machine.isUp()) {
      dice.among(machine.boot().loops()).starve(nanos);
    }
  }

  /** A loss that the node cannot fail to notice. */
  private void lose(NodeId node, Runnable loss) {
    if (weather == Weather.DISASTER || losses.tryDamage(node)) {
      loss.run();
    }
  }

  /** A loss that the node may take for an ordinary crash. Two at once are past the promises. */
  private boolean mayLoseUnnoticed(NodeId node) {
    return weather != Weather.DISASTER && losses.tryDamage(node);
  }

  private void rollBack(Machine machine) {
    List<Drive.Snapshot> snapshots = backups.get(machine.id());
    if (snapshots != null && mayLoseUnnoticed(machine.id())) {
      machine.drive().restore(dice.oneOf(snapshots.getLast(), dice.among(snapshots)));
    }
  }

  private void flipBit(Machine machine) {
    List<Disk.FileInfo> files =
        machine.drive().files().stream().filter(file -> file.bytes() > 0).toList();
    if (!files.isEmpty() && mayLoseUnnoticed(machine.id())) {
      Disk.FileInfo file = dice.among(files);
      machine.drive().flipBit(file.name(), dice.random().nextLong(file.bytes() * Byte.SIZE));
    }
  }

  private Fabric.Rule cutOneWay(NodeId node) {
    NodeId other = dice.among(cluster.shape().members()).id();
    return dice.oneIn(2) ? fabric.cut(node, other) : fabric.cut(other, node);
  }

  private Runnable blackout() {
    List<NodeId> nodes = cluster.running().stream().map(node -> node.id()).toList();
    nodes.forEach(node -> world.machine(node).crash());
    return () ->
        nodes.forEach(node -> world.after(dice.below(20_000_000), () -> cluster.start(node)));
  }

  /** Splits the nodes in two. Now and then a node reaches both sides. */
  private Fabric.Rule partition() {
    var sides = new LinkedHashMap<NodeId, Integer>();
    cluster
        .shape()
        .members()
        .forEach(member -> sides.put(member.id(), dice.oneOf(-1, -1, 0, 1, 1)));
    world.trace(() -> "the network splits " + sides);
    return fabric.drop(
        sent -> sides.getOrDefault(sent.from(), 0) * sides.getOrDefault(sent.to(), 0) < 0);
  }

  private void move(NodeId from) {
    ShardSet shards = someShards();
    for (Group group : cluster.groups()) {
      var outsiders = new ArrayList<>(cluster.shape().withRole(Role.DATA));
      outsiders.removeAll(group.members());
      if (group.shards().intersects(shards) && !outsiders.isEmpty()) {
        NodeId leaver = group.seatOf(from) == null ? dice.among(group.members()) : from;
        order(new ShardCommand.BeginMove(shards, leaver, dice.among(outsiders)));
        return;
      }
    }
  }

  private ShardSet someShards() {
    int shards = cluster.shape().shards();
    return dice.oneOf(ShardSet.range(0, shards), ShardSet.of(dice.below(shards)));
  }

  private void order(ShardCommand command) {
    List<Client> operators = Client.all(cluster);
    if (!operators.isEmpty()) {
      var _ = dice.among(operators).node().control().submit(command, SECONDS / 2);
    }
  }
}
