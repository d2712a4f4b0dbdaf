package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** Jobs act on things as they stand, and on the documents that their previews show. */
class OvertakenJobsTest {
  private static final String ALL = "{'query':{'match_all':{}}}";

  /** The second batch is due after hours. */
  private static final String CRAWLING = "wait_for_completion=false&requests_per_second=0.0001";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls one = new JsonCalls(cluster.http("n1"));
  private final JsonCalls two = new JsonCalls(cluster.http("n2"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "filtered", "closed"})
  void everyKindOfJobStopsOnceItsNameHasChanged(String name) {
    fill(name + "-1", 1, 20);
    fill(name + "-in", 1, 20);
    one.ok("PUT /%s-1/_alias/%s".formatted(name, name), "");
    one.ok("PUT /" + name + "-2", "");
    one.ok("PUT /" + name + "-out", "");
    String byQuery = "POST /" + name + "/_%s_by_query?scroll_size=2&" + CRAWLING;
    String reindex = "POST /_reindex?lineage=separate&" + CRAWLING;
    String copy = "{'source':{'index':'%s','size':2},'dest':{'index':'%s'}}";
    List<String> tasks =
        List.of(
            begin(reindex, copy.formatted(name, name + "-out")),
            begin(reindex, copy.formatted(name + "-in", name)),
            begin(byQuery.formatted("update"), ALL),
            begin(byQuery.formatted("delete"), ALL),
            begin(byQuery.formatted("takedown"), ALL));

    switch (name) {
      case "moved" ->
          two.ok(
              "POST /_aliases",
              "{'actions':[{'remove':{'index':'moved-1','alias':'moved'}},{'add':{'index':'moved-2','alias':'moved'}}]}");
      case "filtered" -> two.ok("PUT /filtered-1/_alias/filtered", "{'filter':{'term':{'n':1}}}");
      default -> two.ok("POST /closed-1/_close", "");
    }

    for (String task : tasks) {
      assertThat(end(task).at("/error/type").asText()).isEqualTo("index_changed_exception");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          wider    | 409 | _settings | {'index.query.default_field': ['title*', 'body']}
          narrower | 409 | _settings | {'index.query.default_field': ['body']}
          synonym  | 409 | _mapping  | {'properties': {'title': {'type': 'text', 'search_analyzer': 'asking'}}}
          renamed  | 409 | _mapping  | {'properties': {'title2': {'type': 'alias', 'path': 'body'}}}
          unread   | 200 | _mapping  | {'properties': {'body': {'type': 'text', 'search_analyzer': 'asking'}}}
          grown    | 200 | _mapping  | {'properties': {'title2': {'type': 'text'}}}
          """)
  void aJobEndsOnceItsQueryWouldMeanSomethingElse(
      String index, int status, String call, String change) {
    one.ok(
        "PUT /" + index,
        """
        {'settings': {'number_of_shards': 1, 'index.query.default_field': ['title*'], 'analysis': {
           'filter': {'equals': {'type': 'synonym_graph', 'synonyms': ['smith, smyth']}},
           'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'equals']}}}},
         'mappings': {'properties': {'title': {'type': 'text'}, 'body': {'type': 'text'}}}}""");
    for (int id = 0; id < 4; id++) {
      one.ok("PUT /" + index + "/_doc/" + id, "{'title': 'Smith'}");
    }
    one.ok("PUT /" + index + "/_doc/other", "{'title': 'Smyth', 'body': 'Smith'}");
    String task =
        one.ok(
                "POST /%s/_takedown_by_query?q=smith&scroll_size=2&requests_per_second=2&wait_for_completion=false"
                    .formatted(index),
                "")
            .get("task")
            .asText();

    one.ok("PUT /" + index + "/" + call, change);

    // On a very slow machine the job may end before the change.
    String error = end(task).at("/error/type").asText();
    List<String> left = one.ids(index, "{}");
    assertThat(left).contains("other");
    if (status == 200 || error.isEmpty()) {
      assertThat(error).isEmpty();
      assertThat(left).hasSize(1);
    } else {
      assertThat(error).isEqualTo("index_changed_exception");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"update", "delete"})
  void aJobPassesOverWhatIsTakenDownBeneathIt(String verb) {
    String index = "beneath-" + verb;
    fill(index, 1, 600);
    String byQuery = "POST /" + index + "/_%s_by_query?conflicts=proceed&wait_for_completion=false";

    List<String> tasks =
        Stream.of("takedown", verb)
            .map(each -> one.ok(byQuery.formatted(each), ALL).get("task").asText())
            .toList();

    assertThat(tasks).allSatisfy(task -> assertThat(end(task).has("error")).isFalse());
    assertThat(one.ids(index, "{}")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "by-alias, by-alias-now, index_changed_exception",
    "by-name, by-name, index_changed_exception",
    "for-good, for-good, index_not_found_exception"
  })
  void aJobWhoseIndexIsDeletedIsNotFoundOnlyIfItsNameWentToNoOther(
      String index, String name, String error) {
    fill(index, 1, 9);
    one.ok("PUT /%s/_alias/%1$s-now".formatted(index), "");
    one.ok("PUT /%s-2".formatted(index), "");
    one.ok(
        "POST /_reindex", "{'source':{'index':'%s'},'dest':{'index':'%1$s-2'}}".formatted(index));
    String task = begin("POST /" + name + "/_update_by_query?scroll_size=2&" + CRAWLING, ALL);

    String add = "{'add':{'index':'%s-2','alias':'%s'}}";
    two.ok(
        "POST /_aliases",
        "{'actions':[{'remove_index':{'index':'%s'}},%s,%s]}"
            .formatted(
                index,
                add.formatted(index, index + "-now"),
                add.formatted(index, index.equals("by-name") ? index : index + "-now")));

    assertThat(end(task).at("/error/type").asText()).isEqualTo(error);
  }

  @Test
  void aJobThatNamesTheIndicesThemselvesStopsAtTheirSwap() {
    fill("blue", 1, 9);
    one.ok("PUT /blue/_alias/colour", "");
    one.ok("PUT /green", "");
    one.ok("POST /_reindex", "{'source':{'index':'blue'},'dest':{'index':'green'}}");
    String update = begin("POST /blue/_update_by_query?scroll_size=2&" + CRAWLING, ALL);
    one.ok("PUT /extract", "");
    String extract =
        begin(
            "POST /_reindex?" + CRAWLING,
            "{'source':{'index':'blue','size':2,'query':{'exists':{'field':'n'}}},'dest':{'index':'extract'}}");

    two.ok(
        "POST /_aliases",
        "{'actions':[{'remove':{'index':'blue','alias':'colour'}},{'add':{'index':'green','alias':'colour'}}]}");

    for (String task : List.of(update, extract)) {
      assertThat(end(task).at("/error/type").asText()).isEqualTo("index_changed_exception");
    }
  }

  /** On a very slow machine an edit may come too late, and then finds no document. */
  @Test
  void aDocumentThatHasStoppedMatchingIsSparedEvenByANewField() {
    Map<String, String> edits = Map.of("d02", "{'doc':{'n':99}}", "d03", "{'doc':{'hold':true}}");
    List<String> verbs = List.of("delete", "takedown");
    verbs.forEach(verb -> fill(verb, 1, 4));
    var tasks = new ArrayList<String>();
    var spared = new ArrayList<String>();
    for (String verb : verbs) {
      tasks.add(
          begin(
              "POST /%s/_%s_by_query?wait_for_completion=false&scroll_size=2&requests_per_second=0.25&ignore_unmapped=true"
                  .formatted(verb, verb),
              "{'query':{'bool':{'filter':{'range':{'n':{'lt':9}}},'must_not':{'term':{'hold':true}}}}}"));
      edits.forEach(
          (id, edit) -> {
            if (two.send("POST /" + verb + "/_update/" + id, edit).status() == 200) {
              spared.add("GET /" + verb + "/_doc/" + id);
            }
          });
    }

    assertThat(tasks).allSatisfy(task -> assertThat(end(task).has("error")).isFalse());
    assertThat(spared).allSatisfy(read -> assertThat(one.send(read, "").status()).isEqualTo(200));
  }

  @Test
  void noJobBeginsOnNamesThatTheControllersHaveNotConfirmed() {
    fill("unsure", 1, 1);
    one.ok("PUT /unsure-copy", "");
    var cut = cluster.http("n3");
    cut.send(
        "POST",
        "/_faults",
        JsonCalls.json("{'kind':'cut','direction':'both','peers':['n1','n2']}"));
    try {
      String copy = "{'source':{'index':'unsure'},'dest':{'index':'unsure-copy'}}";
      Map.of("/unsure/_update_by_query", ALL, "/_reindex", copy)
          .forEach(
              (path, body) ->
                  // A leader that is cut off may answer for a moment longer.
                  await()
                      .atMost(RunningCluster.PATIENCE)
                      .until(
                          () ->
                              cut.send(
                                      "POST",
                                      path + "?wait_for_completion=false&timeout=1s",
                                      JsonCalls.json(body))
                                  .text(),
                          text -> text.contains("cluster_manager_not_discovered_exception")));
    } finally {
      cut.send("DELETE", "/_faults", "");
      cluster.awaitGreen("n1");
    }
  }

  @Test
  void whatAClientAbandonedAtAPausedNodeChangesNothing() throws IOException {
    fill("kept", 1, 5);
    URI paused = URI.create(cluster.http("n3").url());
    cluster.pause("n3");
    try {
      abandon(paused, "POST /kept/_delete_by_query", ALL);
      abandon(paused, "POST /kept/_takedown_by_query?wait_for_completion=false", ALL);
      abandon(paused, "PUT /kept/_mapping", "{'properties':{'abandoned':{'type':'long'}}}");
      abandon(paused, "PUT /kept/_doc/late?timeout=1m", "{'abandoned_too':1}");
    } finally {
      cluster.resume("n3");
    }
    cluster.awaitGreen("n1");

    // These take the same ways, behind the abandoned ones.
    var three = new JsonCalls(cluster.http("n3"));
    three.ok("PUT /kept/_mapping", "{'properties':{'wanted':{'type':'long'}}}");
    assertThat(three.ok("POST /kept/_update_by_query", "").get("updated").asInt()).isEqualTo(5);
    assertThat(three.http().send("GET", "/kept/_mapping", "").text())
        .contains("wanted")
        .doesNotContain("abandoned");
  }

  private static void abandon(URI node, String line, String body) throws IOException {
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(line, body.length(), JsonCalls.json(body))
                  .getBytes(StandardCharsets.UTF_8));
    }
  }

  @Test
  void maxDocsPicksTheSameDocumentsForAPreviewACopyAndADelete() {
    fill("queue", 5, 60);
    one.ok("PUT /done", "");
    List<String> first = IntStream.range(0, 7).mapToObj("d%02d"::formatted).toList();

    JsonNode preview = one.ok("POST /queue/_delete_by_query?max_docs=7&dry_run=true", ALL);
    one.ok(
        "POST /_reindex?max_docs=7",
        "{'source':{'index':'queue','size':3},'dest':{'index':'done'}}");
    two.ok("POST /queue/_delete_by_query?max_docs=7&scroll_size=2", ALL);

    assertThat(preview.get("total").asInt()).isEqualTo(7);
    assertThat(preview.findValuesAsText("_id")).isEqualTo(first);
    assertThat(one.ids("done", "{'sort':'_id'}")).isEqualTo(first);
    assertThat(one.ids("queue", "{'size':99}")).hasSize(53).doesNotContainAnyElementsOf(first);
    assertThat(one.ok("POST /queue/_delete_by_query?scroll_size=10000", ALL).get("deleted").asInt())
        .isEqualTo(53);
  }

  @Test
  void aDynamicIndexDoesNotExcuseAFieldThatAStrictOneLacks() {
    one.ok(
        "PUT /held-1",
        "{'mappings':{'dynamic':'strict','properties':{'hold':{'type':'boolean'}}}}");
    one.ok("PUT /held-2", "");
    one.ok("PUT /held-1/_doc/1", "{'hold':true}");
    String mistyped = "{'query':{'bool':{'must_not':{'term':{'hodl':true}}}}}";

    assertThat(one.send("POST /held-*/_delete_by_query", mistyped).text())
        .contains("[held-1] refuses", "[hodl]");
    assertThat(one.ids("held-1", "{}")).containsExactly("1");
  }

  @Test
  void conflictsDoNotUseUpMaxDocs() {
    fill("many", 3, 20);
    fill("few", 1, 15);

    JsonNode result =
        one.ok(
            "POST /_reindex?max_docs=3&conflicts=proceed&lineage=separate",
            "{'source':{'index':'many'},'dest':{'index':'few','op_type':'create'}}");

    assertThat(result.get("created").asInt()).isEqualTo(3);
    assertThat(one.ids("few", "{'size':99}")).hasSize(18);
  }

  @Test
  void aKeptResultNamesAMisfitAndDoesNotQuoteIt() {
    one.ok("PUT /free", "");
    one.ok("PUT /free/_doc/minor", "{'born':'Jane Doe'}");
    one.ok("PUT /dated", "{'mappings':{'properties':{'born':{'type':'date'}}}}");
    String copy = "{'source':{'index':'free'},'dest':{'index':'dated'}}";

    String task = one.ok("POST /_reindex?wait_for_completion=false", copy).get("task").asText();

    assertThat(end(task).toString()).contains("minor", "[born]").doesNotContain("Jane");
    assertThat(one.send("POST /_reindex", copy).text()).contains("[Jane Doe] is not a date");
  }

  /** Gives the task once its first batch is done. */
  private String begin(String call, String body) {
    String task = one.ok(call, body).get("task").asText();
    await()
        .atMost(RunningCluster.PATIENCE)
        .until(
            () -> one.ok("GET /_tasks/" + task, "").at("/task/status"),
            status ->
                Stream.of("created", "updated", "deleted", "taken_down")
                    .anyMatch(count -> status.get(count).asInt() == 2));
    return task;
  }

  private JsonNode end(String task) {
    return two.ok("GET /_tasks/" + task + "?wait_for_completion=true", "");
  }

  private void fill(String index, int shards, int documents) {
    one.ok("PUT /" + index, "{'settings':{'number_of_shards':" + shards + "}}");
    String bulk =
        IntStream.range(0, documents)
            .mapToObj(i -> "{'index':{'_id':'d%02d'}}\n{'n':%d}\n".formatted(i, i))
            .collect(Collectors.joining());
    assertThat(one.ok("POST /" + index + "/_bulk", bulk).get("errors").asBoolean()).isFalse();
  }
}
