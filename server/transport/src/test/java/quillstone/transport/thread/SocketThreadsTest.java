package quillstone.transport.thread;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class SocketThreadsTest {
  /** More than Netty's default of 16, and fewer than the least backlog that Linux allows. */
  private static final int WAITING = 100;

  @Test
  void allConnectionsThatWaitAreAcceptedInOneRound() throws Exception {
    var firstRound = new CompletableFuture<Integer>();
    var counter =
        new ChannelInboundHandlerAdapter() {
          private int accepted;

          @Override
          public void channelRead(ChannelHandlerContext context, Object connection) {
            accepted++;
            ((Channel) connection).unsafe().closeForcibly();
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            firstRound.complete(accepted);
          }
        };
    var clients = new ArrayList<Socket>();
    try (var threads = new SocketThreads("test", 1)) {
      Channel listener =
          threads
              .server()
              .option(ChannelOption.AUTO_READ, false)
              .handler(counter)
              .childHandler(new ChannelInboundHandlerAdapter())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      var address = (InetSocketAddress) listener.localAddress();
      while (clients.size() < WAITING) {
        clients.add(new Socket(address.getAddress(), address.getPort()));
      }

      listener.config().setAutoRead(true);

      assertThat(firstRound.get(1, MINUTES)).isEqualTo(WAITING);
    } finally {
      IOUtils.close(clients);
    }
  }

  @Test
  void aTaskDoesNotWaitForEverySocketThatHasBytes() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var connected = new CountDownLatch(WAITING);
    var reads = new AtomicInteger();
    var readsBeforeTask = new CompletableFuture<Integer>();
    var reader =
        new ChannelInboundHandlerAdapter() {
          @Override
          public boolean isSharable() {
            return true;
          }

          @Override
          public void channelActive(ChannelHandlerContext context) {
            connected.countDown();
          }

          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
            reads.incrementAndGet();
            context.executor().execute(() -> readsBeforeTask.complete(reads.get()));
          }
        };
    var clients = new ArrayList<Socket>();
    try (var threads = new SocketThreads("test", 1)) {
      var address = listen(threads.server().childHandler(reader));
      while (clients.size() < WAITING) {
        clients.add(new Socket(address.getAddress(), address.getPort()));
      }
      assertThat(connected.await(1, MINUTES)).isTrue();

      // From the loop itself, so that it reads none before all are written.
      var _ =
          threads
              .group()
              .submit(
                  () -> {
                    for (Socket client : clients) {
                      client.getOutputStream().write(1);
                    }
                    return null;
                  });

      assertThat(readsBeforeTask.get(1, MINUTES)).isLessThan(WAITING / 2);
    } finally {
      IOUtils.close(clients);
    }
  }

  @Test
  void aBusyLoopKeepsNoConnectionFromBeingAccepted() throws Exception {
    var accepted = new CompletableFuture<Void>();
    var watcher =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object connection) {
            ((Channel) connection).unsafe().closeForcibly();
            accepted.complete(null);
          }
        };
    try (var threads = new SocketThreads("test", 1)) {
      var address =
          listen(
              threads.server().handler(watcher).childHandler(new ChannelInboundHandlerAdapter()));

      var connecting =
          threads
              .group()
              .submit(
                  () -> {
                    try (var _ = new Socket(address.getAddress(), address.getPort())) {
                      return accepted.get(30, SECONDS);
                    }
                  });

      assertThat(connecting).succeedsWithin(1, MINUTES);
    }
  }

  @Test
  void bothEndsOfAConnectionSendALostPacketAgainWellWithinASearchsTime() throws Exception {
    // It came with the same release of Linux as the option.
    assumeTrue(Epoll.isAvailable() && Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms")));
    var accepted = new CompletableFuture<Channel>();
    var watcher =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelActive(ChannelHandlerContext context) {
            accepted.complete(context.channel());
          }
        };
    try (var threads = new SocketThreads("test", 1)) {
      var address = listen(threads.server().childHandler(watcher));

      Channel caller =
          threads
              .client()
              .handler(new ChannelInboundHandlerAdapter())
              .connect(address)
              .sync()
              .channel();

      for (Channel end : List.of(caller, accepted.get(1, MINUTES))) {
        var connection = ((EpollSocketChannel) end).tcpInfo();
        long leastMicros = connection.rto() - connection.rtt() - 4 * connection.rttvar();
        assertThat(leastMicros).isLessThan(100_000);
      }
    }
  }

  private static InetSocketAddress listen(ServerBootstrap server) throws InterruptedException {
    return (InetSocketAddress)
        server.bind(InetAddress.getLoopbackAddress(), 0).sync().channel().localAddress();
  }
}
