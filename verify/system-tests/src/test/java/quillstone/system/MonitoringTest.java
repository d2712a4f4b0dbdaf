package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
  private static RunningCluster cluster;
  private static Http http;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 4, "--heap", "512m");
    http = cluster.http("n1");
    String dockets =
        """
        {"settings": {"number_of_shards": 2}, "mappings": {"properties": {
          "title": {"type": "keyword"}, "court": {"properties": {"pages": {"type": "long"}}}}}}""";
    assertThat(http.send("PUT", "/dockets", dockets).status()).isEqualTo(200);
    for (int i = 0; i < 11; i++) {
      assertThat(http.put("filing-" + i, "words").status()).isEqualTo(201);
    }
    assertThat(http.takedown("filing-0").status()).isEqualTo(200);
    for (String id : List.of("a", "b")) {
      assertThat(http.send("PUT", "/dockets/_doc/" + id + "?timeout=20s", "{}").status())
          .isEqualTo(201);
    }
    await()
        .atMost(PATIENCE)
        .until(() -> json("/_stats").at("/_all/total/docs/count").asInt() == 36);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void statsCountEachDocumentOnceAmongThePrimariesAndThriceInAll() {
    JsonNode stats = json("/_stats");
    assertThat(stats.get("_shards")).hasToString("{\"total\":18,\"successful\":18,\"failed\":0}");
    assertThat(stats.at("/_all/primaries/docs/count").asInt()).isEqualTo(12);
    assertThat(stats.at("/indices/archive/total/docs/count").asInt()).isEqualTo(30);
    assertThat(json("/dockets/_stats/docs").at("/_all/primaries"))
        .hasToString("{\"docs\":{\"count\":2,\"deleted\":0}}");
    assertThat(http.get("/_stats/fielddata").text()).contains("no metric [fielddata]");
    assertThat(http.get("/absent/_stats").status()).isEqualTo(404);
    assertThat(http.get("/_cat/indices?h=index,docs.count&s=docs.count").text())
        .isEqualTo("dockets 2\narchive 10\n");
    assertThat(http.get("/_cat/indices/archive?h=store.size").text()).matches("[0-9.]+k?b\n");
    assertThat(http.get("/_cat/indices?health=red").text()).isEmpty();
  }

  @Test
  void nodesGiveTheAddressesThatClientsSniffAndWhatEachHolds() {
    for (String target : List.of("/_nodes", "/_nodes/http", "/_nodes/_all/http")) {
      assertThat("http://" + json(target).at("/nodes/n2/http/publish_address").asText())
          .isEqualTo(cluster.http("n2").url());
    }
    assertThat(json("/_nodes/_local,n3").findValuesAsText("name")).containsExactly("n1", "n3");
    assertThat(json("/_nodes/_all,data:false").get("nodes")).isEmpty();
    assertThat(json("/_nodes/stats").at("/nodes/n3/indices/docs/count").asInt()).isEqualTo(12);
    for (String target : List.of("/_nodes/stats/fs", "/_nodes/n2/stats/fs")) {
      assertThat(json(target).at("/nodes/n2/fs/total/free_in_bytes").asLong()).isPositive();
    }
    assertThat(http.get("/_nodes/plugins").status()).isEqualTo(400);
  }

  @Test
  void fieldCapsNameTheIndicesOnlyWhereTheyDiffer() throws IOException {
    String expected =
        """
        {"indices": ["archive", "dockets"], "fields": {
          "court": {"object": {"type": "object", "searchable": false, "aggregatable": false}},
          "court.pages": {"long": {"type": "long", "searchable": true, "aggregatable": true}},
          "title": {
            "text": {"type": "text", "searchable": true, "aggregatable": false, "indices": ["archive"]},
            "keyword": {"type": "keyword", "searchable": true, "aggregatable": true, "indices": ["dockets"]}}}}""";
    assertThat(json("/_field_caps?fields=title,*.pages")).isEqualTo(Http.JSON.readTree(expected));
    assertThat(
            json("/_field_caps?fields=kind&include_unmapped=true")
                .at("/fields/kind/unmapped/indices"))
        .hasToString("[\"dockets\"]");
    assertThat(http.get("/archive/_field_caps").status()).isEqualTo(400);
  }

  @Test
  void aSlowSearchIsTracedToItsRequest() {
    List<Http> nodes = cluster.names().stream().map(cluster::http).toList();
    String slow = "{\"kind\":\"slow_shards\",\"share\":1,\"delay_ms\":300}";
    nodes.forEach(node -> assertThat(node.send("POST", "/_faults", slow).status()).isEqualTo(200));
    Path log = cluster.folder().resolve("n1.log");
    var traced =
        Pattern.compile(
            "(?s)search (\\w+) took .*search \\1 was complete after \\d+ ms, for index \\[archive], key \\[anonymous], X-Opaque-Id \\[page-7]");
    try {
      await()
          .atMost(PATIENCE)
          .until(
              () -> {
                String url = http.url() + "/archive/_search?q=words&timeout=1m";
                Program.run("curl", "--noproxy", "*", "-s", "-H", "X-Opaque-Id: page-7", url);
                return traced.matcher(Files.readString(log)).find();
              });
    } finally {
      nodes.forEach(node -> node.send("DELETE", "/_faults", ""));
    }
  }

  @Test
  void theAlertRulesFireWhenTheyShould() {
    assumeTrue(Program.run("bash", "-c", "command -v promtool").exitCode() == 0, "needs promtool");
    assertThat(
            Program.run("promtool", "test", "rules", "src/test/resources/alert-cases.yml")
                .expectSuccess())
        .contains("SUCCESS");
  }

  @Test
  void aNodeHasEveryMetricThatAnAlertReads() throws IOException {
    String rules = Files.readString(Program.HOME.resolve("docs/alerts.yml"));
    String metrics = http.get("/metrics").text();
    assertThat(Pattern.compile("quillstone_\\w+").matcher(rules).results().map(MatchResult::group))
        .filteredOn(name -> !name.contains("certificate") && !name.endsWith("node_down"))
        .hasSizeGreaterThan(10)
        .allMatch(name -> metrics.contains("# TYPE " + name.replaceFirst("_sum$", "") + " "));
    assertThat(http.metric("quillstone_index_documents")).isEqualTo(12);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void metricsShowNodesThatGoDown() {
    awaitMetrics("health{status=\"green\"} 1.0", "nodes{state=\"up\"} 3.0");
    cluster.kill("n3");
    awaitMetrics(
        "health{status=\"yellow\"} 1.0", "node_down{node=\"n3\"} 1.0", "without_majority 0.0");
    assertThat(json("/_stats").at("/_shards/successful").asInt()).isEqualTo(12);
    cluster.kill("n2");
    awaitMetrics("health{status=\"red\"} 1.0", "nodes{state=\"down\"} 2.0", "without_majority 6.0");
    assertThat(http.metric("quillstone_takedowns_failed_total")).isZero();
    assertThat(http.send("POST", "/archive/_takedown/filing-1", "{}").status()).isIn(500, 503);
    assertThat(http.metric("quillstone_takedowns_failed_total")).isEqualTo(1);
  }

  private static void awaitMetrics(String... lines) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(http.get("/metrics").text()).contains(lines));
  }

  private static JsonNode json(String target) {
    Http.Reply reply = http.get(target);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }
}
