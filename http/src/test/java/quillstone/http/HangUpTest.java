package quillstone.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write is not stored once its client has given up, even where a proxy hides that. */
class HangUpTest {
  private static final byte[] BULK = "{\"index\":{}}\n{}\n".getBytes(UTF_8);

  @ParameterizedTest
  @CsvSource({
    "PUT /archive/_doc/1?timeout=1m, {}",
    "POST /archive/_doc?timeout=1m, {}",
    "DELETE /archive/_doc/1?timeout=1m, {}",
    "POST /archive/_bulk, {\"delete\":{\"_id\":\"1\"}}"
  })
  void aWriteThatLiesInTheSocketBeforeItsClientsCloseIsNotStored(String line, String body)
      throws IOException {
    try (var served = Served.ready()) {
      served.client.call("GET /archive");
      try (var _ = served.holdLoop()) {
        served.client.send(line, (body + "\n").getBytes(UTF_8));
        served.client.close();
      }

      await().until(() -> served.archive.calls.stream().anyMatch(CompletableFuture::isDone));
      assertThat(served.archive.size()).isZero();
    }
  }

  /** The client stands for a proxy, which closes our side once its second write has failed. */
  @Test
  void aBulkThatWasSilentThroughAPauseIsNotStoredUntilSeveralSpacesHaveBeenTaken()
      throws Exception {
    try (var served = Served.ready()) {
      byte[] bulk =
          "{\"index\":{}}\n{\"notes\":\"%s\"}\n".formatted("x".repeat(40_000)).getBytes(UTF_8);
      served.client.call("GET /archive");
      served.stallLoop(Duration.ofSeconds(5));
      served.client.sendHead("POST /archive/_bulk", bulk.length);
      // The rest comes after the pause, as it does when it is too much for the socket's buffer.
      served.loopThreadId();
      served.client.write(bulk);

      assertThat(served.client.read().headers()).containsEntry("transfer-encoding", "chunked");
      for (int spaces = 0; spaces < 2; ) {
        spaces += served.client.readByte() == ' ' ? 1 : 0;
      }
      served.client.close();

      await().until(() -> served.running() == 0);
      assertThat(served.archive.size()).isZero();
    }
  }

  @Test
  void aSingleWriteThatWasSilentForAStockClientsPatienceIsRefusedUnlessItIsATakedown()
      throws Exception {
    try (var served = Served.ready();
        var takedown = served.connect();
        var patient = served.connect()) {
      served.archive.survey = new CompletableFuture<>();
      served.client.send("PUT /archive/_doc/1?timeout=8s", "{}".getBytes(UTF_8));
      takedown.send("POST /archive/_takedown/2?timeout=8s", new byte[0]);
      patient.send("PUT /archive/_doc/3?timeout=1m", "{}".getBytes(UTF_8));
      await().until(() -> served.archive.calls.size() == 3);
      Thread.sleep(Duration.ofSeconds(9));

      served.archive.survey.complete(null);

      assertThat(served.client.read().status()).isEqualTo(429);
      assertThat(takedown.read().status()).isEqualTo(200);
      assertThat(patient.read().status()).isEqualTo(201);
      assertThat(served.archive.size()).isEqualTo(2);
    }
  }

  @Test
  void aBulkThatStoodStillUntilAStockClientWouldResendItGoesOnOnlyIfItIsOfTakedowns()
      throws IOException {
    try (var served = Served.ready()) {
      served.archive.stalledNanos = Duration.ofSeconds(26).toNanos();
      String line = "POST /archive/_bulk?timeout=1m";

      assertThat(served.client.call(line, BULK).at("/items/0/index/status").asInt()).isEqualTo(429);
      assertThat(served.archive.size()).isZero();
      assertThat(served.client.call(line, "{'takedown':{'_id':'1'}}\n").at("/errors").asText())
          .isEqualTo("false");
    }
  }

  @Test
  void aSlowBulkOverHttp10IsAnsweredEarlyAndAsksNotToBeBuffered() throws IOException {
    try (var served = Served.ready()) {
      served.archive.slowness = new CompletableFuture<>();
      served.client.write(
          "POST /archive/_bulk HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: %d\r\n\r\n"
              .formatted(BULK.length));
      served.client.write(BULK);

      assertThat(served.client.read().headers())
          .containsEntry("x-accel-buffering", "no")
          .containsEntry("connection", "close")
          .doesNotContainKeys("transfer-encoding", "content-length");
      served.archive.slowness.complete(null);

      var body = new StringBuilder();
      for (int next; (next = served.client.readByte()) >= 0; ) {
        body.append((char) next);
      }
      assertThat(new ObjectMapper().readTree(body.toString()).at("/items/0/index/status").asInt())
          .isEqualTo(201);
    }
  }
}
