package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.api.Served.awaitUntil;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A stock client sends a silent request again, so none may be silent for long and yet run. */
class SlowWriteTest {
  private static final int BUDGET_BYTES = 1 << 20;

  @Test
  void aSlowBulkIsNeverSilentForOverThreeSeconds() throws IOException {
    try (var served = Served.ready()) {
      served.collection.slowness = new CompletableFuture<>();
      var url = URI.create("http://127.0.0.1:" + served.server.port() + "/archive/_bulk").toURL();
      var client = (HttpURLConnection) url.openConnection();
      client.setReadTimeout(60_000);
      client.setDoOutput(true);
      client.setFixedLengthStreamingMode(bulk(1).length);
      client.setRequestProperty("Content-Type", "application/x-ndjson");
      try (var body = client.getOutputStream()) {
        body.write(bulk(1));
      }
      awaitUntil(() -> served.collection.slowWrites.size() == 1);

      for (int i = 0; i < 20; i++) {
        served.clock.advance(Duration.ofSeconds(3));
        assertThat(client.getInputStream().read()).isEqualTo(' ');
      }
      served.collection.slowness.complete(null);

      assertThat(client.getResponseCode()).isEqualTo(200);
      var answer = new ObjectMapper().readTree(client.getInputStream().readAllBytes());
      assertThat(answer.at("/items/0/index/status").asInt()).isEqualTo(201);
      assertThat(served.collection.slowWrites).hasSize(1);
    }
  }

  @Test
  void aBulkWhoseSenderHungUpWhileItWaitedForRoomNeverBegins() throws Exception {
    try (var served = Served.withRoom(BUDGET_BYTES, Duration.ofSeconds(30));
        var second = served.connect()) {
      served.collection.slowness = new CompletableFuture<>();
      served.client.send("POST /archive/_bulk", bulk(900_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 1);
      second.send("POST /archive/_bulk", bulk(900_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 2);
      try (var impatient = served.connect()) {
        impatient.send("POST /archive/_bulk", bulk(700_000));
        awaitUntil(() -> gauge(served, "quillstone.http.uploads.waiting") == 1);
        served.clock.advance(Duration.ofSeconds(4));
      }

      served.collection.slowness.complete(null);
      awaitUntil(() -> gauge(served, "quillstone.http.bytes.in.flight") == 0);

      assertThat(served.collection.slowWrites).hasSize(2);
    }
  }

  @Test
  void aBulkThatWaitsForRoomHearsOfOtherClientsProgressOnlyIfItAsks() throws Exception {
    try (var served = Served.withRoom(BUDGET_BYTES, Duration.ofMinutes(5));
        var second = served.connect();
        var third = served.connect();
        var patient = served.connect();
        var proxy = served.connect();
        var stock = served.connect()) {
      var first = new CompletableFuture<Void>();
      served.collection.slowness = first;
      served.client.send("POST /archive/_bulk", bulk(900_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 1);
      served.collection.slowness = new CompletableFuture<>();
      second.send("POST /archive/_bulk", bulk(1_000_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 2);
      third.send("POST /archive/_bulk", bulk(700_000));
      awaitUntil(() -> gauge(served, "quillstone.http.uploads.waiting") == 1);
      String asking = "Quillstone-Progress: " + patient.ownAddress();
      patient.send("POST /archive/_bulk", bulk(700_000), asking);
      proxy.send("POST /archive/_bulk", bulk(700_000), asking);
      stock.send("POST /archive/_bulk", bulk(700_000));
      awaitUntil(() -> gauge(served, "quillstone.http.uploads.waiting") == 4);

      first.complete(null);

      assertThat(patient.read().status()).isEqualTo(102);
      served.collection.slowness.complete(null);
      assertThat(patient.readWhole().status()).isEqualTo(200);
      assertThat(proxy.readWhole().status()).isEqualTo(200);
      assertThat(stock.readWhole().status()).isEqualTo(200);
    }
  }

  @Test
  void behindAProxyThatNewsIsARefusal() throws Exception {
    try (var served = Served.withRoom(BUDGET_BYTES, Duration.ofMinutes(5));
        var second = served.connect();
        var proxy = served.connect();
        var later = served.connect()) {
      var first = new CompletableFuture<Void>();
      served.collection.slowness = first;
      served.client.send("POST /archive/_bulk", bulk(900_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 1);
      served.collection.slowness = new CompletableFuture<>();
      second.send("POST /archive/_bulk", bulk(1_000_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 2);
      proxy.send("POST /archive/_bulk", bulk(700_000), "Quillstone-Resend-Millis: 1000");
      later.send("POST /archive/_bulk", bulk(700_000), "Quillstone-Resend-Millis: 2000");
      awaitUntil(() -> gauge(served, "quillstone.http.uploads.waiting") == 2);
      served.clock.advance(Duration.ofMillis(1_500));
      assertThat(proxy.hasInput()).as("while the queue stands still").isFalse();

      first.complete(null);

      assertThat(proxy.read().at("/error/type").asText()).isEqualTo("still_queued_exception");
      assertThat(later.hasInput()).as("before its time").isFalse();
      served.clock.advance(Duration.ofMillis(500));
      assertThat(later.read().status()).isEqualTo(429);
      assertThat(served.collection.slowWrites).hasSize(2);
      served.collection.slowness.complete(null);
    }
  }

  @Test
  void aBulkIsAbandonedWhenItsSenderHangsUp() throws IOException {
    try (var served = Served.ready()) {
      served.collection.slowness = new CompletableFuture<>();
      served.client.send("POST /archive/_bulk", bulk(600_000));
      awaitUntil(() -> served.collection.slowWrites.size() == 1);

      served.client.close();

      awaitUntil(served.collection.slowWrites.getFirst()::isCompletedExceptionally);
      awaitUntil(() -> gauge(served, "quillstone.http.bytes.in.flight") == 0);
    }
  }

  @Test
  void aPutWithoutAnIdIsAnsweredBeforeAStockClientWouldResendIt() throws IOException {
    try (var served = Served.ready()) {
      assertThat(served.client.call("POST /archive/_doc?timeout=1m", "{}").status()).isEqualTo(201);
      assertThat(served.collection.lastWriteTimeoutNanos).isLessThan(SECONDS.toNanos(26));

      served.client.call("PUT /archive/_doc/1?timeout=1m", "{}");
      assertThat(served.collection.lastWriteTimeoutNanos).isGreaterThan(SECONDS.toNanos(30));
    }
  }

  private static double gauge(Served served, String name) {
    return served.meters.get(name).tag("of", "bulks").gauge().value();
  }

  private static byte[] bulk(int textBytes) {
    return "{\"index\":{}}\n{\"notes\":\"%s\"}\n".formatted("x".repeat(textBytes)).getBytes(UTF_8);
  }
}
