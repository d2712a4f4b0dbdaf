package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import quillstone.api.RawClient.Reply;
import quillstone.http.Access;
import quillstone.http.Caller;
import quillstone.http.HttpServer.Settings;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;

class ServerTest {
  private static final byte[] NO_BODY = new byte[0];
  private static final int BUDGET = 1 << 20;

  @Test
  void answers503UntilReady() throws IOException {
    try (var served = Served.starting()) {
      assertThat(served.client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(503);
      served.server.ready();
      assertThat(served.client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(201);
    }
  }

  @Test
  void aWriteThatCrossesTheCloseOfItsIdleConnectionIsRefused() throws IOException {
    try (var served = Served.ready()) {
      assertThat(served.client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(201);

      served.stop();
      var refusal = served.client.call("PUT /archive/_doc/2", "{}");

      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.headers()).containsEntry("connection", "close");
    }
  }

  @Test
  void pipelinedRequestsTakeEffectAndAreAnsweredInOrder() throws IOException {
    try (var served = Served.ready()) {
      var slow = new CompletableFuture<Response>();
      served.server.serve(List.of(Route.of("GET", "/_slow", Access.READ, _ -> slow)));
      served.client.send("GET /_slow", NO_BODY);
      for (int i = 0; i < 100; i++) {
        // Every other one is large, and so is parsed on another thread.
        served.client.send("PUT /archive/_doc/1", document(i, i % 2 == 0 && i < 4 ? 20_000 : 1));
        served.client.send("GET /archive/_doc/1?_source=pages", NO_BODY);
      }
      slow.complete(Response.text("first"));

      assertThat(served.client.read().body()).isEqualTo("first");
      for (int i = 0; i < 100; i++) {
        assertThat(served.client.read().status()).isIn(200, 201);
        assertThat(served.client.read().at("/_source/pages").asInt()).isEqualTo(i);
      }
    }
  }

  @Test
  void aLargeBodyBeingParsedDelaysNoSearchOnTheSameEventLoop() throws IOException {
    try (var served = Served.ready();
        var loader = served.connect()) {
      var parsing = new CompletableFuture<Void>();
      var finish = new CompletableFuture<Response>();
      Route.Handler blocks =
          Route.Handler.now(
              _ -> {
                parsing.complete(null);
                return finish.join();
              });
      served.server.serve(List.of(Route.of("PUT", "/_parse", Access.WRITE, blocks)));
      loader.send("PUT /_parse", new byte[100_000]);
      parsing.join();

      assertThat(served.client.call("GET /_search").status()).isEqualTo(200);
      finish.complete(Response.acknowledged());
      assertThat(loader.read().status()).isEqualTo(200);
    }
  }

  @Test
  void invitesABodyOnlyIfItCouldBeTaken() throws IOException {
    try (var served = Served.ready()) {
      served.client.sendHead("PUT /archive/_doc/1", 2, "Expect: 100-continue");
      assertThat(served.client.read().status()).isEqualTo(100);
      served.client.write("{}");
      assertThat(served.client.read().status()).isEqualTo(201);

      served.client.sendHead("POST /_bulk", 1L << 40, "Expect: 100-continue");
      assertThat(served.client.read().status()).isEqualTo(413);
      assertThat(served.client.closedByServer()).isTrue();
    }
  }

  @Test
  void refusesAHugeBodyBeforeItArrivesAndKeepsTheConnection() throws IOException {
    try (var served = Served.ready()) {
      served.client.sendHead("POST /_search", 3 << 20);
      assertThat(served.client.read().reason()).contains("at most 2097152 bytes");
      served.client.write(new byte[3 << 20]);
      assertThat(served.client.call("GET /_search").status()).isEqualTo(200);
    }
  }

  @Test
  void takesChunkedAndGzippedBodiesWithinTheLimit() throws IOException {
    try (var served = Served.ready()) {
      RawClient client = served.client;
      client.write("PUT /archive/_doc/1 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
      client.write("1\r\n{\r\n1\r\n}\r\n0\r\n\r\n");
      assertThat(client.read().status()).isEqualTo(201);

      String gzip = "Content-Encoding: gzip";
      byte[] filing = document(7, 5_000_000);
      assertThat(client.call("PUT /archive/_doc/2", gzip(filing), gzip).status()).isEqualTo(201);
      assertThat(client.call("GET /archive/_doc/2").body()).contains(new String(filing, UTF_8));
      assertThat(client.call("POST /_search", gzip(filing), gzip).status()).isEqualTo(413);
      assertThat(client.call("POST /_search", "{}", gzip).reason()).contains("not valid gzip");
      assertThat(client.call("POST /_search", "{}", "Content-Encoding: br").status())
          .isEqualTo(415);
    }
  }

  @Test
  void largeBodiesPastTheBudgetWaitUntilADeadClientGivesItBack() throws IOException {
    try (var served =
        Served.ready(
            s -> new Settings(s.address(), null, s.authenticator(), 9, 4 * BUDGET, s.stall()))) {
      // Single puts have a quarter of the room of bulks.
      byte[] large = document(1, 600_000);
      var answers = new ArrayList<CompletableFuture<Integer>>();
      try (var stalled = served.connect();
          var overdrawn = served.connect()) {
        for (var client : List.of(stalled, overdrawn)) {
          client.sendHead("PUT /archive/_doc/1", large.length + 1L);
          client.write(large);
          awaitHeld(served, "writes", large.length * (client == stalled ? 1L : 2L));
        }
        for (int i = 0; i < 4; i++) {
          answers.add(
              CompletableFuture.supplyAsync(() -> put(served, large), Thread::startVirtualThread));
        }
        await().until(() -> gauge(served, "quillstone.http.uploads.waiting") == 4);

        assertThat(gauge(served, "quillstone.http.bytes.in.flight"))
            .isLessThan(2.0 * large.length + 4 * (128 << 10));
        assertThat(served.client.call("POST /archive/_takedown/3").status()).isEqualTo(200);
        String takedowns = "{'takedown':{'_id':'3'}}\n".repeat(1_000);
        assertThat(served.client.call("POST /archive/_bulk", takedowns).status()).isEqualTo(200);
        assertThat(answers).noneMatch(CompletableFuture::isDone);
      }
      assertThat(answers).map(CompletableFuture::join).isSubsetOf(200, 201);
      awaitHeld(served, "writes", 0);

      assertThat(served.client.call("POST /archive/_mget", "{'ids':[2,2,2,2,2,2,2,2]}").reason())
          .contains("ask for fewer");
      assertThat(served.client.call("GET /archive/_doc/2").status()).isEqualTo(200);
      awaitHeld(served, "writes", 0);
      awaitHeld(served, "responses", 0);
    }
  }

  @Test
  void manyBodiesThatEachNearlyFillTheBudgetAreAllTaken() throws IOException {
    try (var served =
        Served.ready(
            s -> new Settings(s.address(), null, s.authenticator(), 9, 4 * BUDGET, s.stall()))) {
      // Single puts have a quarter of the room of bulks.
      byte[] large = document(1, BUDGET - 1_000);
      var answers = new ArrayList<CompletableFuture<Integer>>();
      for (int i = 0; i < 8; i++) {
        answers.add(
            CompletableFuture.supplyAsync(() -> put(served, large), Thread::startVirtualThread));
      }
      assertThat(answers).map(CompletableFuture::join).isSubsetOf(200, 201);
      awaitHeld(served, "writes", 0);
    }
  }

  private static int put(Served served, byte[] source) {
    try (var client = served.connect()) {
      return client.call("PUT /archive/_doc/2", source).status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double gauge(Served served, String name) {
    return served.meters.get(name).tag("of", "writes").gauge().value();
  }

  @Test
  void closesConnectionsPastTheLimit() throws IOException {
    try (var served =
        Served.ready(
            s -> new Settings(s.address(), null, s.authenticator(), 1, BUDGET, s.stall()))) {
      assertThat(served.client.call("GET /_search").status()).isEqualTo(200);
      try (var extra = served.connect()) {
        assertThat(extra.closedByServer()).isTrue();
      }
    }
  }

  @Test
  void answersWhatIsNotHttpWithA400AfterEarlierAnswers() throws IOException {
    try (var served = Served.ready()) {
      served.client.write("GET /_search HTTP/1.1\r\n\r\nGET /" + "x".repeat(17_000) + "\r\n\r\n");
      assertThat(served.client.read().status()).isEqualTo(200);
      assertThat(served.client.read().reason()).contains("not valid HTTP", "16384");
    }
  }

  @Test
  void namesAnUnknownPathMethodOrParameter() throws IOException {
    try (var served = Served.ready()) {
      assertThat(served.client.call("GET /_snapshot").reason()).contains("[/_snapshot]");
      assertThat(served.client.call("DELETE /_search").status()).isEqualTo(405);
      assertThat(served.client.call("GET /_search?route=a").reason()).contains("[route]");
      assertThat(served.client.call("GET /archive/_doc/%FF").reason()).contains("UTF-8");
      assertThat(served.client.call("GET /other/_search").status()).isEqualTo(404);
      assertThat(served.client.call("HEAD /archive").status()).isEqualTo(200);
      assertThat(served.client.call("GET /_search?pretty").body()).contains("\n  \"took\" : ");
    }
  }

  @Test
  void eachRouteAndEachBulkActionNeedsItsOwnAccess() throws IOException {
    var loader = new Caller("loader", Set.of(Access.WRITE));
    try (var served = Served.ready(s -> s.secured(null, key -> "k".equals(key) ? loader : null))) {
      RawClient client = served.client;
      String key = "Authorization: k";
      assertThat(client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(401);
      assertThat(client.call("PUT /archive/_doc/1", "{}", key).status()).isEqualTo(201);
      assertThat(client.call("GET /archive/_doc/1", "", key).status()).isEqualTo(403);
      assertThat(client.call("POST /archive/_takedown/1", "", key).status()).isEqualTo(403);
      Reply bulk = client.call("POST /archive/_bulk", "{'takedown':{'_id':'1'}}\n", key);
      assertThat(bulk.at("/items/0/takedown/status").asInt()).isEqualTo(403);
      assertThat(served.collection.stored("1").action()).isEqualTo(Action.PUT);
    }
  }

  @Test
  void aKeyThatIsRevokedWhileItsRequestIsOnItsWayDoesNothing() throws IOException {
    var feed = new AtomicReference<>(new Caller("feed", Set.of(Access.WRITE)));
    try (var served = Served.ready(s -> s.secured(null, _ -> feed.get()))) {
      RawClient client = served.client;
      for (int status : new int[] {201, 401}) {
        client.sendHead("PUT /archive/_doc/" + status, 2, "Expect: 100-continue");
        assertThat(client.read().status()).isEqualTo(100);
        if (status == 401) {
          feed.set(null);
        }
        served.clock.advance(Duration.ofSeconds(2));

        client.write("{}");

        assertThat(client.read().status()).isEqualTo(status);
      }
      assertThat(served.collection.size()).isOne();
    }
  }

  @Test
  void aPageOfAnotherSiteCannotTakeADocumentDown() throws IOException {
    try (var served = Served.ready()) {
      String line = "POST /archive/_takedown/1";
      assertThat(served.client.call(line, "", "Origin: http://a.test").status()).isEqualTo(403);
      assertThat(served.client.call(line, "", "Sec-Fetch-Site: same-site").status()).isEqualTo(403);
      for (String claim : List.of("X-Forwarded-Host: a.test", "Sec-Fetch-Site: cross-site")) {
        assertThat(served.client.call(line, "", "Origin: http://a.test", claim).status())
            .isEqualTo(403);
      }
      assertThat(served.client.call(line, "", "Origin: http://localhost").status()).isEqualTo(200);
    }
  }

  @Test
  void theConsoleCanBehindAProxyOverPlainHttp() throws IOException {
    try (var served = Served.ready()) {
      var reply =
          served.client.call(
              "POST /archive/_takedown/1",
              "",
              "Origin: http://a.test",
              "Quillstone-Same-Origin: 1");

      assertThat(reply.status()).isEqualTo(200);
    }
  }

  @Test
  void aPageThatPointsItsOwnNameAtLoopbackCannotRead() throws IOException {
    try (var served = Served.ready()) {
      served.client.write("GET /archive/_search HTTP/1.1\r\nHost: a.test:9400\r\n\r\n");
      assertThat(served.client.read().status()).isEqualTo(403);
    }
  }

  @Test
  void closingLetsARunningRequestFinish() throws IOException {
    try (var served = Served.ready();
        var other = served.connect()) {
      var begun = new CompletableFuture<Void>();
      var answer = new CompletableFuture<Response>();
      Route.Handler slow =
          _ -> {
            begun.complete(null);
            return answer;
          };
      served.server.serve(List.of(Route.of("PUT", "/_slow", Access.WRITE, slow)));
      served.client.send("PUT /_slow", NO_BODY);
      assertThat(other.call("GET /_search").status()).isEqualTo(200);
      begun.join();
      var closed = CompletableFuture.runAsync(served.server::close);
      await().until(() -> other.call("GET /_search").headers().containsKey("connection"));
      answer.complete(Response.acknowledged());

      assertThat(served.client.read().status()).isEqualTo(200);
      closed.join();
    }
  }

  private static void awaitHeld(Served served, String of, long bytes) {
    var gauge = served.meters.get("quillstone.http.bytes.in.flight").tag("of", of).gauge();
    await().until(() -> (long) gauge.value() == bytes);
  }

  private static byte[] document(int pages, int padding) {
    return ("{\"pages\":" + pages + ",\"note\":\"" + "x".repeat(padding) + "\"}").getBytes(UTF_8);
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    var zipped = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(zipped)) {
      out.write(bytes);
    }
    return zipped.toByteArray();
  }
}
