package quillstone.transport.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelMatchers;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.transport.thread.SocketThreads;

/** Opens and accepts a node's connections. */
final class Sockets {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  /**
   * TCP doubles its wait at each retry, so a connection that has lived through a partition may stay
   * silent for as long again. It is dropped instead, and a new one is tried.
   */
  private static final int UNACKNOWLEDGED_LIMIT_MILLIS = 3_000;

  private final SocketThreads threads;
  private final LinkSecurity security;
  private final Handshakes handshakes;
  private final Connection.Sink sink;
  private final ChannelGroup open;

  /** Looking up a name blocks, so it is kept off the event loops, and from other look-ups. */
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver").daemon().factory());

  Sockets(
      SocketThreads threads, LinkSecurity security, Handshakes handshakes, Connection.Sink sink) {
    this.handshakes = handshakes;
    this.security = security;
    this.threads = threads;
    this.sink = sink;
    this.open = new DefaultChannelGroup(threads.group().next(), true);
  }

  void bind(Address address) throws IOException {
    ChannelFuture bound =
        threads
            .server()
            .childHandler(
                pipeline(
                    true,
                    () -> new Connection(handshakes::readHello, sink, handshakes::noteFailure)))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    open.add(bound.channel());
  }

  CompletableFuture<Channel> dial(
      Address address, NodeId peer, @Nullable Lane lane, EventLoop loop) {
    if (resolver.isShutdown()) {
      return CompletableFuture.failedFuture(new IOException("the network is closed"));
    }
    return CompletableFuture.supplyAsync(
            address::resolve, address.isNumeric() ? Runnable::run : resolver)
        .thenCompose(resolved -> connect(resolved, peer, lane, loop));
  }

  /** Closes every connection, and returns once they are closed. It goes on listening. */
  void hangUp() {
    // After `close`, the group would also close every later connection.
    open.disconnect(ChannelMatchers.isNonServerChannel()).awaitUninterruptibly();
  }

  void close() {
    resolver.shutdown();
    open.close().awaitUninterruptibly(CONNECT_TIMEOUT_MILLIS);
  }

  private CompletableFuture<Channel> connect(
      InetSocketAddress address, NodeId peer, @Nullable Lane lane, EventLoop loop) {
    if (address.isUnresolved()) {
      return CompletableFuture.failedFuture(new IOException("unknown host " + address));
    }
    var connection = new Connection(handshakes::readAnswer, sink, handshakes::noteFailure);
    ChannelFuture connecting =
        threads
            .client()
            .clone(loop)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(pipeline(false, () -> connection))
            .connect(address);
    Channel channel = connecting.channel();
    return done(connecting)
        .thenCompose(_ -> done(security.established(channel)))
        .thenAccept(_ -> handshakes.sendHello(channel, peer, lane))
        .thenCompose(_ -> connection.admitted());
  }

  private static CompletableFuture<Void> done(Future<?> step) {
    var result = new CompletableFuture<Void>();
    var _ =
        step.addListener(
            _ -> {
              if (step.isSuccess()) {
                result.complete(null);
              } else {
                result.completeExceptionally(step.cause());
              }
            });
    return result;
  }

  private ChannelInitializer<Channel> pipeline(boolean accepted, Supplier<Connection> connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_LIMIT_MILLIS);
        security.prepare(channel, accepted);
        channel.pipeline().addLast(Frames.splitter(), connection.get());
        open.add(channel);
      }
    };
  }
}
