package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import quillstone.model.cluster.NodeId;
import quillstone.scatter.load.Clients.Call;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.ShardReply;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.world.Fabric;

/**
 * What the clients of one coordinator saw while some nodes were slow, and answered probes.
 *
 * @param calls those from the start of the fault
 * @param repeated the shard searches that were asked for again, as a share of what hedges may add
 */
record Slowdown(List<Call> calls, long startNanos, double repeated) {
  /** Far more than the queries that a budget of hedges saves up. */
  private static final int QUERIES = 400;

  private static final int SAVED_QUERIES = 40;

  static Slowdown run(Shape shape, double rate, boolean surveyed, Consumer<ModelCluster> fault) {
    var cluster = new ModelCluster(shape, 1);
    var clients = new Clients(cluster, rate);
    clients.setSurveyed(surveyed);
    cluster.world.runFor(Math.max(SECONDS, (long) (30 / rate * SECONDS)));
    long startNanos = cluster.world.nanos();
    long firstBefore = asked(cluster, "first");
    long repeatedBefore = asked(cluster, "hedge");
    fault.accept(cluster);
    cluster.world.runFor(Math.max(3 * SECONDS, (long) (QUERIES / rate * SECONDS)));
    long endNanos = cluster.world.nanos();
    cluster.world.runFor(Clients.DEADLINE_NANOS);
    // Behind relays each shard is asked for twice, and each asker has a budget.
    int askers = shape.relayed() ? 5 : 1;
    double allowed =
        0.1 * (double) (asked(cluster, "first") - firstBefore)
            + askers * SAVED_QUERIES * Shape.SHARDS;
    return new Slowdown(
        clients.dueBetween(startNanos, endNanos).toList(),
        startNanos,
        (double) (asked(cluster, "hedge") - repeatedBefore) / allowed);
  }

  /** The queries that were refused, partial or late. */
  long misses() {
    return calls.stream().filter(call -> !call.good()).count();
  }

  List<Call> after(long nanos) {
    return calls.stream().filter(call -> call.dueNanos >= startNanos + nanos).toList();
  }

  static Consumer<ModelCluster> ofNode(double share, long millis) {
    return of(cluster -> cluster.firstRack().subList(0, 1), share, millis);
  }

  static Consumer<ModelCluster> ofRack(double share, long millis) {
    return of(ModelCluster::firstRack, share, millis);
  }

  static Consumer<ModelCluster> ofCopyset(double share, long millis) {
    return of(cluster -> cluster.map.copysets().getFirst().nodes(), share, millis);
  }

  /** Makes this share of the shard searches late on the chosen data nodes. */
  static Consumer<ModelCluster> of(
      Function<ModelCluster, List<NodeId>> nodes, double share, long millis) {
    return cluster -> {
      for (NodeId id : nodes.apply(cluster)) {
        ModelNode node = cluster.dataNodes.get(id);
        if (node != null) {
          node.setSlowShare(share);
          node.setSlowNanos(millis * MILLIS);
        }
      }
    };
  }

  /** Delays the messages between the coordinator and one relay, by so much each way. */
  static Consumer<ModelCluster> ofRelay(long millis) {
    return ofLinks(Level.COORDINATOR, Level.RELAY, millis);
  }

  /** Delays the messages between two levels that one relay sends or gets, by so much each way. */
  static Consumer<ModelCluster> ofLinks(Level upper, Level lower, long millis) {
    return cluster -> {
      NodeId relay = cluster.firstRack().getFirst();
      Predicate<Fabric.Envelope> slow =
          envelope ->
              switch (envelope.message()) {
                case ShardRequest request ->
                    request.from() == upper
                        && envelope.protocol().id() == lower.requests().id()
                        && relay.equals(upper == Level.RELAY ? envelope.from() : envelope.to());
                case ShardReply reply ->
                    reply.from() == lower
                        && envelope.protocol().id() == upper.replies().id()
                        && relay.equals(upper == Level.RELAY ? envelope.to() : envelope.from());
                default -> false;
              };
      Fabric fabric = cluster.world.fabric();
      var _ = fabric.drop(slow);
      fabric.watch(
          envelope -> {
            if (slow.test(envelope)) {
              cluster.world.after(millis * MILLIS, () -> fabric.carry(envelope));
            }
          });
    };
  }

  private static long asked(ModelCluster cluster, String reason) {
    return cluster.count("shards.asked", "reason", reason);
  }
}
