package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static quillstone.api.Served.awaitUntil;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.index.IndexAdminApi;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.testkit.KnownBug;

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

      awaitUntil(() -> served.collection.calls.stream().anyMatch(CompletableFuture::isDone));
      assertThat(served.collection.size()).isZero();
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
      try (var _ = served.holdLoop()) {
        served.clock.jump(Duration.ofSeconds(5));
        served.client.sendHead("POST /archive/_bulk", bulk.length);
      }
      // The rest comes after the pause, as it does when it is too much for the socket's buffer.
      served.clock.awaitRound();
      served.client.write(bulk);

      assertThat(served.client.read().headers()).containsEntry("transfer-encoding", "chunked");
      served.clock.advance(Duration.ofMillis(600));
      for (int spaces = 0; spaces < 4; ) {
        spaces += served.client.readByte() == ' ' ? 1 : 0;
      }
      served.client.close();

      awaitUntil(() -> served.running() == 0);
      assertThat(served.collection.size()).isZero();
    }
  }

  @Test
  void aSingleWriteThatWasSilentForAStockClientsPatienceIsRefusedUnlessItIsATakedown()
      throws Exception {
    try (var served = Served.ready();
        var takedown = served.connect();
        var patient = served.connect()) {
      served.collection.survey = new CompletableFuture<>();
      served.client.send("PUT /archive/_doc/1?timeout=8s", "{}".getBytes(UTF_8));
      takedown.send("POST /archive/_takedown/2?timeout=8s", new byte[0]);
      patient.send("PUT /archive/_doc/3?timeout=1m", "{}".getBytes(UTF_8));
      awaitUntil(() -> served.collection.calls.size() == 3);
      served.clock.advance(Duration.ofSeconds(9));

      served.collection.survey.complete(null);

      assertThat(served.client.read().status()).isEqualTo(429);
      assertThat(takedown.read().status()).isEqualTo(200);
      assertThat(patient.read().status()).isEqualTo(201);
      assertThat(served.collection.size()).isEqualTo(2);
    }
  }

  /** A proxy may have held the one until a handshake could end, and a cut the other. */
  @Test
  void aSmallPutThatComesJustAfterALongPauseOrWithALongGapIsRefused() throws Exception {
    try (var paused = Served.ready();
        var cut = Served.ready()) {
      cut.client.call("GET /archive");
      cut.client.write("PUT /archive/_doc/1?timeout=8s HTTP/1.1\r\n");
      cut.clock.advance(Duration.ofSeconds(10));
      paused.clock.jump(Duration.ofSeconds(10));

      assertThat(paused.client.call("PUT /archive/_doc/1?timeout=8s", "{}").status())
          .isEqualTo(429);
      cut.client.write("Content-Length: 2\r\n\r\n{}");
      assertThat(cut.client.read().status()).isEqualTo(429);
      assertThat(cut.client.call("PUT /archive/_doc/1?timeout=8s", "{}").status()).isEqualTo(201);
    }
  }

  /** The node gets the same bytes as in the case above. */
  @Test
  @KnownBug("fresh-writes-get-429-after-a-long-pause")
  void aPutThatWasSentJustAfterALongPauseIsStored() throws IOException {
    try (var served = Served.ready()) {
      served.clock.jump(Duration.ofSeconds(10));

      assertThat(served.client.call("PUT /archive/_doc/1?timeout=8s", "{}").status())
          .isEqualTo(201);
    }
  }

  /** Neither answer gets as far as a change. */
  @Test
  void aChangeOfAnIndexThatWasHeldUpIsRefused() throws IOException {
    try (var served = Served.ready()) {
      served.server.serve(
          new IndexAdminApi(served.indices, /* admin= */ null, /* aliases= */ null).routes());
      assertThat(served.client.call("DELETE /absent").status()).isEqualTo(404);
      served.client.write("DELETE /absent HTTP/1.1\r\n");
      served.clock.advance(Duration.ofSeconds(10));
      served.client.write("\r\n");

      assertThat(served.client.read().status()).isEqualTo(429);
    }
  }

  @Test
  void anEmptyLineBetweenRequestsBeginsNoSilence() throws Exception {
    try (var served = Served.ready()) {
      served.client.call("GET /archive");
      served.client.write("\r\n");
      served.clock.advance(Duration.ofSeconds(10));

      assertThat(served.client.call("PUT /archive/_doc/1?timeout=8s", "{}").status())
          .isEqualTo(201);
    }
  }

  @Test
  void aPutThatItsClientSendsInBurstsIsStored() throws Exception {
    try (var served = Served.ready()) {
      assertThat(putInBursts(served, "", () -> {})).isEqualTo(201);
      assertThat(putInBursts(served, "", () -> {})).isEqualTo(200);
      assertThat(putInBursts(served, "&op_type=create", () -> {})).isEqualTo(409);
    }
  }

  /** Each gap may be a cut beyond a proxy, which looks just the same. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPutWithGapsUndoesNoDeleteThatItsClientMadeAfterGivingUp(boolean epoll) throws IOException {
    try (var served = Served.ready(epoll)) {
      var delete = new Write(Action.DELETE, "1", 0, new byte[0]);
      for (String options : List.of("", "&op_type=create", "&version=7&version_type=external")) {
        // A first try makes the deletion known, so that only the next one can refuse the put.
        served.client.call("DELETE /archive/_doc/1");
        assertThat(putInBursts(served, options, () -> {})).isEqualTo(429);
        assertThat(
                putInBursts(
                    served, options, () -> served.collection.write(List.of(delete), 1).join()))
            .isEqualTo(429);
        assertThat(served.client.call("GET /archive/_doc/1").status()).isEqualTo(404);
      }
    }
  }

  /** A client's patience runs out while its bytes keep coming too. */
  @ParameterizedTest
  @CsvSource({"DELETE, ''", "PUT, '{\"title\":\"newer\"}'"})
  void aPutThatTricklesBeforeItsGapsUndoesNoLaterWrite(Action action, String body)
      throws IOException {
    try (var served = Served.ready()) {
      served.client.call("GET /archive");
      served.client.write("PUT /archive/_doc/1 HTTP/1.1\r\nContent-Length: 10\r\n\r\n");
      for (int second = 0; second < 8; second++) {
        served.clock.advance(Duration.ofSeconds(1));
        served.client.write(" ");
      }
      served.clock.advance(Duration.ofSeconds(3));
      served.collection.write(List.of(new Write(action, "1", 0, body.getBytes(UTF_8))), 1).join();
      served.client.write("{");
      served.clock.advance(Duration.ofSeconds(7));
      served.client.write("}");

      assertThat(served.client.read().status()).isEqualTo(429);
    }
  }

  /** A client may give up at any moment, and a cut may have held up even the head. */
  @ParameterizedTest
  @MethodSource({"writesBeforeTheHead", "writesAfterTheHead"})
  void aPutWithGapsUndoesNoWriteHoweverEarly(String method, int millisAfterHead)
      throws IOException {
    assertYieldsTo(method, millisAfterHead, Duration.ofSeconds(5));
  }

  /** It is never silent, and its client has less patience than a stock one. */
  @ParameterizedTest
  @MethodSource("writesAfterTheHead")
  void aSlowPutUndoesNothingThatWasWrittenWhileItCame(String method, int millisAfterHead)
      throws IOException {
    assertYieldsTo(method, millisAfterHead, Duration.ofMillis(1_500));
  }

  static Stream<Arguments> writesBeforeTheHead() {
    return writesAt(-1, -9_000);
  }

  static Stream<Arguments> writesAfterTheHead() {
    return writesAt(0, 50, 500, 1_000, 1_500, 2_400);
  }

  private static Stream<Arguments> writesAt(Integer... millis) {
    return Stream.of(millis)
        .flatMap(each -> Stream.of(Arguments.of("DELETE", each), Arguments.of("PUT", each)));
  }

  private static void assertYieldsTo(String method, int millisAfterHead, Duration gap)
      throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      served.client.call("PUT /archive/_doc/1", "{}");
      served.clock.advance(Duration.ofSeconds(30));
      if (millisAfterHead < 0) {
        other.call(method + " /archive/_doc/1", "{}");
        served.clock.advance(Duration.ofMillis(-millisAfterHead));
      }
      served.client.sendHead("PUT /archive/_doc/1", 2);
      if (millisAfterHead >= 0) {
        served.clock.advance(Duration.ofMillis(millisAfterHead));
        other.call(method + " /archive/_doc/1", "{}");
      }
      var newer = served.collection.stored("1").version();
      for (String burst : List.of("{", "}")) {
        served.clock.advance(gap);
        served.client.write(burst);
      }

      assertThat(served.client.read().status()).isEqualTo(429);
      assertThat(served.collection.stored("1").version()).isEqualTo(newer);
    }
  }

  @ParameterizedTest
  @CsvSource({"PUT, 1, 1500, 200", "DELETE, 1, 1500, 201", "PUT, 30, 5000, 200"})
  void aSlowPutReplacesAnOlderVersionAtTheFirstTry(
      String method, int ageSeconds, int gapMillis, int status) throws IOException {
    try (var served = Served.ready()) {
      served.client.call(method + " /archive/_doc/1", "{}");
      served.clock.advance(Duration.ofSeconds(ageSeconds));
      served.client.sendHead("PUT /archive/_doc/1", 2);
      for (String burst : List.of("{", "}")) {
        served.clock.advance(Duration.ofMillis(gapMillis));
        served.client.write(burst);
      }

      assertThat(served.client.read().status()).isEqualTo(status);
    }
  }

  /** The noop comes before the put's early read, or after it. */
  @ParameterizedTest
  @CsvSource({"50, false", "11000, false", "50, true", "11000, true"})
  void aSlowPutUndoesNoNoop(int millisAfterHead, boolean conditional) throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      served.client.call("PUT /archive/_doc/1", "{'title':'redacted'}");
      var read = served.collection.stored("1").version();
      String condition =
          "?if_seq_no=%d&if_primary_term=%d".formatted(read.seqNo(), read.primaryTerm());
      served.clock.advance(Duration.ofSeconds(30));
      served.client.sendHead("PUT /archive/_doc/1" + (conditional ? condition : ""), 2);
      served.clock.advance(Duration.ofMillis(millisAfterHead));
      assertThat(
              other
                  .call("POST /archive/_update/1", "{'doc':{'title':'redacted'}}")
                  .at("/result")
                  .asText())
          .isEqualTo("noop");
      served.clock.advance(Duration.ofSeconds(3));
      served.client.write("{}");

      assertThat(served.client.read().status()).isEqualTo(429);
      assertThat(served.collection.stored("1").version().writeId()).isEqualTo(read.writeId());
    }
  }

  @Test
  void aSlowPutWhoseFirstReadFailedUndoesNothingEither() throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      served.client.call("PUT /archive/_doc/1", "{}");
      served.collection.forcedRead = new Outcome.Refused(Outcome.Reason.OVERLOADED, "busy");
      served.client.sendHead("PUT /archive/_doc/1", 2);
      served.clock.advance(Duration.ofMillis(1_500));
      served.collection.forcedRead = null;
      other.call("PUT /archive/_doc/1", "{}");
      served.client.write("{");
      served.clock.advance(Duration.ofMillis(1_500));
      served.client.write("}");

      assertThat(served.client.read().status()).isEqualTo(429);
    }
  }

  @Test
  void aPutInBurstsCreatesADeletedIdAgainAtTheSecondTry() throws IOException {
    try (var served = Served.ready()) {
      for (int deletes = 0; deletes < 2; deletes++) {
        served.client.call("DELETE /archive/_doc/1");

        assertThat(putInBursts(served, "", () -> {})).isEqualTo(429);
        assertThat(putInBursts(served, "", () -> {})).isEqualTo(201);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"DELETE, 1, 429", "PUT, 1, 429", "PUT, 2, 201"})
  void aPutWhoseFirstGapOutlastsAClientsPatienceIsRefusedIfItsIdWasWritten(
      String method, String id, int status) throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      served.client.call("GET /archive");
      served.client.sendHead("PUT /archive/_doc/1", 2);
      served.clock.advance(Duration.ofSeconds(9));
      other.call(method + " /archive/_doc/" + id, "{}");
      served.client.write("{");
      served.clock.advance(Duration.ofSeconds(9));
      served.client.write("}");

      assertThat(served.client.read().status()).isEqualTo(status);
    }
  }

  @Test
  void aPutWhoseHeadWasHeldUpUndoesNoPutThatCameMeanwhile() throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      served.client.call("GET /archive");
      served.client.write("PUT /archive/_doc/1 HTTP/1.1\r\n");
      served.clock.advance(Duration.ofSeconds(3));
      other.call("PUT /archive/_doc/1", "{}");
      served.client.write("Content-Length: 2\r\n\r\n{");
      served.clock.advance(Duration.ofSeconds(7));
      served.client.write("}");

      assertThat(served.client.read().status()).isEqualTo(429);
    }
  }

  private static int putInBursts(Served served, String options, Runnable beforeTheLast)
      throws IOException {
    Duration gap = Duration.ofMillis(2_500);
    served.client.call("GET /archive");
    served.client.write(
        "PUT /archive/_doc/1?timeout=8s" + options + " HTTP/1.1\r\nContent-Length: 4\r\n\r\n");
    for (String burst : List.of("{", " ", " ")) {
      served.clock.advance(gap);
      served.client.write(burst);
    }
    served.clock.advance(gap);
    beforeTheLast.run();
    served.client.write("}");
    return served.client.read().status();
  }

  @Test
  @KnownBug("a-put-that-a-proxy-holds-undoes-a-later-delete")
  void aPutThatAProxyHeldWhileItsClientGaveUpDoesNotUndoADelete() throws IOException {
    try (var served = Served.ready()) {
      served.client.call("PUT /archive/_doc/1", "{}");

      putThroughAProxyThatHoldsItPastADelete(served, "");

      assertThat(served.client.call("GET /archive/_doc/1").status()).isEqualTo(404);
    }
  }

  @Test
  void aPutThatAProxyHeldCannotUndoADeleteIfItNamesWhatItReplaces() throws IOException {
    try (var served = Served.ready()) {
      var read = served.client.call("PUT /archive/_doc/1", "{}");
      String condition =
          "?if_seq_no=%s&if_primary_term=%s"
              .formatted(read.at("/_seq_no"), read.at("/_primary_term"));

      assertThat(putThroughAProxyThatHoldsItPastADelete(served, condition)).isEqualTo(409);
      assertThat(served.client.call("GET /archive/_doc/1").status()).isEqualTo(404);
    }
  }

  /** The proxy has the whole put when its client hangs up, and passes it on only later. */
  private static int putThroughAProxyThatHoldsItPastADelete(Served served, String options)
      throws IOException {
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var upstream = served.connect()) {
      String put =
          "PUT /archive/_doc/1%s HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}".formatted(options);
      try (var client = new Socket(proxy.getInetAddress(), proxy.getLocalPort())) {
        client.getOutputStream().write(put.getBytes(UTF_8));
      }
      served.client.call("DELETE /archive/_doc/1");

      try (var queued = proxy.accept()) {
        upstream.write(queued.getInputStream().readAllBytes());
      }
      return upstream.read().status();
    }
  }

  @Test
  void aBulkThatStoodStillUntilAStockClientWouldResendItGoesOnOnlyIfItIsOfTakedowns()
      throws IOException {
    try (var served = Served.ready()) {
      served.collection.stalledNanos = Duration.ofSeconds(26).toNanos();
      String line = "POST /archive/_bulk?timeout=1m";

      assertThat(served.client.call(line, BULK).at("/items/0/index/status").asInt()).isEqualTo(429);
      assertThat(served.collection.size()).isZero();
      assertThat(served.client.call(line, "{'takedown':{'_id':'1'}}\n").at("/errors").asText())
          .isEqualTo("false");
    }
  }

  @Test
  void aSlowBulkOverHttp10IsAnsweredEarlyAndAsksNotToBeBuffered() throws IOException {
    try (var served = Served.ready()) {
      served.collection.slowness = new CompletableFuture<>();
      served.client.write(
          "POST /archive/_bulk HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: %d\r\n\r\n"
              .formatted(BULK.length));
      served.client.write(BULK);
      awaitUntil(() -> served.collection.slowWrites.size() == 1);
      served.clock.advance(Duration.ofSeconds(3));

      assertThat(served.client.read().headers())
          .containsEntry("x-accel-buffering", "no")
          .containsEntry("connection", "close")
          .doesNotContainKeys("transfer-encoding", "content-length");
      served.collection.slowness.complete(null);

      var body = new StringBuilder();
      for (int next; (next = served.client.readByte()) >= 0; ) {
        body.append((char) next);
      }
      assertThat(new ObjectMapper().readTree(body.toString()).at("/items/0/index/status").asInt())
          .isEqualTo(201);
    }
  }

  @Test
  void theFirstPageOfALargeScrollIsAnsweredEarly() throws IOException {
    try (var served = Served.ready()) {
      var all = new Coverage(8, ShardSet.range(0, 8));
      var count = new Answer.Found(new Finding.Ranked(List.of(), 500_000, true, List.of()), all);
      var listed = new CompletableFuture<Answer>();
      var listing = new CompletableFuture<Void>();
      served.collection.onSearch =
          search -> {
            boolean counts = search.countUpTo() > 0;
            served.collection.forcedAnswer =
                counts ? CompletableFuture.completedFuture(count) : listed;
            var _ = counts || listing.complete(null);
          };
      served.client.write("GET /archive/_search?scroll=1m HTTP/1.0\r\n\r\n");
      listing.join();
      served.clock.advance(Duration.ofSeconds(3));

      assertThat(served.client.read().headers()).containsEntry("x-accel-buffering", "no");
      listed.complete(new Answer.Found(Finding.Ranked.of(List.of()), all));

      var body = new StringBuilder();
      for (int next; (next = served.client.readByte()) >= 0; ) {
        body.append((char) next);
      }
      assertThat(new ObjectMapper().readTree(body.toString()).has("_scroll_id")).isTrue();
    }
  }

  /** Such a body ends with its connection, so a proxy would pass a plain close on as success. */
  @Test
  void anEarlyAnswerOverHttp10IsResetIfTheNodeStopsBeforeItIsWhole() throws IOException {
    try (var served = Served.ready()) {
      served.collection.slowness = new CompletableFuture<>();
      served.client.write(
          "POST /archive/_bulk HTTP/1.0\r\nContent-Length: %d\r\n\r\n".formatted(BULK.length));
      served.client.write(BULK);
      awaitUntil(() -> served.collection.slowWrites.size() == 1);
      served.clock.advance(Duration.ofSeconds(3));
      assertThat(served.client.read().status()).isEqualTo(200);

      served.stop();

      assertThatExceptionOfType(SocketException.class)
          .isThrownBy(
              () -> {
                while (!served.client.closedByServer()) {
                  // Spaces.
                }
              });
    }
  }

  @Test
  void aPutWhoseBodyKeepsComingLongAfterAShortWaitIsStored() throws Exception {
    try (var served = Served.withRoom(1 << 20, Duration.ofMinutes(5))) {
      String start = "{\"notes\":\"" + "x".repeat(40_000);
      int seconds = 10;
      try (var hog = served.connect()) {
        hog.sendHead("PUT /archive/_doc/hog", 400_000);
        hog.write(new byte[200_000]);
        awaitUntil(() -> served.held("small writes") == 200_000);
        served.client.sendHead("PUT /archive/_doc/1", start.length() + seconds + 2L);
        served.client.write(start);
        awaitUntil(() -> served.waitingForRoom("small writes") == 1);
      }
      for (int i = 0; i < seconds; i++) {
        served.clock.advance(Duration.ofSeconds(1));
        served.client.write("x");
      }
      served.client.write("\"}");

      assertThat(served.client.read().status()).isEqualTo(201);
    }
  }
}
