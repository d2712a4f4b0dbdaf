package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.api.Served.awaitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.http.Access;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;

/** A hang-up is noticed behind any number of pipelined requests, with epoll and without. */
class PipelinedWriteTest {
  private static final String PUT = request("PUT /archive/_doc/1?timeout=1m", "{}");
  private static final String BULK = request("POST /archive/_bulk", "{\"index\":{}}\n{}\n");
  private static final String READ = request("GET /_search?timeout=1m", " ".repeat(8_000));

  /** The most are more than the server's socket holds, so the close stays with the client. */
  static Stream<Arguments> hangUps() {
    return Stream.of(true, false)
        .flatMap(
            epoll ->
                Stream.of(0, 5, 40, 1_000)
                    .flatMap(
                        reads ->
                            Stream.of(
                                Arguments.of(epoll, reads, PUT),
                                Arguments.of(epoll, reads, BULK))));
  }

  @ParameterizedTest(name = "{index}: epoll {0}, {1} reads behind it")
  @MethodSource("hangUps")
  void aWriteWhoseClientHasHungUpIsNotStored(boolean epoll, int reads, String write)
      throws IOException {
    try (var served = Served.ready(epoll)) {
      served.collection.survey = new CompletableFuture<>();
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), served.server.port());
      try (var client = SocketChannel.open(address)) {
        client.configureBlocking(false);
        client.write(ByteBuffer.wrap((write + READ.repeat(reads)).getBytes(UTF_8)));
        awaitUntil(() -> served.collection.calls.size() == 1);
      }

      served.collection.survey.complete(null);

      awaitUntil(() -> served.collection.calls.element().isDone());
      assertThat(served.collection.size()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientThatWaitsGetsEveryAnswerWhole(boolean epoll) throws IOException {
    try (var served = Served.ready(epoll)) {
      served.client.write((PUT + BULK + READ).repeat(20));

      for (int round = 1; round <= 20; round++) {
        assertThat(served.client.read().at("/_id").asText()).isEqualTo("1");
        assertThat(served.client.readWhole().at("/items/0/index/status").asInt()).isEqualTo(201);
        assertThat(served.client.read().at("/hits/total/value").asInt()).isEqualTo(round + 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBulkMayAskForItsClientAnyNumberOfTimes(boolean epoll) throws IOException {
    try (var served = Served.ready(epoll)) {
      Route.Handler asks =
          request -> {
            var waits = request.sender().keepWaiting().thenApply(_ -> true);
            for (int i = 0; i < 20; i++) {
              waits =
                  waits.thenCompose(
                      before -> request.sender().stillWaits(0).thenApply(now -> before && now));
            }
            return waits.thenApply(
                always -> Response.json(200, json -> json.writeBooleanField("waits", always)));
          };
      served.server.serve(List.of(Route.of("POST", "/_asks", Access.WRITE, asks)));

      served.client.write(request("POST /_asks", "") + READ);

      assertThat(served.client.readWhole().at("/waits").asBoolean()).isTrue();
      assertThat(served.client.read().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /archive/_takedown/2", "DELETE /archive/_doc/2"})
  void theTimeoutOfAWriteBeginsWhenItsTurnComes(String line) throws Exception {
    try (var served = Served.ready()) {
      served.client.call("PUT /archive/_doc/2", "{}");
      served.collection.survey = new CompletableFuture<>();
      served.client.write(PUT + request(line + "?timeout=2s", ""));
      awaitUntil(() -> served.collection.calls.size() == 2);
      served.clock.advance(Duration.ofSeconds(2));

      served.collection.survey.complete(null);

      assertThat(served.client.read().status()).isEqualTo(201);
      assertThat(served.client.read().status()).isEqualTo(200);
    }
  }

  @Test
  void aBulkIsNotStoredAfterTheTimeoutThatItNames() throws Exception {
    try (var served = Served.ready()) {
      served.collection.survey = new CompletableFuture<>();
      served.client.write(PUT + BULK.replace("_bulk", "_bulk?timeout=1s"));
      awaitUntil(() -> served.collection.calls.size() == 1);
      served.clock.advance(Duration.ofSeconds(2));

      served.collection.survey.complete(null);

      assertThat(served.client.read().status()).isEqualTo(201);
      assertThat(served.client.readWhole().status()).isEqualTo(429);
    }
  }

  @Test
  void laterRequestsDoNotShortenTheSilenceOfAPutThatLiesInTheSocket() throws Exception {
    try (var served = Served.ready()) {
      served.collection.survey = new CompletableFuture<>();
      served.client.write(PUT + request("GET /archive", "").repeat(40));
      awaitUntil(() -> served.collection.calls.size() == 1);
      served.client.write(request("PUT /archive/_doc/2", "{}"));
      served.clock.advance(Duration.ofSeconds(10));
      served.client.write(request("GET /archive", ""));

      served.collection.survey.complete(null);

      for (int i = 0; i <= 40; i++) {
        served.client.read();
      }
      assertThat(served.client.read().status()).isEqualTo(429);
    }
  }

  /** The client's write returns only if the node reads it all, while the first put stands still. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000})
  void whatDoesNotFitBehindAWriteIsReadAndRefusedInItsTurn(int bytes) throws IOException {
    try (var served = Served.withRoom(32 << 20, Duration.ofMinutes(5))) {
      served.collection.survey = new CompletableFuture<>();
      int count = 24_000_000 / (bytes + 2_000);
      String document = " ".repeat(bytes) + "{}";
      for (int i = 0; i < count; i++) {
        served.client.write(request("PUT /archive/_doc/" + i + "?timeout=1m", document));
      }

      served.collection.survey.complete(null);

      int stored = 0;
      for (int i = 0; i < count; i++) {
        int status = served.client.read().status();
        boolean found = served.collection.stored("" + i).action() == Action.PUT;
        assertThat(status).isEqualTo(found ? 201 : 429);
        stored += found ? 1 : 0;
      }
      assertThat(stored).isBetween(2_000_000 / (bytes + 1_000), count / 2);
      assertThat(served.client.call("PUT /archive/_doc/last", "{}").status()).isEqualTo(201);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHalfCloseIsSeenBehindMoreThanTheNodeCanHold(boolean epoll) throws IOException {
    try (var served = Served.ready(epoll)) {
      served.collection.survey = new CompletableFuture<>();
      served.client.write(PUT + READ.repeat(3_000));

      assertThat(served.client.finish()).isEmpty();
      served.collection.survey.complete(null);

      awaitUntil(() -> served.collection.calls.element().isDone());
      assertThat(served.collection.size()).isZero();
    }
  }

  @Test
  void aWriteIsRefusedWhileMoreLiesBehindItThanTheNodeWillEvenThrowAway() throws Exception {
    try (var served = Served.withRoom(1 << 20, Duration.ofMinutes(5))) {
      served.collection.survey = new CompletableFuture<>();
      int reads = 8_000;
      var sent = new CompletableFuture<Void>();
      var sending =
          new FutureTask<Void>(
              () -> {
                served.client.write(PUT + READ.repeat(300));
                sent.complete(null);
                served.client.write(READ.repeat(reads - 300));
                return null;
              });
      Thread.startVirtualThread(sending);
      sent.join();

      served.collection.survey.complete(null);

      assertThat(served.client.read().status()).isEqualTo(429);
      assertThat(served.collection.size()).isZero();
      for (int i = 0; i < reads; i++) {
        assertThat(served.client.read().status()).isIn(200, 429);
      }
      sending.get();
      assertThat(served.client.call("PUT /archive/_doc/1?timeout=1m", "{}").status())
          .isEqualTo(201);
    }
  }

  @Test
  void takedownsAreNeverCrowdedOutByEachOther() throws Exception {
    try (var served = Served.withRoom(1 << 20, Duration.ofMinutes(5))) {
      served.collection.survey = new CompletableFuture<>();
      served.client.write(request("POST /archive/_takedown/1?timeout=1m", "").repeat(1_000));
      awaitUntil(() -> served.collection.calls.size() == 1);

      served.collection.survey.complete(null);

      for (int i = 0; i < 1_000; i++) {
        assertThat(served.client.read().status()).isEqualTo(200);
      }
    }
  }

  /** It stands for one that the full socket kept at its sender. */
  @Test
  void aPutThatFollowsAPipelineThatWasLeftUnreadIsAsOldAsThatWait() throws IOException {
    try (var served = Served.withRoom(1 << 20, Duration.ofMinutes(5))) {
      served.collection.survey = new CompletableFuture<>();
      served.client.write(request("POST /archive/_takedown/2?timeout=1m", "").repeat(1_000));
      awaitUntil(() -> served.collection.calls.size() == 1);
      served.clock.advance(Duration.ofSeconds(12));
      served.collection.survey.complete(null);
      for (int i = 0; i < 1_000; i++) {
        served.client.read();
      }

      served.clock.advance(Duration.ofSeconds(1));
      assertThat(served.client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(429);
      served.clock.advance(Duration.ofSeconds(12));
      assertThat(served.client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(201);
    }
  }

  /** Each client sends a write for each answer, and keeps more in the socket than a read takes. */
  @Test
  void aWriteInASteadyPipelineIsNotAsOldAsThePipeline() throws Exception {
    try (var served = Served.withRoom(256 << 20, Duration.ofSeconds(30))) {
      Route.Handler tellsSilence =
          request -> {
            long nanos = request.sender().silentNanos();
            return CompletableFuture.supplyAsync(
                () -> Response.json(200, json -> json.writeNumberField("silent", nanos)),
                task -> {
                  var _ = request.loop().schedule(task, 10, TimeUnit.MILLISECONDS);
                });
          };
      served.server.serve(List.of(Route.of("POST", "/_silence", Access.WRITE, tellsSilence)));
      var clients = new ArrayDeque<RawClient>();
      for (int i = 0; i < 6; i++) {
        clients.add(served.connect());
      }
      var sentNanos = new ArrayDeque<Long>();
      long mostExcessNanos = 0;

      for (int i = 0; i < 1_200; i++) {
        sentNanos.add(served.clock.nanos());
        for (RawClient client : clients) {
          client.write(request("POST /_silence", " ".repeat(15_000)));
        }
        if (sentNanos.size() > 100) {
          long sent = sentNanos.remove();
          awaitUntil(() -> served.running() == clients.size());
          served.clock.advance(Duration.ofMillis(10));
          for (RawClient client : clients) {
            long silentNanos = client.read().at("/silent").asLong();
            mostExcessNanos =
                Math.max(mostExcessNanos, silentNanos - (served.clock.nanos() - sent));
          }
        }
      }
      for (RawClient client : clients) {
        client.close();
      }

      assertThat(Duration.ofNanos(mostExcessNanos)).isLessThan(Duration.ofSeconds(6));
    }
  }

  private static String request(String line, String body) {
    return "%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(line, body.length(), body);
  }
}
