package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Reply;
import quillstone.scatter.message.Request;

/** Takes one level's requests on a node. Owned by its loop. */
public final class Responder {
  /** What runs the orders. */
  public interface Worker {
    void work(Evidence evidence, List<Order> orders);

    /** The time that this node has lately needed to search one shard, not counting any wait. */
    default long shardNanos() {
      return 0;
    }
  }

  /** Past this many open orders, new ones are declined. It is far more than can be in time. */
  private static final int MAX_OPEN = 50_000;

  /** After about this many tasks the JVM has compiled the hot path. */
  private static final int TASKS_TO_WARM = 2_000;

  /**
   * A relay hears from dozens of leaves for each order. Passing each on would leave the merging to
   * the coordinator, so it waits this long for them all.
   */
  private static final long RELAY_HOLD_NANOS = MILLISECONDS.toNanos(40);

  private record Sender(NodeId node, Level level) {}

  private record Key(Sender sender, long errand) {}

  private final Level level;
  private final Loop loop;
  private final Worker worker;
  private final Network.Port<Reply> coordinators;
  private final Network.Port<Reply> relays;
  private final Map<Key, Order> open = new HashMap<>();
  private long finished;

  private Responder(Level level, Loop loop, Network network, Worker worker) {
    this.level = level;
    this.loop = loop;
    this.worker = worker;
    this.coordinators = network.port(Level.COORDINATOR.replies());
    this.relays = network.port(Level.RELAY.replies());
  }

  public static void start(Level level, Loop loop, Network network, Worker worker) {
    network.listen(level.requests(), loop, new Responder(level, loop, network, worker)::receive);
  }

  private void receive(NodeId from, Request request) {
    var sender = new Sender(from, request.from());
    for (long id : request.cancels()) {
      Order order = open.get(new Key(sender, id));
      if (order != null) {
        order.cancel();
      }
    }
    var unknown = new LongArrayList();
    for (long id : request.probes()) {
      if (!open.containsKey(new Key(sender, id))) {
        unknown.add(id);
      }
    }
    if (request.ping() || !unknown.isEmpty()) {
      reply(sender, List.of(), unknown.toArray());
    }
    if (!request.batches().isEmpty()) {
      accept(sender, request.batches());
    }
  }

  private void accept(Sender sender, List<Request.Batch> batches) {
    var shipment =
        new Shipment(
            loop,
            level == Level.RELAY ? RELAY_HOLD_NANOS : 0,
            pieces -> reply(sender, pieces, new long[0]),
            order -> {
              open.remove(new Key(sender, order.id()));
              finished++;
            });
    long nowNanos = loop.nanos();
    for (Request.Batch batch : batches) {
      var orders = new ArrayList<Order>(batch.errands().size());
      for (Request.Errand errand : batch.errands()) {
        var order = new Order(errand, nowNanos, shipment);
        boolean duplicate = open.putIfAbsent(new Key(sender, errand.id()), order) != null;
        if (!duplicate) {
          shipment.add(order);
          orders.add(order);
        }
      }
      if (open.size() > MAX_OPEN) {
        orders.forEach(order -> order.decline(order.shards()));
      } else if (!orders.isEmpty()) {
        worker.work(batch.evidence(), orders);
      }
    }
  }

  private void reply(Sender to, List<Reply.Piece> pieces, long[] unknown) {
    int warmthPercent = Math.clamp(100 * finished / TASKS_TO_WARM, 10, 100);
    (to.level == Level.RELAY ? relays : coordinators)
        .send(to.node, new Reply(level, warmthPercent, worker.shardNanos(), pieces, unknown));
  }
}
