package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.http.Authenticator;
import quillstone.http.HttpServer;
import quillstone.model.cluster.NodeId;
import quillstone.security.Keyring;
import quillstone.security.NodeCredentials;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

class SecurityTest {
  private static RunningCluster cluster;
  private static Path credentials;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 12, "--secure");
    credentials = folder.resolve("credentials");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void eachKeyCanDoItsOwnJobAndNoOther() throws IOException {
    assertThat(statuses(null)).containsExactly(401, 401, 401, 401);
    assertThat(statuses("0".repeat(64))).containsExactly(401, 401, 401, 401);
    assertThat(statuses(key("read"))).containsExactly(200, 403, 403, 403);
    assertThat(statuses(key("write"))).containsExactly(200, 201, 403, 403);
    assertThat(statuses(key("takedown"))).containsExactly(200, 403, 200, 403);
    assertThat(statuses(key("admin"))).containsExactly(200, 200, 200, 200);
  }

  @Test
  void aRenewedCertificateIsServedWithoutARestartToAClientWithTheFormerAuthority()
      throws IOException {
    var trust =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.resolve("ca.pem").toFile())
                .build();
    quillstone("credentials", "--out", credentials, "--renew").expectSuccess();
    String renewed = Files.readString(credentials.resolve("nodes/n1/node.pem")).replace("\n", "");
    int port = URI.create(cluster.http("n1").url()).getPort();

    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              try (var socket =
                  (SSLSocket) trust.context().getSocketFactory().createSocket("127.0.0.1", port)) {
                byte[] served = socket.getSession().getPeerCertificates()[0].getEncoded();
                socket.getSession().invalidate();
                return renewed.contains(Base64.getEncoder().encodeToString(served));
              }
            });
    try (var client = client(key("read"))) {
      assertThat(client.send(Request.read("/metrics")).join().text())
          .contains("quillstone_certificate_expiry_timestamp_seconds{certificate=\"node\"}");
    }
  }

  @Test
  void aKeyIsAddedAndRevokedWithoutARestart() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "clerk=read").expectSuccess();
    String clerk = key("clerk");
    await().atMost(PATIENCE).until(() -> statuses(clerk).getFirst() == 200);

    quillstone("credentials", "--out", credentials, "--revoke", "clerk").expectSuccess();

    await().atMost(PATIENCE).until(() -> statuses(clerk).getFirst() == 401);
  }

  @Test
  void aJobEndsWithItsKeyAndIsHiddenFromTheNextKeyOfThatName() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "feed=write").expectSuccess();
    String task;
    try (var admin = client(key("admin"));
        var feed = client(key("feed"))) {
      put(admin, "/fed", "{'settings': {'number_of_shards': 1}}");
      put(admin, "/fed/_doc/1", "{}");
      put(admin, "/fed/_doc/2", "{}");
      await().atMost(PATIENCE).until(() -> feed.send(Request.read("/_tasks")).join().ok());
      String crawling =
          "/fed/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.0001";
      task =
          "/_tasks/"
              + feed.send(Request.write("POST", crawling, new byte[0]))
                  .join()
                  .json()
                  .get("task")
                  .asText();
      assertThat(feed.send(Request.read(task)).join().status()).isEqualTo(200);

      quillstone("credentials", "--out", credentials, "--revoke", "feed", "--key", "feed=write")
          .expectSuccess();

      await()
          .atMost(PATIENCE)
          .until(() -> admin.send(Request.read(task)).join().text().contains("has been revoked"));
    }
    try (var namesake = client(key("feed"))) {
      await().atMost(PATIENCE).until(() -> namesake.send(Request.read("/_tasks")).join().ok());
      assertThat(namesake.send(Request.read(task)).join().status()).isEqualTo(404);
    }
  }

  @Test
  void aKeyThatIsLimitedToAFilteredAliasSeesNothingElse() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "guest=read:public").expectSuccess();
    try (var admin = client(key("admin"));
        var guest = client(key("guest"))) {
      put(admin, "/papers", "{'aliases': {'public': {'filter': {'match': {'title': 'open'}}}}}");
      put(admin, "/papers/_doc/shown", "{'title': 'open'}");
      put(admin, "/papers/_doc/embargoed", "{'title': 'closed'}");
      Function<String, Response> get = target -> guest.send(Request.read(target)).join();
      await().atMost(PATIENCE).until(() -> get.apply("/public/_doc/shown").ok());

      assertThat(List.of("/_search", "/p*/_search", "/public/_search"))
          .allSatisfy(
              target ->
                  assertThat(get.apply(target).text())
                      .contains("shown")
                      .doesNotContain("embargoed"));
      assertThat(get.apply("/public/_doc/embargoed").status()).isEqualTo(404);
      assertThat(
              List.of(
                  "/papers/_search",
                  "/public,papers/_count",
                  "/papers/_doc/embargoed",
                  "/absent/_search",
                  "/archive/_stats",
                  "/archive/_field_caps?fields=*",
                  "/archive"))
          .allSatisfy(target -> assertThat(get.apply(target).status()).isEqualTo(403));
      put(admin, "/papers/_alias/sealed-merger", "{}");
      Function<String, Integer> named =
          name -> get.apply("/public/_count?q=_index:" + name).json().path("count").asInt(-1);
      assertThat(Stream.of("papers", "pub*", "s*", "sealed-merger").map(named))
          .containsExactly(1, 1, 0, 0);
      assertThat(get.apply("/_cat/indices").text()).doesNotContain("archive");
      assertThat(get.apply("/_stats").text())
          .contains("primaries")
          .doesNotContain("archive", "count", "size_in_bytes");
      assertThat(get.apply("/_field_caps?fields=*").text())
          .contains("title")
          .doesNotContain("archive", "published");
      assertThat(get.apply("/_nodes/stats/indices").json().findValuesAsText("count"))
          .containsOnly("0");
      assertThat(admin.send(Request.write("DELETE", "/papers", new byte[0])).join().ok()).isTrue();
    }
  }

  @Test
  void aLimitedKeysAnswersAreTheSameWhateverIsHidden() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "visitor=read:view-*").expectSuccess();
    try (var admin = client(key("admin"));
        var visitor = client(key("visitor"))) {
      put(
          admin,
          "/deals",
          """
          {'settings': {'number_of_shards': 3}, 'aliases': {
            'view-a': {'filter': {'match': {'state': 'open'}}},
            'view-b': {'filter': {'bool': {'must_not': {'fuzzy': {'state': 'seeled'}}}}},
            'view-c': {'filter': {'bool': {'must_not': {'fuzzy': {'state': {'value': 'sealed', 'max_expansions': 1}}}}}}}}""");
      put(admin, "/deals/_doc/1", "{'state': 'open', 'n': 1, 'body': 'acme buys zorba'}");
      put(admin, "/deals/_doc/2", "{'state': 'open', 'n': 1, 'body': 'acme buys a farm'}");
      put(admin, "/deals/_doc/3", "{'state': 'open', 'n': 2, 'body': 'zorbs sells'}");
      await()
          .atMost(PATIENCE)
          .until(() -> visitor.send(Request.read("/view-a/_doc/1")).join().ok());
      List<JsonNode> beforeSecrets = pagesOfDeals(admin, "deals");
      List<JsonNode> throughFuzzy = pagesOfDeals(visitor, "view-b");
      List<JsonNode> throughCutFuzzy = pagesOfDeals(visitor, "view-c");

      for (int id = 4; id < 9; id++) {
        put(admin, "/deals/_doc/" + id, "{'state': 'sealed', 'body': 'zorba buys zorba and more'}");
      }

      assertThat(pagesOfDeals(visitor, "view-a")).isEqualTo(beforeSecrets);
      assertThat(pagesOfDeals(visitor, "view-b")).isEqualTo(throughFuzzy);
      assertThat(pagesOfDeals(visitor, "view-c")).isEqualTo(throughCutFuzzy);
      assertThat(pagesOfDeals(admin, "view-a")).isNotEqualTo(beforeSecrets);
      assertThat(admin.send(Request.write("DELETE", "/deals", new byte[0])).join().ok()).isTrue();
    }
  }

  @Test
  void aLimitedKeyCannotClearAScrollOfAnotherIndex() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "passer=read:open-*").expectSuccess();
    try (var admin = client(key("admin"));
        var passer = client(key("passer"))) {
      await().atMost(PATIENCE).until(() -> passer.send(Request.read("/open-*/_count")).join().ok());
      Response page =
          admin
              .send(Request.write("POST", "/archive/_search?scroll=1m&timeout=1m", new byte[0]))
              .join();
      String id = "{\"scroll_id\":" + page.json().required("_scroll_id") + "}";

      Response cleared =
          passer.send(Request.write("DELETE", "/_search/scroll", id.getBytes(UTF_8))).join();

      assertThat(cleared.status()).isEqualTo(403);
    }
  }

  @Test
  void aLimitedKeyIsNotToldWhoseFilterItsNewFieldWouldSpoil() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "bidder=write:bids").expectSuccess();
    try (var admin = client(key("admin"));
        var bidder = client(key("bidder"))) {
      String bids = "{'aliases': {'merger': {'filter': {'term': {'target': 'zorba'}}}}}";
      assertThat(admin.send(write("PUT", "/bids", bids)).join().ok()).isTrue();
      await()
          .atMost(PATIENCE)
          .until(() -> bidder.send(write("PUT", "/bids/_doc/1", "{}")).join().ok());

      for (Request put :
          List.of(
              write("PUT", "/bids/_doc/2", "{'target': 7}"),
              write("POST", "/bids/_update/1", "{'doc': {'target': 7}}"),
              write("POST", "/bids/_bulk", "{'index': {}}\n{'target': 7}\n"))) {
        assertThat(bidder.send(put).join().json().toString())
            .contains("[target]")
            .doesNotContain("merger", "zorba");
        assertThat(admin.send(put).join().json().toString()).contains("merger");
      }
      assertThat(admin.send(write("DELETE", "/bids", "")).join().ok()).isTrue();
    }
  }

  private static Request write(String method, String path, String singleQuoted) {
    return Request.write(method, path, singleQuoted.replace('\'', '"').getBytes(UTF_8));
  }

  /** The first two pages of each kind of query that goes by statistics. */
  private static List<JsonNode> pagesOfDeals(Client client, String name) {
    var pages = new ArrayList<JsonNode>();
    for (String query :
        List.of(
            "{'match': {'body': 'zorba farm more'}}",
            "{'match_phrase': {'body': 'acme buys'}}",
            "{'match': {'body': {'query': 'zorbo', 'fuzziness': 1}}}",
            "{'query_string': {'query': 'body:zorbo~1 OR body:zorbs OR state:sealed'}}",
            "{'bool': {'should': [{'fuzzy': {'state': 'seeled'}}, {'match': {'body': 'acme'}}]}}",
            "{'match_phrase_prefix': {'body': 'buys zo'}}",
            "{'multi_match': {'query': 'zorba open', 'fields': ['body', 'state'], 'type': 'cross_fields'}}",
            "{'span_near': {'clauses': [{'span_term': {'body': 'acme'}}, {'span_term': {'body': 'buys'}}]}}",
            "{'more_like_this': {'fields': ['body'], 'like': 'zorba farm', 'min_term_freq': 1,"
                + " 'min_doc_freq': 1, 'max_doc_freq': 2, 'boost_terms': 1}}")) {
      String search = "{'size': 1, 'query': " + query;
      pages.add(hits(client, name, search + ", 'collapse': {'field': 'n', 'inner_hits': {}}}"));
      search += ", 'sort': ['_score', '_id']";
      pages.add(hits(client, name, search + "}"));
      String after = ", 'search_after': " + pages.getLast().requiredAt("/hits/0/sort");
      pages.add(hits(client, name, search + after + "}"));
    }
    return pages;
  }

  private static JsonNode hits(Client client, String name, String search) {
    String target = "/" + name + "/_search?timeout=1m&search_type=dfs_query_then_fetch";
    Response response =
        client.send(Request.write("POST", target, JsonCalls.json(search).getBytes(UTF_8))).join();
    assertThat(response.ok()).as(response.text()).isTrue();
    return response.json().required("hits");
  }

  private static void put(Client client, String target, String json) {
    Response response =
        client
            .send(
                Request.write(
                    "PUT", target, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8)))
            .join();
    assertThat(response.ok()).as(response.text()).isTrue();
  }

  @Test
  void aKeyStaysRevokedOnANodeThatWasAwayAndHasTheOldList() throws IOException {
    quillstone("credentials", "--out", credentials, "--key", "leaver=takedown").expectSuccess();
    String leaver = key("leaver");
    await().atMost(PATIENCE).until(() -> statuses(leaver).getFirst() == 200);
    Path list = credentials.resolve("nodes/n3/api-keys.json");
    byte[] old = Files.readAllBytes(list);
    cluster.kill("n3");
    quillstone("credentials", "--out", credentials, "--revoke", "leaver").expectSuccess();
    Files.write(list, old);
    await().atMost(PATIENCE).until(() -> statuses(leaver).getFirst() == 401);

    cluster.launch("n3");

    var seen = new HashSet<Integer>();
    try (var revoked = client("n3", leaver);
        var valid = client("n3", key("read"))) {
      var health = Request.read("/_cluster/health?wait_for_status=green&timeout=0s");
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> {
                boolean ready = valid.send(health).join().ok();
                seen.add(revoked.send(Request.read("/metrics")).join().status());
                return ready;
              });
    }
    assertThat(seen).contains(401).isSubsetOf(401, 503);
  }

  @Test
  void aHostNameWithAnUnderscoreMustBeTheCertificatesOwn(@TempDir Path scratch) throws IOException {
    var keyring = new Keyring(scratch.resolve("credentials"));
    keyring.createIfAbsent();
    keyring.addNode("n1", "search_01");
    var secrets = NodeCredentials.read(keyring.nodeFolder("n1"), new NodeId("n1"));
    Path names = Files.writeString(scratch.resolve("hosts"), "127.0.0.1 search_01 search_02\n");
    var settings =
        HttpServer.Settings.open(new Address("127.0.0.1", 0))
            .secured(secrets.https(), Authenticator.NONE);
    try (var threads = new SocketThreads("test", 1);
        var server = new HttpServer(settings, threads, new SimpleMeterRegistry())) {
      BiFunction<String, Path, String> ask =
          (host, authority) ->
              Program.run(
                      "env",
                      "QUILLSTONE_JAVA_OPTS=-Djdk.net.hosts.file=" + names,
                      Program.HOME.resolve("bin/quillstone"),
                      "search",
                      "seal",
                      "--url=https://" + host + ":" + server.port(),
                      "--ca=" + authority)
                  .output();

      assertThat(ask.apply("search_01", keyring.authorityCertificate())).contains("is starting");
      assertThat(ask.apply("search_02", keyring.authorityCertificate()))
          .contains("does not name search_02");
      assertThat(ask.apply("search_01", credentials.resolve("ca.pem"))).contains("no answer");
    }
  }

  @Test
  void aListThatCannotBeReadLeavesNoOldKeyInForce() throws IOException {
    Path list = credentials.resolve("nodes/n1/api-keys.json");
    byte[] whole = Files.readAllBytes(list);
    try {
      Files.write(list, Arrays.copyOf(whole, whole.length / 2));
      await().atMost(PATIENCE).until(() -> statusOfHealth() == 503);
    } finally {
      Files.write(list, whole);
    }
    await().atMost(PATIENCE).until(() -> statusOfHealth() == 200);
  }

  @Test
  void aNodeThatRefusesEveryKeyIsNeitherReadyNorGreen() throws IOException {
    Path list = credentials.resolve("nodes/n2/api-keys.json");
    byte[] whole = Files.readAllBytes(list);
    try (var refusing = client("n2", key("read"));
        var other = client(key("read"))) {
      Supplier<Integer> readiness = () -> refusing.send(Request.read("/")).join().status();
      Supplier<String> health =
          () -> other.send(Request.read("/_cluster/health")).join().json().toString();
      try {
        Files.write(list, Arrays.copyOf(whole, whole.length / 2));
        await().atMost(PATIENCE).until(() -> health.get().contains("n2: it cannot read its API"));
        assertThat(health.get()).doesNotContain("green");
        assertThat(readiness.get()).isEqualTo(503);
      } finally {
        Files.write(list, whole);
      }
      await().atMost(PATIENCE).until(() -> readiness.get() == 200);
      await().atMost(PATIENCE).until(() -> health.get().contains("green"));
    }
  }

  private static int statusOfHealth() throws IOException {
    try (var client = client(key("read"))) {
      return client.send(Request.read("/_cluster/health")).join().status();
    }
  }

  private static Client client(String key) throws IOException {
    return client("n1", key);
  }

  private static Client client(String node, String key) throws IOException {
    var options = ClientOptions.of(List.of(URI.create(cluster.http(node).url())));
    return new Client(options.withCredentials(credentials.resolve("ca.pem"), null).withApiKey(key));
  }

  @Test
  void onlyAnAdministratorBringsInReceipts(@TempDir Path scratch) throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("list"),
            """
            {"_id":"a","time":"2020-02-03T04:05:06Z","reason":"","by":"clerk","erased":null}
            b
            """);
    try (var next =
        new RunningCluster(
            scratch.resolve("c"), 3, 1, "--secure", "--restoring", "--heap", "512m")) {
      Path keys = next.folder().resolve("credentials");
      var result =
          quillstone(
              "takedown",
              "--file",
              file,
              "--url",
              next.http("n1").url(),
              "--ca",
              keys.resolve("ca.pem"),
              "--api-key-file",
              keys.resolve("keys/takedown.key"));

      assertThat(result.output()).contains("[a] was left", "admin key", "1 taken down");
      assertThat(result.exitCode()).isEqualTo(1);
    }
  }

  @Test
  void aKeyFileMayComeFromAWindowsEditor(@TempDir Path scratch) throws IOException {
    Path file = Files.writeString(scratch.resolve("key"), "\uFEFF" + key("read") + "\r\n");

    String output =
        quillstone(
                "status",
                "--url",
                cluster.http("n1").url(),
                "--ca",
                credentials.resolve("ca.pem"),
                "--api-key-file",
                file)
            .expectSuccess();

    assertThat(output).contains("3 nodes up");
  }

  @Test
  void anUntrustedCertificateIsNamedAsTheCause(@TempDir Path scratch) {
    Path other = scratch.resolve("other");
    quillstone("credentials", "--out", other).expectSuccess();

    var result =
        quillstone("status", "--url", cluster.http("n1").url(), "--ca", other.resolve("ca.pem"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .containsPattern("certification path|trust anchor|[Ss]ignature")
        .doesNotContain("OpenSslEngine");
    assertThat(quillstone("status", "--url", cluster.http("n1").url()).output()).contains("--ca");
  }

  @Test
  void plainHttpGetsNoAnswer() {
    var plain = new Http(cluster.http("n1").url().replace("https:", "http:"));

    assertThatThrownBy(() -> plain.get("/")).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void secretsAreTheOwnersAloneAndNodesHoldNoKey() throws IOException {
    for (String secret : List.of("ca.key", "keys/admin.key", "nodes/n1/node.key")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(credentials.resolve(secret))))
          .isEqualTo("rw-------");
    }
    assertThat(credentials.resolve("nodes/n1/api-keys.json"))
        .content()
        .doesNotContain(key("admin"));
    assertThat(quillstone("status", "--dir", cluster.folder()).expectSuccess()).contains("green");
  }

  @Test
  void aNodeWillNotListenBeyondLoopbackWithoutCredentials(@TempDir Path data) {
    int port = FreePorts.block();

    var result =
        quillstone(
            "node",
            "--name=a",
            "--rack=r",
            "--data=" + data,
            "--controllers=b=127.0.0.1:" + (port + 2),
            "--listen=127.0.0.1:" + port,
            "--http=0.0.0.0:" + (port + 1),
            "--advertise=127.0.0.1");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("needs --credentials", "--insecure");
  }

  private static String key(String name) throws IOException {
    return Files.readString(credentials.resolve("keys/" + name + ".key")).strip();
  }

  /** The statuses of a search, a put, a takedown and an administrator's request. */
  private static List<Integer> statuses(String key) throws IOException {
    try (var client = client(key)) {
      return List.of(
          client.search("{}").join().status(),
          client.put("kept", "{}".getBytes(UTF_8)).join().status(),
          client.takedown("sealed", "").join().status(),
          client.send(Request.write("DELETE", "/_faults", new byte[0])).join().status());
    }
  }
}
