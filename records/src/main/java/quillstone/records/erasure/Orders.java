package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.records.erasure.Messages.Order;
import quillstone.records.erasure.Messages.Report;

/**
 * Repeats one set of orders at a time until all their nodes have reported. Owned by the loop, on
 * which its futures complete.
 */
final class Orders {
  private static final Logger LOG = LoggerFactory.getLogger(Orders.class);
  private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(1);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(8);

  private final Loop loop;
  private final Network.Port<Order> port;
  private final Supplier<CompletableFuture<ClusterStatus>> status;
  private final Map<NodeId, Order> open = new TreeMap<>();
  private CompletableFuture<ShardSet> result = new CompletableFuture<>();
  private ShardSet doubtful = ShardSet.EMPTY;
  private Loop.Timer timer = () -> {};

  Orders(Loop loop, Network network, Supplier<CompletableFuture<ClusterStatus>> status) {
    this.loop = loop;
    this.port = network.port(Messages.ORDER);
    this.status = status;
    network.listen(Messages.REPORT, loop, this::receive);
  }

  void add(NodeId node, List<Key> takenDown, ShardSet foreign) {
    if (!takenDown.isEmpty() || !foreign.isEmpty()) {
      open.put(node, new Order(loop.random().nextLong(), takenDown, foreign));
    }
  }

  /** Sends the orders that were added, and gives the shards that any node cannot vouch for. */
  CompletableFuture<ShardSet> give() {
    doubtful = ShardSet.EMPTY;
    result = new CompletableFuture<>();
    CompletableFuture<ShardSet> given = result;
    send(FIRST_PAUSE_NANOS);
    finishIfDone();
    return given;
  }

  private void send(long pauseNanos) {
    open.forEach(port::send);
    timer =
        loop.schedule(
            pauseNanos,
            () -> {
              LOG.debug("receipts are waiting for {} to erase", open.keySet());
              Map<NodeId, Order> overdue = new TreeMap<>(open);
              loop.when(status.get(), now -> excuseTheWrittenOff(overdue, now), _ -> {});
              send(Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS));
            });
  }

  /** By draining a node and stopping it, the operator has taken charge of its disk. */
  private void excuseTheWrittenOff(Map<NodeId, Order> overdue, ClusterStatus now) {
    if (now.leader() == null) {
      return;
    }
    now.nodes().stream()
        .filter(node -> node.alive() || !node.draining())
        .forEach(node -> overdue.remove(node.member().id()));
    overdue.forEach(
        (node, order) ->
            receive(node, new Report(order.id(), ShardSet.of(order.takenDown(), Key::shard))));
  }

  private void receive(NodeId from, Report report) {
    Order order = open.get(from);
    if (order != null && order.id() == report.id()) {
      open.remove(from);
      doubtful = doubtful.union(report.doubtful());
      finishIfDone();
    }
  }

  private void finishIfDone() {
    if (open.isEmpty()) {
      timer.cancel();
      result.complete(doubtful);
    }
  }
}
