package quillstone.transport.thread;

import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Netty's event loops, on epoll where there is one. Nothing that runs on them may block. */
public final class SocketThreads implements AutoCloseable {
  /**
   * On epoll a loop serves at most this many sockets before it turns to its tasks and timers.
   * Otherwise an answer that is ready would wait while thousands of new requests are read.
   */
  public static final int SOCKETS_PER_ROUND = 32;

  private static final int ACCEPT_BACKLOG = 4096;

  private final boolean epoll;

  /** Apart from the loops, where a listener would get one turn in each pass over all sockets. */
  private final EventLoopGroup acceptor;

  private final EventLoopGroup group;
  private final SocketBeat beat;

  public SocketThreads(String name, int threads) {
    this(name, threads, Epoll.isAvailable());
  }

  /** Without epoll they work as they do on any other system. */
  public SocketThreads(String name, int threads, boolean epoll) {
    this(name, epoll, handlers -> loops(name, threads, handlers));
  }

  /** With loops that the caller makes, and that may so have a clock of their own. */
  public SocketThreads(
      String name, boolean epoll, Function<IoHandlerFactory, EventLoopGroup> newLoops) {
    this(name, epoll, new SocketBeat(), newLoops);
  }

  private SocketThreads(
      String name,
      boolean epoll,
      SocketBeat beat,
      Function<IoHandlerFactory, EventLoopGroup> newLoops) {
    this.epoll = epoll;
    this.beat = beat;
    IoHandlerFactory handlers =
        epoll
            ? EpollIoHandler.newFactory(SOCKETS_PER_ROUND, DefaultSelectStrategyFactory.INSTANCE)
            : NioIoHandler.newFactory();
    group = newLoops.apply(handlers);
    acceptor = loops(name, 1, handlers);
  }

  /** Threads that read their sockets on a {@link #beat} while many requests overlap. */
  public static SocketThreads withBeat(String name, int threads) {
    var beat = new SocketBeat();
    return new SocketThreads(
        name, Epoll.isAvailable(), beat, handlers -> loops(name, threads, beat.keptBy(handlers)));
  }

  /** It never starts, unless the threads were made {@link #withBeat}. */
  public SocketBeat beat() {
    return beat;
  }

  private static EventLoopGroup loops(String name, int threads, IoHandlerFactory handlers) {
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), handlers);
  }

  static IoHandlerFactory handlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public EventLoopGroup group() {
    return group;
  }

  /** A server on these threads, still in need of its child handler. */
  public ServerBootstrap server() {
    return hastened(new ServerBootstrap())
        .group(acceptor, group)
        .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .option(ChannelOption.RECVBUF_ALLOCATOR, acceptingAll())
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  /** A client on these threads, still in need of its handler. */
  public Bootstrap client() {
    return hastened(new Bootstrap())
        .group(group)
        .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  private <B extends AbstractBootstrap<B, ?>> B hastened(B sockets) {
    if (epoll) {
      Retransmission.hasten(sockets);
    }
    return sockets;
  }

  /**
   * On epoll Netty would accept one connection in each round. Clients open them by the thousand
   * just as the node gets busy.
   */
  private static RecvByteBufAllocator acceptingAll() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(ACCEPT_BACKLOG);
  }

  @Override
  public void close() {
    for (EventLoopGroup each : List.of(acceptor, group)) {
      each.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
  }
}
