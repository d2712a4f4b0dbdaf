package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallTest {
  private static final Response REFUSAL =
      new Response(429, "{\"default_timeout_millis\":20}".getBytes(UTF_8));

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
  private final Router router = new Router(1, false, new SplittableRandom(1));
  private final Throttle throttle = new Throttle();

  @AfterEach
  void stop() {
    var _ = loop.parent().shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void aSearchThatIsGivenUpInOverloadCountsAsRefusedAndIsNeverSent() throws Exception {
    try (var stalled = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      var address = URI.create("http://127.0.0.1:" + stalled.getLocalPort());
      var sockets = new Bootstrap().group(loop).channel(NioSocketChannel.class);
      var options = ClientOptions.of(List.of(address)).withConnections(3);
      var pool = new ConnectionPool(sockets, address, options);
      // A refusal that never grows old, however slow this machine is.
      long laterNanos = System.nanoTime() + SECONDS.toNanos(3_600);
      var result = new CompletableFuture<Response>();
      loop.execute(
          () -> {
            throttle.answered(new Response(200, new byte[0]), laterNanos);
            while (!throttle.isOn(laterNanos)) {
              throttle.answered(REFUSAL, laterNanos);
            }
            for (int i = 0; i < options.connections(); i++) {
              new Call(
                      Request.read("/"),
                      new BitSet(),
                      new CompletableFuture<>(),
                      router,
                      null,
                      List.of(pool),
                      loop)
                  .start();
            }
            new Call(
                    Request.read("/_search"),
                    new BitSet(),
                    result,
                    router,
                    throttle,
                    List.of(pool),
                    loop)
                .start();
          });

      assertThat(result.get(30, SECONDS)).isSameAs(REFUSAL);
      assertThat(loop.submit(pool::waiting).get()).isZero();
      assertThat(loop.submit(() -> throttle.isOn(laterNanos)).get())
          .as("the latest refusal is now this one")
          .isFalse();
    }
  }

  @Test
  void answersThatComeAfterTheirSearchesWereGivenUpEndTheThrottle() throws Exception {
    int searches = 60;
    try (var distant = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      var address = URI.create("http://127.0.0.1:" + distant.getLocalPort());
      var sockets = new Bootstrap().group(loop).channel(NioSocketChannel.class);
      var pool = new ConnectionPool(sockets, address, ClientOptions.of(List.of(address)));
      long laterNanos = System.nanoTime() + SECONDS.toNanos(3_600);
      for (int i = 0; i < searches; i++) {
        var result = new CompletableFuture<Response>();
        loop.execute(
            () -> {
              throttle.answered(new Response(200, new byte[0]), laterNanos);
              do {
                throttle.answered(REFUSAL, laterNanos);
              } while (!throttle.isOn(laterNanos));
              new Call(
                      Request.read("/_search"),
                      new BitSet(),
                      result,
                      router,
                      throttle,
                      List.of(pool),
                      loop)
                  .start();
            });
        assertThat(result.get(30, SECONDS)).isSameAs(REFUSAL);
      }
      // At this time no refusal has grown old, so only the share of refusals decides.
      long givenUpNanos = System.nanoTime() - SECONDS.toNanos(3_600);
      assertThat(loop.submit(() -> throttle.isOn(givenUpNanos)).get()).isTrue();

      for (int i = 0; i < searches; i++) {
        answerAndAwaitClose(distant);
      }

      assertThat(loop.submit(() -> throttle.isOn(givenUpNanos)).get()).isFalse();
    }
  }

  @Test
  void aReadAtAStalledCoordinatorIsHedgedBeforeTheUsualDelay() throws Exception {
    try (var silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      List<ConnectionPool> pools = List.of(poolOf("http", silent), poolOf("http", silent));
      var two = new Router(2, true, new SplittableRandom(1));
      for (int i = 0; i < 100; i++) {
        two.readTook(i % 2, Router.MAX_DELAY_NANOS);
      }
      var hedges = new CompletableFuture<Long>();
      loop.execute(
          () -> {
            // A quarter past their usual time.
            long earlierNanos = System.nanoTime() - Router.MAX_DELAY_NANOS * 5 / 4;
            two.sent(1, earlierNanos);
            read(two, pools);
            two.withdrawn(1, earlierNanos);
            for (int i = 0; i < Router.CALLS_TO_SHOW_A_STALL; i++) {
              two.sent(0, earlierNanos);
            }
            two.answered(0, earlierNanos, earlierNanos);
            // Timers run in the order in which they are due, however late.
            var _ =
                loop.schedule(
                    () -> hedges.complete(two.hedges()), Router.MIN_DELAY_NANOS, NANOSECONDS);
          });

      assertThat(two.hedgeDelayNanos()).isEqualTo(Router.MAX_DELAY_NANOS);
      assertThat(hedges.get(30, SECONDS)).isOne();
    }
  }

  @Test
  void aCoordinatorThatIsSlowOverHandshakesIsSentOnlyAFew() throws Exception {
    try (var silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      ConnectionPool pool = poolOf("https", silent);
      var waiting =
          loop.submit(
              () -> {
                for (int i = 0; i < 100; i++) {
                  read(router, List.of(pool));
                }
                return pool.waiting();
              });

      assertThat(waiting.get(30, SECONDS)).isEqualTo(100 - ConnectionPool.MAX_HANDSHAKES);
    }
  }

  @Test
  void aThreadThatIsBehindOpensOnlyAFewPlainConnectionsAtOnce() throws Exception {
    try (var silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      ConnectionPool pool = poolOf("http", silent);
      var waiting =
          loop.submit(
              () -> {
                for (int i = 0; i < 100; i++) {
                  read(router, List.of(pool));
                }
                return pool.waiting();
              });

      assertThat(waiting.get(30, SECONDS)).isEqualTo(100 - ConnectionPool.MAX_PLAIN_HANDSHAKES);
    }
  }

  private ConnectionPool poolOf(String scheme, ServerSocket server) {
    var address = URI.create(scheme + "://127.0.0.1:" + server.getLocalPort());
    var sockets = new Bootstrap().group(loop).channel(NioSocketChannel.class);
    return new ConnectionPool(sockets, address, ClientOptions.of(List.of(address)));
  }

  private void read(Router by, List<ConnectionPool> pools) {
    new Call(Request.read("/"), new BitSet(), new CompletableFuture<>(), by, null, pools, loop)
        .start();
  }

  private static void answerAndAwaitClose(ServerSocket server) throws IOException {
    try (var connection = server.accept()) {
      assertThat(connection.getInputStream().read()).isEqualTo('G');
      String answer = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
      connection.getOutputStream().write(answer.getBytes(UTF_8));
      var _ = connection.getInputStream().readAllBytes();
    }
  }
}
