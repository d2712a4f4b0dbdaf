package quillstone.simulation.fault;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Machine;
import quillstone.testkit.world.World;

/** Makes each fault happen, and end. */
final class Injector {
  private static final Delay POWER_UP = Delay.between(0, 20 * MILLIS);

  private final SimCluster cluster;
  private final World world;
  private final Fabric fabric;
  private final Dice dice;
  private final Disks disks;
  private final Echoes echoes;

  Injector(SimCluster cluster, Dice dice, Disks disks, Echoes echoes) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.fabric = world.fabric();
    this.dice = dice;
    this.disks = disks;
    this.echoes = echoes;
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
      case POWER_LOSS -> restart(node, _ -> {});
      case EMPTY_DISK -> restart(node, disks::wipe);
      case OLD_DISK -> restart(node, disks::rollBack);
      case FLIPPED_BIT -> restart(node, disks::flipBit);
      case CORRUPT_SHARD -> once(() -> disks.corruptShard(node));
      case STALLED_DISK -> during(() -> drive.setStalled(true), () -> drive.setStalled(false));
      case FULL_DISK ->
          during(() -> drive.fillUp(dice.oneOf(0, 40, 400, 1 << 30)), drive::makeRoom);
      case FAILED_SYNC ->
          during(() -> drive.failSyncs(1 + dice.below(3)), () -> drive.failSyncs(0));
      case ISOLATION -> cluster.isolate(node);
      case ONE_WAY_CUT -> cutOneWay(node);
      case LAG -> fabric.starve(node, Traffic.CHANGES)::lift;
      case OUT_OF_TOUCH ->
          fabric.drop(sent -> sent.to().equals(node) && sent.message() instanceof Reply)::lift;
      case BLACKOUT -> blackout();
      case PARTITION -> partition();
      case ESTRANGEMENT -> estrange(node)::lift;
      case HOARDING -> fabric.drop(this::wouldCatchUp)::lift;
      case ECHOES -> echoes.begin();
      case CONTROLLER_OUTAGE -> cluster.register().suspend();
      case ELECTION -> once(cluster.register()::elect);
      case DRAIN -> during(() -> drain(node, true), () -> drain(node, false));
      case MOVE -> once(() -> move(node));
      case CANCEL_MOVE -> once(() -> order(new ShardCommand.CancelMove(someShards())));
    };
  }

  /** An order to drain may arrive late, and leave no node on which to rebuild another. */
  void keepUndraining() {
    Ledger ledger = cluster.register().ledger();
    if (ledger != null) {
      ledger.roster().values().stream()
          .filter(Ledger.Enrolment::draining)
          .forEach(enrolled -> drain(enrolled.member().id(), false));
    }
    world.after(SECONDS, this::keepUndraining);
  }

  private static Runnable once(Runnable act) {
    return during(act, () -> {});
  }

  private static Runnable during(Runnable begin, Runnable end) {
    begin.run();
    return end;
  }

  private Runnable restart(NodeId node, Consumer<NodeId> whileDown) {
    world.machine(node).crash();
    whileDown.accept(node);
    return () -> cluster.start(node);
  }

  private void starveOneThread(Machine machine, long nanos) {
    if (machine.isUp()) {
      dice.among(machine.boot().loops()).starve(nanos);
    }
  }

  private Runnable cutOneWay(NodeId node) {
    NodeId other = dice.among(cluster.shape().members()).id();
    return dice.oneIn(2) ? cut(node, other) : cut(other, node);
  }

  private Runnable cut(NodeId sender, NodeId receiver) {
    return cluster.sever((from, to) -> from.equals(sender) && to.equals(receiver));
  }

  private Runnable blackout() {
    List<NodeId> nodes = cluster.running().stream().map(SimNode::id).toList();
    nodes.forEach(node -> world.machine(node).crash());
    return () ->
        nodes.forEach(node -> world.after(dice.nanos(POWER_UP), () -> cluster.start(node)));
  }

  /** Splits the nodes in two. Now and then a node, on side 0, reaches both. */
  private Runnable partition() {
    var sides = new LinkedHashMap<NodeId, Integer>();
    cluster.shape().members().forEach(each -> sides.put(each.id(), dice.oneOf(-1, -1, 0, 1, 1)));
    world.trace(() -> "the network splits " + sides);
    return cluster.sever((from, to) -> sides.getOrDefault(from, 0) * sides.getOrDefault(to, 0) < 0);
  }

  private Fabric.Rule estrange(NodeId node) {
    List<NodeId> others =
        cluster.shape().withRole(Role.DATA).stream().filter(_ -> !dice.oneIn(3)).toList();
    world.trace(() -> node + " is estranged from " + others);
    return fabric.drop(
        sent ->
            MessageKind.payload(sent) instanceof Request.FromPeer
                && ((sent.from().equals(node) && others.contains(sent.to()))
                    || (sent.to().equals(node) && others.contains(sent.from()))));
  }

  private boolean wouldCatchUp(Fabric.Envelope sent) {
    return sent.message() instanceof Protocols.Call call
        && call.request() instanceof Request.FromPeer
        && !isUpToDate(sent.from(), call.scope().shards())
        && isUpToDate(sent.to(), call.scope().shards())
        && cluster.groups().stream().noneMatch(group -> group.isIncoming(sent.from()));
  }

  private boolean isUpToDate(NodeId id, ShardSet shards) {
    SimNode node = cluster.node(id);
    return node != null
        && node.boot().store().shards().containsAll(shards)
        && cluster.oracle().floors().areHeld(shards, node.boot().store()::peek);
  }

  private void move(NodeId from) {
    ShardSet shards = someShards();
    for (Group group : cluster.groups()) {
      if (group.shards().intersects(shards)) {
        var outsiders = new ArrayList<>(cluster.shape().withRole(Role.DATA));
        outsiders.removeAll(group.members());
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

  private void drain(NodeId node, boolean draining) {
    operate(control -> new Operator(control).drain(node, draining));
  }

  private void order(ShardCommand command) {
    operate(control -> control.submit(command, SECONDS / 2));
  }

  private void operate(Function<ControlClient, CompletableFuture<?>> request) {
    List<Client> operators = Client.all(cluster);
    if (!operators.isEmpty()) {
      var _ = request.apply(dice.among(operators).node().control());
    }
  }
}
