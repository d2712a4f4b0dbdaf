package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.api.Served.awaitUntil;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import quillstone.http.Access;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.transport.thread.SocketThreads;

/** What a client holds by being slow is bounded, and keeps nobody else out for long. */
class SlowClientTest {
  private static final Duration STALL = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration SOON = Duration.ofSeconds(10);
  private static final byte[] NO_BODY = new byte[0];

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  @Test
  void aClientThatPipelinesBulksAndReadsNothingIsDroppedThoughItWaitsForRoom() throws IOException {
    try (var served = Served.inRealTime(Served.room(4 << 20, STALL));
        var loader = served.connect()) {
      served.client.close();
      byte[] bulk = "{\"index\":{}}\n{}\n".repeat(5_000).getBytes(UTF_8);
      loader.send("POST /archive/_bulk", bulk);
      await().atMost(SOON).until(() -> served.collection.size() > 0);

      Thread sending = untilClosed(() -> loader.send("POST /archive/_bulk", bulk));

      await().atMost(PATIENCE).until(() -> !sending.isAlive());
      await().atMost(SOON).until(() -> served.held("bulks") == 0);
    }
  }

  @Test
  void aPauseOfTheServerIsNoStallOfItsClients() throws Exception {
    String bulk = "{\"index\":{}}\n{}\n";
    Duration stall = Duration.ofSeconds(4);
    var loaders = new ArrayList<RawClient>();
    try (var served = Served.withRoom(4 << 20, stall)) {
      // More than the loop reads in one round, and one that does stall.
      while (loaders.size() < 2 * SocketThreads.SOCKETS_PER_ROUND) {
        loaders.add(served.connect());
      }
      for (RawClient loader : loaders) {
        loader.sendHead("POST /archive/_bulk", bulk.length(), "Expect: 100-continue");
        assertThat(loader.read().status()).isEqualTo(100);
      }
      served.client.sendHead("POST /archive/_bulk", bulk.length());
      served.clock.awaitRound();

      try (var _ = served.holdLoop()) {
        served.clock.jump(stall.plusSeconds(1));
        for (RawClient loader : loaders) {
          loader.write(bulk);
        }
      }

      for (RawClient loader : loaders) {
        assertThat(loader.read().status()).isEqualTo(200);
      }
      served.clock.advance(stall.multipliedBy(2));
      assertThat(served.client.closedByServer()).isTrue();
    } finally {
      for (RawClient loader : loaders) {
        loader.close();
      }
    }
  }

  @Test
  void answersOfAnySizeThatAreNotReadStayWithinTheBudget() throws IOException {
    int room = 4 << 20;
    var readers = new ArrayList<RawClient>();
    try (var served = Served.withRoom(room, PATIENCE)) {
      served.client.call("PUT /archive/_doc/1", "{'notes':'" + "x".repeat(200_000) + "'}");
      for (int i = 0; i < 40; i++) {
        readers.add(served.connect());
        readers.getLast().write("GET /archive/_doc/1 HTTP/1.1\r\n\r\n".repeat(64));
      }

      await().atMost(SOON).until(() -> served.held("responses") > room / 2);
      await()
          .atMost(SOON)
          .during(STALL)
          .failFast(() -> served.held("responses") > room + (1 << 20))
          .until(() -> served.client.call("GET /_search?timeout=1m").status() == 200);
    } finally {
      for (RawClient reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void aClientThatPipelinesLargeReadsAndReadsThemGetsThemAll() throws IOException {
    try (var served = Served.withRoom(4 << 20, PATIENCE)) {
      served.client.call("PUT /archive/_doc/1", "{'notes':'" + "x".repeat(200_000) + "'}");
      served.client.write("GET /archive/_doc/1?timeout=1m HTTP/1.1\r\n\r\n".repeat(200));

      for (int i = 0; i < 200; i++) {
        assertThat(served.client.read().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aCrawlingReaderIsDroppedOnlyOnceAnotherIsRefusedItsRoom() throws Exception {
    try (var served = Served.withRoom(48 << 20, Duration.ofSeconds(30));
        var crawler = served.connect()) {
      Response large = Response.bytes("text/plain", new byte[30 << 20]);
      served.server.serve(
          List.of(Route.of("GET", "/_large", Access.READ, Route.Handler.now(_ -> large))));
      crawler.send("GET /_large", NO_BODY);
      awaitUntil(() -> served.held("responses") > 0);
      Step crawl =
          () -> {
            crawler.skip(5_000);
            served.clock.advance(Duration.ofMillis(100));
          };
      for (int i = 0; i < 650; i++) {
        crawl.run();
      }
      assertThat(served.client.call("HEAD /_large").status()).isEqualTo(429);

      for (int i = 0; i < 300 && served.held("responses") > 1 << 20; i++) {
        crawl.run();
      }
      assertThat(served.client.call("HEAD /_large").status()).isEqualTo(200);
    }
  }

  @Test
  void aCrawlingSenderDoesNotKeepOtherBodiesWaiting() throws Exception {
    try (var served = Served.withRoom(1 << 20, STALL);
        var crawler = served.connect()) {
      crawler.sendHead("PUT /archive/_doc/1", 1_000_000);
      crawler.write(new byte[500_000]);
      awaitUntil(() -> served.held("writes") >= 500_000);
      String document = "{'notes':'" + "x".repeat(600_000) + "'}";
      var put =
          new FutureTask<>(() -> served.client.call("PUT /archive/_doc/2?timeout=1m", document));
      Thread.startVirtualThread(put);
      awaitUntil(() -> served.waitingForRoom("writes") == 1);

      for (int i = 0; i < 60 && served.connections() == 2; i++) {
        crawler.write(" ");
        served.clock.advance(Duration.ofMillis(50));
      }

      assertThat(served.connections()).isOne();
      assertThat(put.get().status()).isEqualTo(201);
    }
  }

  /** Repeats the step until its connection is closed. */
  private static Thread untilClosed(Step step) {
    return Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              step.run();
            }
          } catch (IOException | InterruptedException _) {
            // That is the end that it waits for.
          }
        });
  }
}
