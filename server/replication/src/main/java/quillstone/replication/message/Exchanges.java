package quillstone.replication.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.replication.Placement;
import quillstone.replication.message.Protocols.Call;
import quillstone.replication.message.Protocols.Return;
import quillstone.replication.message.Reply.Declined;

/** Requests that await their replies, and are sent again until they get them. */
public final class Exchanges {
  private static final long LIGHT_PATIENCE_NANOS = MILLISECONDS.toNanos(100);
  private static final long HEAVY_PATIENCE_NANOS = MILLISECONDS.toNanos(400);
  private static final long DECLINED_PATIENCE_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** A node that has sent nothing for this long is taken to be out of reach, and not just slow. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(500);

  /** Hears of one exchange. */
  public interface Listener {
    /** Gives each node's reply once. A {@link Declined} is no reply: the node is asked again. */
    void onReply(NodeId from, Reply reply);

    default void onDeclined(NodeId from, Reply.Obstacle obstacle) {}

    /** The node has the request, and is not asked again for as long as it keeps saying so. */
    default void onQueued(NodeId from) {}

    /** The node has been silent for so long that it is time to ask it again. */
    default void onOverdue(NodeId node) {}

    /** The scope's view has ended, and the exchange with it. */
    default void onViewEnded() {}
  }

  private final Loop loop;
  private final Ports<Call> ports;
  private final Placement placement;
  private final Map<Long, Exchange> open = new LinkedHashMap<>();

  /** When each node's last reply came, even one that was too late for its exchange. */
  private final Map<NodeId, Long> heardNanos = new HashMap<>();

  private long nextId;
  private long checkedRevision;

  public Exchanges(
      Loop loop, Network network, Placement placement, List<Protocol<Return>> replies) {
    this.loop = loop;
    this.ports = new Ports<>(network, Protocols.TO_REPLICA);
    this.placement = placement;
    // A reply to this node's previous process must match nothing.
    this.nextId = loop.random().nextLong();
    replies.forEach(protocol -> network.listen(protocol, loop, this::receive));
  }

  /**
   * Sends a request to the nodes, until all have replied or the exchange is closed.
   *
   * @param request asked before each sending; null closes the exchange
   */
  public Exchange open(
      List<NodeId> nodes, Scope scope, Supplier<@Nullable Request> request, Listener listener) {
    return open(nodes, null, scope, request, listener);
  }

  /**
   * The same, but one of the nodes is a spare. It is asked only once another has failed, or if the
   * replies of all others have not ended the need, as when no mark can be committed.
   */
  public Exchange open(
      List<NodeId> nodes,
      @Nullable NodeId spare,
      Scope scope,
      Supplier<@Nullable Request> request,
      Listener listener) {
    var exchange = new Exchange(nextId++, nodes, scope, request, listener);
    exchange.spare = spare;
    open.put(exchange.id, exchange);
    exchange.sendToAll();
    return exchange;
  }

  /** Sends a request that gets no reply, once. */
  public void tell(List<NodeId> nodes, Scope scope, Request request) {
    open(nodes, scope, () -> request, (_, _) -> {}).close();
  }

  public int openCount() {
    return open.size();
  }

  public boolean hasHeardLately(NodeId node) {
    Long heard = heardNanos.get(node);
    return heard != null && loop.nanos() - heard < SILENCE_NANOS;
  }

  /** Ends the exchanges whose view is over. */
  public void endOldViews() {
    if (checkedRevision == placement.groups().revision()) {
      return;
    }
    checkedRevision = placement.groups().revision();
    for (Exchange exchange : List.copyOf(open.values())) {
      if (exchange.isOpen()
          && !placement.isCurrent(exchange.scope.view(), exchange.scope.shards())) {
        exchange.close();
        exchange.listener.onViewEnded();
      }
    }
  }

  private void receive(NodeId from, Return message) {
    heardNanos.put(from, loop.nanos());
    Exchange exchange = open.get(message.id());
    if (exchange == null || !exchange.awaited.contains(from)) {
      return;
    }
    if (message.reply() instanceof Declined(Reply.Obstacle obstacle, long revision)) {
      placement.catchUpWith(revision);
      exchange.askAgainSoon(from);
      exchange.listener.onDeclined(from, obstacle);
      return;
    }
    if (message.reply() instanceof Reply.Queued) {
      exchange.queuedAt.add(from);
      exchange.listener.onQueued(from);
      return;
    }
    exchange.awaited.remove(from);
    if (exchange.awaited.isEmpty()) {
      exchange.close();
    }
    exchange.listener.onReply(from, message.reply());
  }

  /** One request to one or more nodes. */
  public final class Exchange {
    private final long id;
    private final Scope scope;
    private final Supplier<@Nullable Request> request;
    private final Listener listener;
    private final List<NodeId> awaited;
    private final List<NodeId> declining = new ArrayList<>();
    private final List<NodeId> queuedAt = new ArrayList<>();
    private Loop.@Nullable Timer timer;
    private @Nullable Exchange trailer;
    private @Nullable NodeId spare;
    private boolean muted;
    private long patienceNanos;
    private long declinedPatienceNanos = DECLINED_PATIENCE_NANOS;

    private Exchange(
        long id,
        List<NodeId> nodes,
        Scope scope,
        Supplier<@Nullable Request> request,
        Listener listener) {
      this.id = id;
      this.awaited = new ArrayList<>(nodes);
      this.scope = scope;
      this.request = request;
      this.listener = listener;
    }

    public boolean isOpen() {
      return open.containsKey(id);
    }

    public void close() {
      open.remove(id);
      mute();
    }

    /** Asks no more, but still hears a reply. */
    public void mute() {
      muted = true;
      if (timer != null) {
        timer.cancel();
      }
      if (trailer != null) {
        trailer.close();
      }
    }

    private void sendToAll() {
      Request sent = send(silent());
      queuedAt.clear();
      if (sent != null) {
        long first = Protocols.isHeavy(sent) ? HEAVY_PATIENCE_NANOS : LIGHT_PATIENCE_NANOS;
        patienceNanos = Math.clamp(2 * patienceNanos, first, LONGEST_PATIENCE_NANOS);
        timer = loop.schedule(patienceNanos, () -> repeat(sent));
      }
    }

    private List<NodeId> silent() {
      return awaited.stream()
          .filter(node -> !queuedAt.contains(node) && !node.equals(spare))
          .toList();
    }

    /**
     * A large reply may still be crossing a slow link, which copies of it would fill for good. So
     * it is asked for again only once a small one has overtaken it.
     */
    private void repeat(Request sent) {
      List<NodeId> overdue = silent();
      overdue.forEach(listener::onOverdue);
      boolean othersAreAtWork = overdue.isEmpty() && awaited.size() > 1;
      spare = othersAreAtWork ? spare : null;
      Request small = Protocols.trailerOf(sent);
      if (small == null) {
        sendToAll();
      } else {
        trailer = open(awaited, scope, () -> small, (_, _) -> sendToAll());
      }
    }

    private void askAgainSoon(NodeId node) {
      if (declining.contains(node) || declinedPatienceNanos > patienceNanos) {
        return;
      }
      declining.add(node);
      if (declining.size() == 1) {
        loop.schedule(declinedPatienceNanos, this::sendToDeclining);
      }
    }

    private void sendToDeclining() {
      declinedPatienceNanos *= 2;
      declining.retainAll(awaited);
      if (!muted) {
        var _ = send(declining);
      }
      declining.clear();
    }

    private @Nullable Request send(List<NodeId> nodes) {
      Request current = request.get();
      if (current == null) {
        close();
      } else {
        var call = new Call(id, scope, current);
        Protocol<Call> protocol = Protocols.carrying(current);
        nodes.forEach(node -> ports.send(protocol, node, call));
      }
      return current;
    }
  }
}
