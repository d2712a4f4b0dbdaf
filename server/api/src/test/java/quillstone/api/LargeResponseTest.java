package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import quillstone.api.RawClient.Reply;
import quillstone.http.Access;
import quillstone.http.HttpServer.Settings;
import quillstone.http.Response;
import quillstone.http.Route;

class LargeResponseTest {
  private static final Duration STALL = Duration.ofSeconds(1);
  private static final int LARGE_BYTES = 16 << 20;

  @AutoClose private final Served served;

  LargeResponseTest() throws IOException {
    served =
        Served.inRealTime(
            s -> new Settings(s.address(), null, s.authenticator(), 9, 1 << 30, STALL));
    serve("/large", Response.bytes("text/plain", new byte[LARGE_BYTES]));
    served.client.call("PUT /archive/_doc/old", "{'published':'1850-01-01'}");
    served.client.call("PUT /archive/_doc/new", "{'published':'2025-01-01'}");
  }

  @Test
  void aClientThatReadsSlowlyAndSteadilyGetsItAll() throws IOException, InterruptedException {
    try (Socket socket = askForLarge()) {
      long bytes = 0;
      // About 400 KB a second, for three stalls.
      for (int i = 0; i < 150; i++) {
        bytes += socket.getInputStream().readNBytes(8 << 10).length;
        Thread.sleep(20);
      }
      assertThat(bytes + socket.getInputStream().readAllBytes().length).isGreaterThan(LARGE_BYTES);
    }
  }

  @Test
  void aClientThatStopsReadingIsDropped() throws IOException {
    try (Socket socket = askForLarge()) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      var connections = served.meters.get("quillstone.http.connections").gauge();
      await().atMost(Duration.ofMinutes(1)).until(() -> connections.value() == 1);
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(LARGE_BYTES);
    }
  }

  @Test
  void aResponseThatIsStillBeingWrittenWhenItIsDueBecomesARefusal() throws IOException {
    Response endless =
        Response.json(
            200,
            json -> {
              for (int i = 0; i < 60_000; i++) {
                json.writeStringField("key", "x".repeat(10_000));
                LockSupport.parkNanos(1_000_000);
              }
            });
    serve("/endless", endless.expecting(1 << 20).dueBy(System.nanoTime() + 100_000_000));
    serve("/small", Response.acknowledged().dueBy(System.nanoTime()));

    Reply reply = served.client.call("GET /endless");

    assertThat(reply.status()).isEqualTo(429);
    assertThat(reply.reason()).contains("raise [timeout]");
    assertThat(served.client.call("GET /small").status()).isEqualTo(200);
  }

  @Test
  void searchesThatCannotBeWrittenInTimeAreRefused() throws IOException {
    String searches = ("{}\n" + dailyHistograms(1) + "\n").repeat(100);

    assertThat(served.client.call("POST /_msearch", searches).status()).isEqualTo(429);
  }

  @Test
  void theBucketLimitHoldsForAllOfASearchsAggregations() throws IOException {
    Reply reply = served.client.call("POST /_search?timeout=1m", dailyHistograms(2));

    assertThat(reply.at("/error/type").asText()).isEqualTo("too_many_buckets_exception");
  }

  @Test
  void tookIsTakenAfterAllElseIsWritten() throws IOException {
    Reply reply = served.client.call("POST /_search?timeout=1m", dailyHistograms(1));

    assertThat(reply.at("/aggregations/a0/buckets")).hasSize(63_919);
    assertThat(reply.body().substring(reply.body().length() - 20))
        .containsPattern("\"took\":\\d+}");
  }

  private static String dailyHistograms(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            "'a%d':{'date_histogram':{'field':'published','calendar_interval':'day'}}"::formatted)
        .collect(joining(",", "{'size':0,'aggs':{", "}}"));
  }

  private void serve(String path, Response response) {
    served.server.serve(
        List.of(Route.of("GET", path, Access.READ, Route.Handler.now(_ -> response))));
  }

  private Socket askForLarge() throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), served.server.port()));
    socket
        .getOutputStream()
        .write("GET /large HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
    return socket;
  }
}
