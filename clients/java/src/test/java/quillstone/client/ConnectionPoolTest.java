package quillstone.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionPoolTest {
  private static final URI ADDRESS = URI.create("http://127.0.0.1:9400");
  private static final ChannelFactory<Channel> NO_FILES_LEFT =
      () -> {
        throw new ChannelException("Too many open files");
      };

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();

  private record Failure(String reason, boolean sent, boolean onTheClientsThread) {}

  @AfterEach
  void stop() {
    var _ = loop.parent().shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void aSocketThatCannotBeMadeFailsItsRequestUnsentOnTheClientsThread() throws Exception {
    Bootstrap sockets = new Bootstrap().group(loop).channelFactory(NO_FILES_LEFT);
    var pool = new ConnectionPool(sockets, ADDRESS, ClientOptions.of(List.of(ADDRESS)));

    assertThat(send(pool).get(30, SECONDS))
        .isEqualTo(new Failure("Too many open files", false, true));
  }

  @Test
  void aRequestWaitsForASlowNameServerAndTheClientsThreadDoesNot() throws Exception {
    var answer = new CompletableFuture<InetAddress>();
    var lookUps = new AtomicInteger();
    var named = URI.create("http://coordinator:9400");
    var host =
        new Host(
            named,
            _ -> {
              lookUps.incrementAndGet();
              return answer.join();
            });
    Bootstrap sockets = new Bootstrap().group(loop).channelFactory(NO_FILES_LEFT);
    var pool = new ConnectionPool(sockets, named, host, ClientOptions.of(List.of(named)));

    var failures = List.of(send(pool), send(pool));

    // Longer than a connection is given.
    assertThat(loop.schedule(() -> pool.waiting(), 2_500, MILLISECONDS).get(30, SECONDS)).isZero();
    assertThat(failures).noneMatch(CompletableFuture::isDone);
    answer.complete(InetAddress.getLoopbackAddress());

    for (var failure : failures) {
      assertThat(failure.get(30, SECONDS).reason())
          .as("it tried to connect")
          .isEqualTo("Too many open files");
    }
    assertThat(lookUps).hasValue(1);
  }

  /** A full backlog drops packets as a dead host does. The calls can then go elsewhere. */
  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void thoseThatWaitForAHostThatDropsPacketsFailUnsentWithTheFirst(String scheme) throws Exception {
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var _ = new Socket(deaf.getInetAddress(), deaf.getLocalPort());
        var _ = new Socket(deaf.getInetAddress(), deaf.getLocalPort())) {
      var address = URI.create(scheme + "://127.0.0.1:" + deaf.getLocalPort());
      var sockets = new Bootstrap().group(loop).channel(NioSocketChannel.class);
      var pool = new ConnectionPool(sockets, address, ClientOptions.of(List.of(address)));

      // In turns of two seconds they would take a minute.
      var failures = Stream.generate(() -> send(pool)).limit(1_000).toList();

      CompletableFuture.allOf(failures.toArray(CompletableFuture<?>[]::new)).get(30, SECONDS);
      assertThat(failures).map(CompletableFuture::join).noneMatch(Failure::sent);
    }
  }

  private CompletableFuture<Failure> send(ConnectionPool pool) {
    var failure = new CompletableFuture<Failure>();
    var exchange =
        new Exchange() {
          @Override
          public Request request() {
            return Request.read("/");
          }

          @Override
          public void answered(Response response) {
            failure.completeExceptionally(new AssertionError("answered with no socket"));
          }

          @Override
          public void failed(String reason, boolean sent) {
            failure.complete(new Failure(reason, sent, loop.inEventLoop()));
          }
        };

    loop.execute(() -> pool.send(exchange));
    return failure;
  }
}
