package quillstone.system;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.JsonCalls.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** Index templates, and the indices that puts create. */
class TemplatesTest {
  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static JsonCalls calls;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    calls = new JsonCalls(cluster.http("n1"));
    String allowed = json("{'persistent': {'action.auto_create_index': 'auto-*'}}");
    assertThat(calls.http().send("PUT", "/_cluster/settings", allowed).status()).isEqualTo(200);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void dynamicTemplatesAreMergedByName() {
    calls.ok(
        "PUT /_index_template/merged",
        """
        {'index_patterns': ['merged'], 'template': {'mappings': {'dynamic_templates': [
          {'a': {'match': 'a*', 'mapping': {'type': 'double'}}},
          {'b': {'match': '*b', 'mapping': {'type': 'double'}}}]}}}""");
    calls.ok(
        "PUT /merged",
        """
        {'mappings': {'dynamic_templates': [
          {'c': {'match': 'c*', 'mapping': {'type': 'text'}}},
          {'a': {'match': 'ab', 'mapping': {'type': 'keyword'}}}]}}""");
    calls.ok("PUT /merged/_doc/1", "{'a': 1, 'ab': 1, 'c': 1, 'cb': 1}");

    JsonNode fields = calls.http().get("/merged/_mapping").json().at("/merged/mappings/properties");
    assertThat(fields.findValuesAsText("type"))
        .containsExactly("long", "keyword", "text", "double");
  }

  @Test
  void noIndexIsCreatedOnWhichTwoTemplatesTie() {
    calls.ok("PUT /_index_template/logs", "{'index_patterns': ['auto-logs-*']}");
    calls.ok("PUT /_index_template/year", "{'index_patterns': ['*-2024']}");

    for (String call : List.of("PUT /auto-logs-2024", "PUT /auto-logs-2024/_doc/1")) {
      var refusal = calls.send(call, "{}");
      assertThat(refusal.status()).isEqualTo(400);
      assertThat(refusal.text()).contains("[logs, year]");
    }
    JsonNode bulk = calls.ok("POST /_bulk", put("auto-logs-2024") + put("auto-logs-2025"));
    assertThat(bulk.findValuesAsText("status")).containsExactly("400", "201");
    assertThat(bulk.toString()).contains("[logs, year]");

    calls.ok("PUT /_index_template/year", "{'index_patterns': ['*-2024'], 'priority': 1}");
    calls.ok("PUT /auto-logs-2024/_doc/1", "{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a-*,b-*", "Logs*", "a b*", "-a*", "a?", ""})
  void aPatternThatNoNameFitsIsRefused(String pattern) {
    assertThat(
            calls.send("PUT /_index_template/odd", "{'index_patterns': '" + pattern + "'}").text())
        .contains("no index can fit");
  }

  @Test
  void aFieldCannotAskForOtherScoresThanItsIndex() {
    String settings = "'settings': {'similarity.default': {'type': 'BM25', 'b': 0}}";
    String fields = "{'properties': {'a': {'type': 'text', 'similarity': 'BM25'}}}";
    String both = "{%s, 'mappings': %s}".formatted(settings, fields);
    calls.ok("PUT /scored", "{" + settings + "}");

    assertThat(
            List.of(
                calls.send("PUT /scored/_mapping", fields),
                calls.send("PUT /scored-2", both),
                calls.send(
                    "PUT /_index_template/s", "{'index_patterns': 's', 'template': " + both + "}")))
        .allSatisfy(reply -> assertThat(reply.text()).contains("[similarity] of [a]"));
  }

  @Test
  void oneOfSeveralRivalChangesSucceeds() {
    for (int round = 0; round < 5; round++) {
      String name = "/_index_template/t" + round;
      assertThat(atOnce("PUT " + name + "?create=true", "{'index_patterns': 't" + round + "#*'}"))
          .containsExactlyInAnyOrder(200, 400, 400);
      assertThat(atOnce("PUT " + name + "#", "{'index_patterns': 'u" + round + "*'}"))
          .containsExactlyInAnyOrder(200, 400, 400);
      assertThat(atOnce("PUT " + name + "-#", "{'index_patterns': 'v" + round + "#*'}"))
          .containsOnly(200);
      assertThat(atOnce("DELETE " + name, "")).containsExactlyInAnyOrder(200, 404, 404);
    }
  }

  @Test
  void aBulkCallsNoIndexAbsentThatItMayCreate() {
    List<String> left = IntStream.range(0, 34).mapToObj(day -> put("auto-day" + day)).toList();
    for (int round = 0; round < 10 && !left.isEmpty(); round++) {
      left = toSendAgain(left);
    }

    assertThat(left).isEmpty();
    for (int day = 0; day < 34; day++) {
      assertThat(calls.ids("auto-day" + day, "{}")).containsExactly("1");
    }
  }

  /** Sends the puts in one bulk, and gives those that got a 503. */
  private static List<String> toSendAgain(List<String> puts) {
    List<String> statuses =
        calls.ok("POST /_bulk", String.join("", puts)).findValuesAsText("status");
    assertThat(statuses).hasSameSizeAs(puts).isSubsetOf("201", "503");
    return IntStream.range(0, puts.size())
        .filter(i -> statuses.get(i).equals("503"))
        .mapToObj(puts::get)
        .toList();
  }

  private static String put(String index) {
    return "{'index': {'_index': '" + index + "', '_id': '1'}}\n{'pages': 1}\n";
  }

  /** The statuses of the call at every node, whose name stands for each #. */
  private static List<Integer> atOnce(String call, String body) {
    List<CompletableFuture<Integer>> sent =
        Stream.of("n1", "n2", "n3")
            .map(node -> supplyAsync(() -> statusAt(node, call, body), Thread::startVirtualThread))
            .toList();
    return sent.stream().map(CompletableFuture::join).toList();
  }

  private static int statusAt(String node, String call, String body) {
    return new JsonCalls(cluster.http(node))
        .send(call.replace("#", node), body.replace("#", node))
        .status();
  }
}
