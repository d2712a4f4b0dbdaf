package quillstone.transport.net;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;
import quillstone.transport.thread.SocketThreads;

/**
 * Sends messages to nodes by name, and hands arriving ones to their protocol's loop. Thread-safe.
 */
public final class TcpNetwork implements Network, AutoCloseable {
  private record Route(NodeId peer, Lane lane) {}

  private record Listener<M>(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    void read(NodeId from, WireReader frame) {
      M message = protocol.codec().read(frame);
      frame.expectEnd();
      hand(from, message);
    }

    void hand(NodeId from, M message) {
      loop.execute(() -> receiver.receive(from, message));
    }
  }

  private final NodeId self;
  private final Address advertised;
  private final SocketThreads threads;
  private final LinkSecurity security;
  private final Sockets sockets;
  private final Map<NodeId, Address> addresses = new ConcurrentHashMap<>();
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Map<Integer, Listener<?>> listeners = new ConcurrentHashMap<>();
  private final MeterRegistry metrics;
  private final Counter dropped;

  /** Other nodes are told to reach this one at {@code advertised}. */
  public TcpNetwork(
      NodeId self,
      Address advertised,
      LinkSecurity security,
      SocketThreads threads,
      MeterRegistry metrics) {
    this.self = self;
    this.advertised = advertised;
    this.threads = threads;
    this.sockets = new Sockets(threads, security, new Arrivals());
    this.security = security;
    this.metrics = metrics;
    this.dropped = metrics.counter("quillstone.network.dropped");
  }

  /** Starts to accept connections. */
  public void bind(Address address) throws IOException {
    sockets.bind(address);
  }

  /** Records where a node listens. */
  public void learn(NodeId node, Address address) {
    addresses.put(node, address);
  }

  @Override
  public NodeId self() {
    return self;
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    Lane lane = Lane.of(protocol.traffic());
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
      link(new Route(to, lane)).send(frame);
    };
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
      listener.hand(self, message);
    }
  }

  private Link link(Route route) {
    return links.computeIfAbsent(
        route,
        _ ->
            new Link(
                threads.group().next(), route.lane, loop -> dial(route, loop), dropped::increment));
  }

  private CompletableFuture<Channel> dial(Route route, EventLoop loop) {
    Address address = addresses.get(route.peer);
    if (address == null) {
      return CompletableFuture.failedFuture(new IOException("no address for " + route.peer));
    }
    return sockets.dial(address, new Hello(self, route.peer, advertised, route.lane), loop);
  }

  private final class Arrivals implements Connection.Sink {
    @Override
    public void greet(Hello hello, Channel channel) {
      if (!hello.to().equals(self)) {
        throw new MalformedException(
            hello.from() + " called for " + hello.to() + ", and this is " + self);
      }
      if (!security.vouchesFor(channel, hello.from())) {
        throw new MalformedException("the caller lacks the certificate of " + hello.from());
      }
      learn(hello.from(), hello.address());
      link(new Route(hello.from(), hello.lane())).use(channel);
    }

    @Override
    public void deliver(NodeId from, WireReader frame) {
      Listener<?> listener = listeners.get(frame.intNumber());
      if (listener == null) {
        dropped.increment(); // This node lacks the role, or is still starting it.
      } else {
        listener.read(from, frame);
      }
    }
  }
}
