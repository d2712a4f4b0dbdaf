package quillstone.scatter;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.serve.Order;
import quillstone.scatter.serve.Responder;

/**
 * The middle of the query path in a large cluster. It answers as a leaf does, for a slice of the
 * shards, and finds the answers as a coordinator does.
 */
public final class SearchRelay {
  private final Dispatcher dispatcher;

  private SearchRelay(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Any thread may call it. Every data node must run one. */
  public static void start(
      Loop loop, Network network, Supplier<ShardMap> maps, Tuning tuning, MeterRegistry meters) {
    var relay = new SearchRelay(Dispatcher.start(Level.RELAY, loop, network, maps, tuning, meters));
    Responder.start(Level.RELAY, loop, network, relay::pass);
  }

  private void pass(Evidence evidence, List<Order> orders) {
    for (Order order : orders) {
      var gather =
          new Gather(
              order.parcel(),
              order.shards(),
              evidence,
              order.cutoffNanos(),
              order.wantsShortList(),
              new Upstream(order));
      order.onCancel(() -> dispatcher.cancel(gather));
      dispatcher.departures().add(gather);
    }
  }

  private record Upstream(Order order) implements Gather.Listener {
    @Override
    public void found(Part part) {
      order.answer(part);
    }

    @Override
    public float floor() {
      return order.floor();
    }

    @Override
    public void stalled() {}

    @Override
    public void ended(ShardSet missing, String laggards) {
      order.decline(missing);
    }
  }
}
