package quillstone.transport.net;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.WireReader;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/**
 * Sends messages to nodes by name, and hands arriving ones to their protocol's loop. Thread-safe.
 */
public final class TcpNetwork implements Network, AutoCloseable {
  /** Which connection a message takes. */
  private sealed interface Route {}

  /** The way of large messages, and of those that no loop sends. A socket thread serves it. */
  private record Shared(NodeId peer, Lane lane) implements Route {}

  /** The way from a loop here to the peer's loop that takes the protocol. */
  private record Paired(NodeId peer, ThreadLoop from, int protocol, Lane lane) implements Route {}

  private record Listener<M>(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    Runnable read(NodeId from, WireReader frame) {
      M message = protocol.codec().read(frame);
      frame.expectEnd();
      return delivery(from, message);
    }

    Runnable delivery(NodeId from, M message) {
      return () -> receiver.receive(from, message);
    }
  }

  private static final long MAX_CONTROL_BYTES = Math.min(1 << 20, Lane.CONTROL.share.bytes() / 16);

  private static final int UNCOUNTED_BYTES = 64 << 10;

  private final Allowance received = Allowance.of(HeapShare.RECEIVED);
  private final NodeId self;
  private final SocketThreads threads;
  private final AddressBook addresses;
  private final Refusals refusals;
  private final PeerProcesses peers = new PeerProcesses();
  private final Handshakes handshakes;
  private final Sockets sockets;
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Map<Integer, Listener<?>> listeners = new ConcurrentHashMap<>();
  private final Map<Lane, SendBudget> budgets = new EnumMap<>(Lane.class);
  private final MeterRegistry metrics;
  private final Counter dropped;
  private volatile Supplier<List<NodeId>> voters;
  private volatile Supplier<List<NodeId>> possibleControllers = List::of;

  public TcpNetwork(
      NodeIdentity identity, LinkSecurity security, SocketThreads threads, MeterRegistry metrics) {
    this.self = identity.name();
    this.threads = threads;
    this.voters = () -> List.copyOf(identity.controllers().keySet());
    this.addresses = new AddressBook(identity, () -> possibleControllers.get());
    this.refusals = new Refusals(() -> voters.get(), metrics);
    this.handshakes =
        new Handshakes(identity, security, addresses, peers, refusals, this::accepted);
    this.sockets = new Sockets(threads, security, handshakes, this::deliver);
    this.metrics = metrics;
    this.dropped = metrics.counter("quillstone.network.dropped");
    for (Lane lane : Lane.values()) {
      var budget = new SendBudget(lane, lane.share.bytes());
      budgets.put(lane, budget);
      var tags = Tags.of("lane", lane.name().toLowerCase(Locale.ROOT));
      metrics.gauge("quillstone.network.queued.bytes", tags, budget, SendBudget::queuedBytes);
    }
  }

  /** Starts to accept connections. */
  public void bind(Address address) throws IOException {
    sockets.bind(address);
  }

  /** Records where the cluster's state says that a node listens. */
  public void learn(NodeId node, Address address) {
    if (addresses.register(node, address)) {
      peers.hangUpUnlessAt(node, address);
    }
  }

  /**
   * Talks only with this cluster from now on. A node that had none must call it before it listens
   * for anything but the control protocols, which check the cluster themselves. It may block.
   */
  public void belongTo(long cluster) {
    if (handshakes.belongTo(cluster)) {
      // Those peers were judged by their settings, which a cluster's successor may share.
      sockets.hangUp();
    }
  }

  /**
   * Goes by these in place of the settings. Any thread may ask either.
   *
   * @param present a majority of them can {@linkplain #expelled expel} this process
   * @param possible a new node that was given only those is let in
   */
  public void followControllers(Supplier<List<NodeId>> present, Supplier<List<NodeId>> possible) {
    voters = present;
    possibleControllers = possible;
  }

  /** Completes, with the reason, if most controllers refuse this process for good. */
  public CompletableFuture<String> expelled() {
    return refusals.expelled();
  }

  /** Says which names two live processes have lately called this node under. */
  public List<String> nameClashes() {
    return refusals.nameClashes();
  }

  @Override
  public NodeId self() {
    return self;
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    Lane lane = Lane.of(protocol);
    String id = Integer.toString(protocol.id());
    Counter messages = metrics.counter("quillstone.network.sent.messages", "protocol", id);
    Counter bytes = metrics.counter("quillstone.network.sent.bytes", "protocol", id);
    return (to, message) -> {
      if (to.equals(self)) {
        sendToSelf(protocol, message);
        return;
      }
      ByteBuffer frame = Frames.encode(protocol.id(), protocol.codec(), message);
      messages.increment();
      bytes.increment(frame.remaining());
      link(routeOf(to, protocol, lane, frame.remaining())).send(frame);
    };
  }

  /**
   * A loop's rare large control message, such as a catalog, goes with the bulk. It would use up the
   * budget for heartbeats until its peer had read it, and that peer's loop would have to decode it.
   * The controllers' log needs its order, and is sent by no loop.
   */
  private static Route routeOf(NodeId to, Protocol<?> protocol, Lane lane, int bytes) {
    ThreadLoop sender = lane == Lane.BULK ? null : ThreadLoop.current();
    if (sender == null) {
      return new Shared(to, lane);
    }
    return bytes > MAX_CONTROL_BYTES && protocol.traffic() == Protocol.Traffic.CONTROL
        ? new Shared(to, Lane.BULK)
        : new Paired(to, sender, protocol.id(), lane);
  }

  @Override
  public <M> void listen(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    if (listeners.putIfAbsent(protocol.id(), new Listener<>(protocol, loop, receiver)) != null) {
      throw new IllegalStateException("protocol " + protocol.id() + " already has a receiver");
    }
  }

  @Override
  public void close() {
    sockets.close();
  }

  @SuppressWarnings("unchecked") // A protocol id stands for one type of message.
  private <M> void sendToSelf(Protocol<M> protocol, M message) {
    var listener = (Listener<M>) listeners.get(protocol.id());
    if (listener != null) {
      listener.loop.execute(listener.delivery(self, message));
    }
  }

  private Link link(Route route) {
    return links.computeIfAbsent(route, this::newLink);
  }

  private Link newLink(Route route) {
    EventLoop sockets = threads.group().next();
    return switch (route) {
      case Shared(NodeId peer, Lane lane) ->
          new Link(sockets, budget(lane), () -> dial(peer, lane, sockets), dropped::increment);
      case Paired(NodeId peer, ThreadLoop from, int _, Lane lane) ->
          new Link(
              from.eventLoop(),
              budget(lane),
              () -> dialFrom(from, peer, sockets),
              dropped::increment);
    };
  }

  private SendBudget budget(Lane lane) {
    return requireNonNull(budgets.get(lane));
  }

  private CompletableFuture<Channel> dialFrom(ThreadLoop loop, NodeId peer, EventLoop sockets) {
    return dial(peer, null, sockets)
        .thenComposeAsync(channel -> pairing(peer, channel).moveTo(loop), sockets);
  }

  private CompletableFuture<Channel> dial(NodeId peer, @Nullable Lane lane, EventLoop loop) {
    Address address = addresses.of(peer);
    if (address == null) {
      return CompletableFuture.failedFuture(new IOException("no address for " + peer));
    }
    return sockets
        .dial(address, peer, lane, loop)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                addresses.failed(peer, address);
              }
            });
  }

  private void accepted(Hello hello, Channel channel) {
    if (hello.lane() == null) {
      var _ = pairing(hello.from().name(), channel);
    } else {
      link(new Shared(hello.from().name(), hello.lane())).use(channel);
    }
  }

  private LoopPairing pairing(NodeId peer, Channel channel) {
    return new LoopPairing(
        channel,
        new LoopPairing.Routes() {
          @Override
          public Map<Integer, Lane> protocolsOf(ThreadLoop loop) {
            return listeners.values().stream()
                .filter(listener -> listener.loop.equals(loop))
                .map(Listener::protocol)
                .filter(protocol -> Lane.of(protocol) != Lane.BULK)
                .collect(Collectors.toMap(Protocol::id, Lane::of));
          }

          @Override
          public void open(ThreadLoop loop, int protocol, Lane lane) {
            link(new Paired(peer, loop, protocol, lane)).use(channel);
          }
        });
  }

  private void deliver(NodeId from, WireReader frame, Channel channel) {
    int id = frame.intNumber();
    LoopPairing pairing = LoopPairing.of(channel);
    Listener<?> listener = listeners.get(id);
    if (id == LoopPairing.ANNOUNCEMENT && pairing != null) {
      pairing.readAnnouncement(frame);
    } else if (listener == null) {
      dropped.increment(); // This node lacks the role, or is still starting it.
    } else if (pairing != null && listener.loop instanceof ThreadLoop loop) {
      pairing.deliver(loop, listener.read(from, frame));
    } else if (frame.remainingBytes() > UNCOUNTED_BYTES) {
      deliverLarge(listener, from, frame);
    } else {
      listener.loop.execute(listener.read(from, frame));
    }
  }

  /**
   * Each sender bounds only its own messages. While a loop lags behind many of them, further large
   * ones are lost as if on the way, except for the controllers' and urgent ones.
   */
  private void deliverLarge(Listener<?> listener, NodeId from, WireReader frame) {
    int bytes = frame.remainingBytes();
    if (received.heldBytes() >= received.limitBytes()
        && Lane.of(listener.protocol) != Lane.CONTROL) {
      dropped.increment();
      return;
    }
    Runnable delivery = listener.read(from, frame);
    received.take(bytes);
    listener.loop.execute(
        () -> {
          received.release(bytes);
          delivery.run();
        });
  }
}
