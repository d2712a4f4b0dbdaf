package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientTest {
  private static final byte[] SOURCE = "{}".getBytes(UTF_8);
  private static final String REFUSAL =
      "{\"error\":{\"type\":\"unavailable_shards_exception\"},\"status\":503}";
  private static final HttpHandler SILENCE = _ -> {};
  private static final HttpHandler HANG_UP = HttpExchange::close;

  /** It outlasts the test, so a call that waits for a stopped coordinator fails that. */
  private static final Request PATIENT_SEARCH =
      Request.read("/archive/_search", SOURCE).withTimeout(Duration.ofMinutes(2));

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> received = new CopyOnWriteArrayList<>();
  private Client client;

  @AfterEach
  void stop() {
    if (client != null) {
      client.close();
    }
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anIdStaysOnePathSegmentAndAReasonOneString() throws IOException {
    client = new Client(ClientOptions.of(List.of(server(status(200)))).withApiKey("k"));

    client.put("a/b c?d=é\r\n", SOURCE, 7).join();
    client.takedown("x", "\"sealed\"").join();

    assertThat(received)
        .containsExactly(
            "PUT /archive/_doc/a%2Fb%20c%3Fd%3D%C3%A9%0D%0A?version_type=external&version=7"
                + " ApiKey k {}",
            "POST /archive/_takedown/x ApiKey k {\"reason\":\"\\\"sealed\\\"\"}");
  }

  @Test
  void anIdThatAProxyCouldMisreadIsTakenDownInABody() throws IOException {
    String item = "{\"items\":[{\"takedown\":{\"_id\":\"/a\",\"status\":%d}}]}";
    connectToThreeThatInTurn(reply(200, item.formatted(503)), reply(200, item.formatted(429)));

    Response response = client.takedown("/a", "sealed").join();

    assertThat(response.status()).isEqualTo(429);
    assertThat(response.json().path("_id").asText()).isEqualTo("/a");
    assertThat(received)
        .hasSize(2)
        .containsOnly(
            "POST /archive/_bulk null {\"takedown\":{\"reason\":\"sealed\",\"_id\":\"/a\"}}\n");
  }

  @Test
  void theAttemptsForOnePageOfAScrollShareANumber() throws IOException {
    var numbers = new CopyOnWriteArrayList<String>();
    HttpHandler firstIsLost =
        exchange -> {
          numbers.add(exchange.getRequestHeaders().getFirst("Quillstone-Call"));
          (numbers.size() == 1 ? HANG_UP : status(200)).handle(exchange);
        };
    var nodes = List.of(server(firstIsLost), server(firstIsLost));
    client = new Client(ClientOptions.of(nodes).withHedging(false));
    Request page = Request.read("/_search/scroll", SOURCE);

    client.send(page).join();
    client.send(page).join();

    assertThat(numbers.getFirst()).isEqualTo(numbers.get(1)).isNotEqualTo(numbers.get(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {502, 504})
  void aReadGoesElsewhereIfAProxySaysThatItsNodeIsDead(int status) throws IOException {
    var nodes = List.of(server(reply(status, "<html>")), server(status(200)));
    client = new Client(ClientOptions.of(nodes).withHedging(false));

    for (int i = 0; i < 40; i++) {
      assertThat(client.get("a").join().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"502 | <html>", "200 | {\"items\":[{\"index\":{\"status\":503}}]}"})
  void writesAvoidACoordinatorThatCannotServeUntilItIsReady(int status, String body)
      throws IOException {
    var broken = new AtomicBoolean(true);
    HttpHandler unready = reply(status == 200 ? 503 : status, REFUSAL);
    HttpHandler failing =
        exchange -> {
          boolean probe = exchange.getRequestMethod().equals("GET");
          (broken.get() ? (probe ? unready : reply(status, body)) : reply(200, "mended"))
              .handle(exchange);
        };
    client = new Client(ClientOptions.of(List.of(server(failing), server(reply(200, "sound")))));
    Supplier<String> write = () -> client.bulk(SOURCE).join().text();

    // By chance alone, so many in a row would take longer than the test may.
    for (int inARow = 0; inARow < 40; ) {
      inARow = write.get().equals("sound") ? inARow + 1 : 0;
    }
    broken.set(false);

    assertThat(Stream.generate(write).anyMatch("mended"::equals)).isTrue();
  }

  @Test
  void aCertificateMayHaveTrailingSpacesAndABadOneIsNamed(@TempDir Path folder) throws IOException {
    String pem =
        """
        -----BEGIN CERTIFICATE-----
        MIIBdDCCARugAwIBAgIUXonKf6T2T777YAvG4L7MDsLRBsYwCgYIKoZIzj0EAwIw
        DzENMAsGA1UEAwwEdGVzdDAgFw0yNzAxMTAxNzI0NTlaGA8yMTI2MTIxNzE3MjQ1
        OVowDzENMAsGA1UEAwwEdGVzdDBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABLpL
        vVlsp8tivAE648ahFTbPMktbuE2VS72ZpBRMlkLLq1fjSwcJmnwtRHGrXld/q08l
        1yYEfk+tG2v8A5Qer5WjUzBRMB0GA1UdDgQWBBSDRlz7+QV39OuDroe2P6VDD9j5
        LTAfBgNVHSMEGDAWgBSDRlz7+QV39OuDroe2P6VDD9j5LTAPBgNVHRMBAf8EBTAD
        AQH/MAoGCCqGSM49BAMCA0cAMEQCIAtLel5XU3fjl45v5Rv3lcz0OzK/ZLxyc04S
        cYK7DUhmAiBpmU9Lo4Rn7ImMVdtToimXPbTxbianjD1BBLklY+UlyA==
        -----END CERTIFICATE-----
        """;
    Path spaced = Files.writeString(folder.resolve("spaced.pem"), pem.replace("\n", " \r\n"));
    ClientOptions options = ClientOptions.of(List.of(URI.create("https://localhost")));

    assertThat(options.withCredentials(spaced, null).tls()).isNotNull();
    for (String text : List.of("", "no certificate")) {
      Path bad = Files.writeString(folder.resolve("bad.pem"), text);
      assertThat(catchThrowable(() -> options.withCredentials(bad, null)))
          .hasMessageContaining("bad.pem");
    }
  }

  @Test
  void anEscapedIdIsRepeatedInAHeader() throws IOException {
    connectToThreeThatInTurn(
        exchange ->
            reply(200, "" + exchange.getRequestHeaders().getFirst("Quillstone-Last-Segment"))
                .handle(exchange));

    assertThat(client.delete("/a", 7).join().text()).isEqualTo("%2Fa");
  }

  @Test
  void aStringOfAnyLengthThatTheClusterStoresIsRead() {
    byte[] body = ("{\"pdf\":\"" + "x".repeat(21_000_000) + "\"}").getBytes(UTF_8);

    assertThat(new Response(200, body).json().get("pdf").asText().length()).isEqualTo(21_000_000);
  }

  @Test
  void aBulkOutlastsItsTimeoutWhileTheClusterSendsSpaces() throws IOException {
    Duration timeout = Duration.ofSeconds(5);
    HttpHandler atWork =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          long endNanos = System.nanoTime() + timeout.plusSeconds(1).toNanos();
          while (System.nanoTime() - endNanos < 0) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(50_000_000);
          }
          exchange.getResponseBody().write(SOURCE);
          exchange.close();
        };
    client = new Client(ClientOptions.of(List.of(server(atWork))));

    var bulk = client.sendPatiently(Request.write("POST", "/_bulk", SOURCE).withTimeout(timeout));

    assertThat(bulk.join().text()).endsWith(" {}");
  }

  @Test
  void aBulkOutlastsItsTimeoutWhileItsBodyIsBeingRead() throws IOException {
    Duration timeout = Duration.ofSeconds(5);
    byte[] body = new byte[(48 << 20) + 1];
    new Random(1).nextBytes(body);
    var sum = new CRC32();
    sum.update(body);
    HttpHandler readsSlowly =
        exchange -> {
          var read = new CheckedInputStream(exchange.getRequestBody(), new CRC32());
          for (int piece = 0; piece < 60; piece++) {
            read.skipNBytes(1 << 19);
            LockSupport.parkNanos(100_000_000);
          }
          read.transferTo(OutputStream.nullOutputStream());
          boolean whole = read.getChecksum().getValue() == sum.getValue();
          exchange.sendResponseHeaders(whole ? 200 : 400, -1);
          exchange.close();
        };
    URI address = server(SILENCE);
    servers.getLast().createContext("/_bulk", readsSlowly);
    client = new Client(ClientOptions.of(List.of(address)));

    var bulk = client.sendPatiently(Request.write("POST", "/_bulk", body).withTimeout(timeout));

    assertThat(bulk.join().status()).isEqualTo(200);
  }

  @Test
  void aBulkIsGivenUpOnceItsAnswerFallsSilent() throws IOException {
    HttpHandler stalls =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(' ');
          exchange.getResponseBody().flush();
        };
    client = new Client(ClientOptions.of(List.of(server(stalls))));
    var bulk = Request.write("POST", "/_bulk", SOURCE).withTimeout(Duration.ofSeconds(1));

    assertThat(failure(client.sendPatiently(bulk))).hasMessageContaining("no answer within");
  }

  @Test
  void cancellingAWriteHangsUp() throws IOException {
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = URI.create("http://127.0.0.1:" + node.getLocalPort());
      client = new Client(ClientOptions.of(List.of(address)));
      CompletableFuture<Response> bulk = client.bulk(SOURCE);
      try (var connection = node.accept()) {
        assertThat(connection.getInputStream().read()).isEqualTo('P');

        bulk.cancel(false);

        // Well under the 30 s after which it would give up by itself.
        connection.setSoTimeout(15_000);
        assertThat(connection.getInputStream().readAllBytes()).endsWith(SOURCE);
      }
    }
  }

  @Test
  void anInterimResponseIsNotTheAnswer() throws IOException {
    String hintThenAnswer =
        "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
            + "HTTP/1.1 400 Bad Request\r\nContent-Length: 2\r\n\r\n{}";

    Response put =
        answeredWith(hintThenAnswer, Request.write("PUT", "/archive/_doc/a", SOURCE)).join();

    assertThat(put.status()).isEqualTo(400);
    assertThat(put.text()).isEqualTo("{}");
  }

  @Test
  void theAnswerToAHeadHasNoBodyWhateverLengthItGives() throws IOException {
    var head = Request.write("HEAD", "/archive", new byte[0]);

    assertThat(answeredWith("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", head).join().body())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 2\r\n\r\n{}",
        "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n"
      })
  void anAnswerCountsOnlyIfItIsWhole(String rest) throws IOException {
    var put = Request.write("PUT", "/archive/_doc/a", SOURCE);
    String whole = "HTTP/1.1 200 OK\r\n" + rest;

    assertThat(answeredWith(whole, put).join().text()).isEqualTo("{}");
    assertThat(failure(answeredWith(whole.substring(0, whole.indexOf('}')), put)).sent()).isTrue();
  }

  @Test
  void noKeyOrMethodCanAddAHeader() throws IOException {
    var options = ClientOptions.of(List.of(server(status(200))));
    client = new Client(options);
    try (var keyed = new Client(options.withApiKey("k\r\nOther: 1"))) {
      assertThat(failure(keyed.get("a")).sent()).isFalse();
    }
    var smuggled = Request.write("GET / HTTP/1.1\r\nOther:", "/", SOURCE);

    assertThat(failure(client.send(smuggled)).sent()).isFalse();
    assertThat(received).isEmpty();
  }

  @Test
  void aWriteThatReachesOnlyAnotherClusterFailsUnsent() throws IOException {
    String wrong = "{\"error\":{\"type\":\"wrong_cluster_exception\"},\"status\":421}";
    HttpHandler ofB =
        exchange ->
            ("a".equals(exchange.getRequestHeaders().getFirst("Quillstone-Cluster"))
                    ? reply(421, wrong)
                    : status(200))
                .handle(exchange);
    client = new Client(ClientOptions.of(List.of(server(ofB), server(ofB))).withCluster("a"));

    NoAnswerException failure = failure(client.takedown("x", ""));

    assertThat(failure).hasMessageContaining("another cluster");
    assertThat(failure.sent()).isFalse();
    assertThat(received).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"/archive/_search, 503", "/archive/_search?timeout=1m, 200"})
  void aSearchThatHasSpentTheClustersDeadlineIsNotSentAgain(String target, int status)
      throws IOException {
    var calls = new AtomicInteger();
    HttpHandler lateAtFirst =
        exchange -> {
          if (calls.getAndIncrement() > 0) {
            status(200).handle(exchange);
            return;
          }
          for (long end = System.nanoTime() + Call.SPENT_NANOS; System.nanoTime() < end; ) {
            LockSupport.parkNanos(end - System.nanoTime());
          }
          reply(503, "{\"coverage\":{\"partial\":true}}").handle(exchange);
        };
    var both = List.of(server(lateAtFirst), server(lateAtFirst));
    client = new Client(ClientOptions.of(both).withHedging(false));

    assertThat(client.send(Request.read(target, SOURCE)).join().status()).isEqualTo(status);
  }

  @Test
  void aReadIsHedgedPastTwoSilentCoordinators() throws IOException {
    connectToThreeThatInTurn(SILENCE, SILENCE, status(200));

    assertThat(client.search("{}").join().status()).isEqualTo(200);
    assertThat(client.hedges()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void aHedgesRefusalDoesNotWaitForAStoppedCoordinator(int status) throws IOException {
    connectToServersOfWhichTheFirstCalledAreStopped(2, 1, status(status));

    assertThat(client.send(PATIENT_SEARCH).join().status()).isEqualTo(status);
  }

  @Test
  void aHedgesRefusalWaitsForACoordinatorThatIsOnlySlow() throws IOException {
    var slow = new CompletableFuture<HttpExchange>();
    var probes = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            status(200).handle(exchange);
            if (probes.incrementAndGet() == 8) {
              status(200).handle(slow.join());
            }
          } else if (!slow.complete(exchange)) {
            status(429).handle(exchange);
          }
        };
    client = new Client(ClientOptions.of(List.of(server(handler), server(handler))));
    IntStream.range(0, 2).forEach(each -> client.sendTo(each, Request.read("/")).join());

    assertThat(client.send(PATIENT_SEARCH).join().status()).isEqualTo(200);
  }

  @Test
  void aReadGoesPastAnyNumberOfStoppedCoordinators() throws IOException {
    connectToServersOfWhichTheFirstCalledAreStopped(5, 4, status(200));

    assertThat(client.send(PATIENT_SEARCH).join().status()).isEqualTo(200);
  }

  @Test
  void moreReadsThanTheHedgeBudgetAllowsLeaveAStoppedCoordinator() throws IOException {
    connectToServersOfWhichTheFirstCalledAreStopped(2, 1, status(200));

    var calls = IntStream.range(0, 90).mapToObj(_ -> client.send(PATIENT_SEARCH)).toList();

    assertThat(calls).allMatch(call -> call.join().status() == 200);
  }

  @Test
  void aLaterAttemptSaysHowLongItsCallHasRun() throws IOException {
    var elapsed = new CopyOnWriteArrayList<String>();
    HttpHandler second =
        exchange -> {
          elapsed.add(exchange.getRequestHeaders().getFirst("Quillstone-Elapsed-Millis"));
          (elapsed.size() == 1 ? HANG_UP : status(200)).handle(exchange);
        };
    client =
        new Client(ClientOptions.of(List.of(server(second), server(second))).withHedging(false));

    assertThat(client.search("{}").join().status()).isEqualTo(200);
    assertThat(elapsed.getFirst()).isNull();
    assertThat(elapsed.getLast()).matches("\\d+");
  }

  @Test
  void aReadIsSentAgainAfterAHangUp() throws IOException {
    connectToThreeThatInTurn(HANG_UP, status(200), status(200));

    assertThat(client.get("a").join().status()).isEqualTo(200);
  }

  @Test
  void aSilentWriteIsNeverHedged() throws IOException {
    connectToThreeThatInTurn(SILENCE, status(200), status(200));
    Request write = Request.write("PUT", "/archive/_doc/a", SOURCE);

    assertThat(failure(client.send(write.withTimeout(Duration.ofSeconds(2)))).sent()).isTrue();
    assertThat(received).hasSize(1);
  }

  @Test
  void aRefusedWriteGoesElsewhereButOneInDoubtDoesNot() throws IOException {
    connectToThreeThatInTurn(reply(503, REFUSAL), HANG_UP, status(200));

    assertThat(failure(client.put("a", SOURCE)).sent()).as("the 503 must not be shown").isTrue();
    assertThat(received).hasSize(2);
  }

  @Test
  void aWriteGoesRoundNodesThatHaveJustWokenAndDoubtItsClient() throws IOException {
    HttpHandler woken =
        reply(429, "{\"error\":{\"reason\":\"so long that its client may have given up\"}}");
    connectToThreeThatInTurn(woken, woken, status(201));

    assertThat(client.put("a", SOURCE).join().status()).isEqualTo(201);
  }

  @Test
  void anUnknownOutcomeAndAnOverloadAreLeftToTheCaller() throws IOException {
    connectToThreeThatInTurn(status(500), status(429), status(200));

    assertThat(client.put("a", SOURCE).join().status()).isEqualTo(500);
    assertThat(client.put("a", SOURCE).join().status()).isEqualTo(429);
  }

  @Test
  void searchesAndPutsAreHeldBackInOverloadButRemovalsNeverAre() throws IOException {
    client = new Client(ClientOptions.of(List.of(server(status(429)))));

    for (int i = 0; i < 200; i++) {
      assertThat(client.search("{}").join().status()).isEqualTo(429);
      assertThat(client.put("a", SOURCE).join().status()).isEqualTo(429);
    }
    assertThat(received).hasSizeLessThan(200);
    received.clear();
    for (int i = 0; i < 100; i++) {
      client.delete("a").join();
      client.takedown("a", "sealed").join();
    }
    assertThat(received).hasSize(200);
  }

  @Test
  void inOverloadASearchIsRefusedAtTheClustersDeadlineUnlessItNamesItsOwn() throws IOException {
    HttpHandler refusing = reply(429, "{\"default_timeout_millis\":20}");
    HttpHandler handler =
        exchange -> (received.getLast().contains("slow") ? SILENCE : refusing).handle(exchange);
    client = new Client(ClientOptions.of(List.of(server(handler))));
    var plain = client.search("{\"slow\":1}");
    var patient = client.search("{\"slow\":1,\"timeout\":\"1m\"}");

    while (!plain.isDone()) {
      client.search("{}").join();
    }

    assertThat(plain.join().status()).isEqualTo(429);
    assertThat(patient).isNotDone();
  }

  @Test
  void aWriteThatCannotConnectGoesElsewhere() throws IOException {
    client = new Client(ClientOptions.of(List.of(server(status(201)), stoppedServer())));

    assertThat(IntStream.range(0, 20).map(_ -> client.put("a", SOURCE).join().status()))
        .containsOnly(201);
    assertThat(failure(client.sendTo(1, Request.read("/"))).sent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "upstream connect error", "{\"error\":{\"code\":503},\"status\":503}", "[]"})
  void aWriteThatAProxyAnswersWith503IsInDoubt(String body) throws IOException {
    connectToThreeThatInTurn(reply(503, body), reply(503, body), status(200));

    assertThat(failure(client.put("a", SOURCE)).sent()).isTrue();
    assertThat(received).hasSize(1);
    assertThat(client.get("a").join().status()).as("a read goes elsewhere").isEqualTo(200);
  }

  @Test
  void onlyTheClustersOwn404AcknowledgesADelete() throws IOException {
    connectToThreeThatInTurn(reply(404, "<html>"), reply(404, "{\"_id\":\"a\"}"));

    assertThat(failure(client.delete("a"))).hasMessageContaining("404");
    assertThat(client.delete("a").join().status()).isEqualTo(404);
  }

  @Test
  void noIdIsEscapedIntoAnother() {
    assertThat(Request.escape("..")).isEqualTo("%2E%2E");
    assertThat(catchThrowable(() -> Request.escape("a\ud800"))).hasMessageContaining("surrogate");
  }

  @Test
  void aKeyFileIsReadAsAnEditorSavesIt(@TempDir Path folder) throws IOException {
    var options = ClientOptions.of(List.of(URI.create("http://127.0.0.1:1")));
    Path file = Files.writeString(folder.resolve("key"), "\uFEFF0a1b\r\n");
    assertThat(options.withCredentials(null, file).apiKey()).isEqualTo("0a1b");

    for (byte[] bad : List.of("0a1b".getBytes(UTF_16), "\"0a1b\"".getBytes(UTF_8), new byte[0])) {
      Files.write(file, bad);
      assertThat(catchThrowable(() -> options.withCredentials(null, file)))
          .hasMessageContaining("must hold an API key");
    }
  }

  @Test
  void closingFailsTheCallsThatAreOutAndAnyLaterOnes() throws IOException {
    client = new Client(ClientOptions.of(List.of(server(SILENCE))));
    CompletableFuture<Response> call = client.get("a");

    client.close();

    assertThat(call).isCompletedExceptionally();
    assertThat(failure(client.get("a")).sent()).isFalse();
  }

  /** The nth request to reach any of the three servers is given to the nth handler. */
  private void connectToThreeThatInTurn(HttpHandler... handlers) throws IOException {
    HttpHandler next = exchange -> handlers[received.size() - 1].handle(exchange);
    client = new Client(ClientOptions.of(List.of(server(next), server(next), server(next))));
  }

  private void connectToServersOfWhichTheFirstCalledAreStopped(
      int count, int stoppedCount, HttpHandler others) throws IOException {
    var stopped = new HashSet<InetSocketAddress>();
    HttpHandler handler =
        exchange -> {
          if (stopped.size() < stoppedCount) {
            stopped.add(exchange.getLocalAddress());
          }
          (stopped.contains(exchange.getLocalAddress()) ? SILENCE : others).handle(exchange);
        };
    var addresses = new ArrayList<URI>();
    while (addresses.size() < count) {
      addresses.add(server(handler));
    }
    client = new Client(ClientOptions.of(addresses));
  }

  private URI server(HttpHandler handler) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String key = exchange.getRequestHeaders().getFirst("Authorization");
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          String target = exchange.getRequestURI().toString();
          synchronized (received) {
            received.add(String.join(" ", exchange.getRequestMethod(), target, key, body));
            handler.handle(exchange);
          }
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** The finished call to a server that sends this text and no more. */
  private static CompletableFuture<Response> answeredWith(String text, Request request)
      throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var own =
            new Client(
                ClientOptions.of(
                    List.of(URI.create("http://127.0.0.1:" + server.getLocalPort()))))) {
      CompletableFuture<Response> call = own.send(request);
      try (var connection = server.accept()) {
        assertThat(connection.getInputStream().read()).isEqualTo(request.method().charAt(0));
        connection.getOutputStream().write(text.getBytes(UTF_8));
        connection.shutdownOutput();
        call.exceptionally(_ -> null).join();
      }
      return call;
    }
  }

  private URI stoppedServer() throws IOException {
    URI address = server(SILENCE);
    servers.removeLast().stop(0);
    return address;
  }

  private static HttpHandler status(int status) {
    return exchange -> {
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    };
  }

  private static HttpHandler reply(int status, String body) {
    return exchange -> {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    };
  }

  private static NoAnswerException failure(CompletableFuture<Response> call) {
    return (NoAnswerException) catchThrowable(call::join).getCause();
  }
}
