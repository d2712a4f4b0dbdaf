package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.wire.WireReader;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** What an alias hides stays hidden, whatever fields are added and whatever is searched for. */
class AliasFiltersTest {
  private static final String EMBARGO = "{'range': {'at': {'lte': 'now'}}}";
  private static final String FREE = "{'bool': {'must_not': {'term': {'held': true}}}}";
  private static final String PREFIX =
      "{'match_phrase_prefix': {'body': {'query': 'buys zorb', 'max_expansions': 1}}}";

  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static JsonCalls calls;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    calls = new JsonCalls(cluster.http("n1"));
    calls.ok(
        "PUT /news",
        """
        {'settings': {'number_of_shards': 3}, 'aliases': {'public': {'filter': %s},
          'loose': {'filter': {'bool': {'must_not': {'fuzzy': {'body': 'seala'}}}}}}}"""
            .formatted(EMBARGO));
    calls.ok("PUT /news/_doc/open", "{'body': 'buys zorbz', 'at': '2020-01-01'}");
    calls.ok("PUT /news/_doc/hidden", "{'body': 'seals buys zorba', 'at': '2099-01-01'}");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a | {'range': {'at': {'lte': 'now'}}}            | ''            | '2099-03-01'
          b | {'range': {'at': {'lte': 'now/d'}}}          | 4000000000000 | '2099-03-01'
          c | {'range': {'at': {'lte': '2024-01-01'}}}     | 'TBD'         | '2099-03-01'
          d | {'range': {'at': {'lte': 3}}}                | '10'          | 10
          e | {'query_string': {'query': 'at:<=now'}}      | '03/01/2099'  | '2099-03-01'
          f | {'query_string': {'query': 'NOT at:>now'}}   | 4000000000000 | '2099-03-01'
          g | {'query_string': {'query': 'NOT at:>2024-01-01'}} | 4000000000000 | '2099-03-01'
          h | {'bool': {'must_not': {'range': {'at': {'gt': 'now'}}}}} | {'day': 1} | '2099-03-01'
          i | {'range': {'at': {'lte': 'Jan 1 2024', 'format': 'MMM d yyyy'}}} | '' | '2099-03-01'
          """)
  void noPutGivesAFieldATypeThatSpoilsAFilter(
      String index, String filter, String bad, String good) {
    calls.ok("PUT /" + index, "{'aliases': {'%s-open': {'filter': %s}}}".formatted(index, filter));

    var refusal = calls.send("PUT /" + index + "/_doc/1", "{'at': " + bad + "}");
    calls.ok("PUT /" + index + "/_doc/2", "{'at': " + good + "}");

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.text()).contains("alias [" + index + "-open]");
    assertThat(calls.ids(index + "-open", "{}")).isEmpty();
  }

  private static Stream<String> widenedBySlips() {
    return Stream.of(
        "{'bool': {'must_not': {'term': {'hled': true}}}}",
        "{'bool': {'must_not': {'exists': {'field': 'hled'}}}}",
        "{'bool': {'must_not': {'term': {'notes.held': true}}}}",
        "{'query_string': {'query': 'motion -hled:true', 'lenient': true}}",
        "{'search_box': {'query': 'motion -hled:true'}}");
  }

  @ParameterizedTest
  @MethodSource("widenedBySlips")
  void aMisspelledFieldWidensNoJobAndNoAlias(String query) {
    String name = "slip-" + Integer.toHexString(query.hashCode());
    String definition =
        "{'mappings': {'properties': {'notes': {'enabled': false}}}, 'aliases': {'%s': {'filter': %s}}}";
    calls.ok("PUT /" + name, definition.formatted(name + "-early", query));
    calls.ok(
        "PUT /_index_template/" + name,
        "{'index_patterns': ['%s-t'], 'template': %s}"
            .formatted(name, definition.formatted(name + "-templated", query)));
    calls.ok("PUT /" + name + "-t", "");
    String held = "{'title': 'motion', 'held': true, 'notes': {'held': true}}";
    calls.ok("PUT /" + name + "/_doc/1", held);
    calls.ok("PUT /" + name + "-t/_doc/1", held);
    String body = "{'query': " + query + "}";

    assertThat(
            List.of(
                calls.send("POST /" + name + "/_takedown_by_query", body),
                calls.send("POST /" + name + "/_takedown_by_query?dry_run=true", body),
                calls.send("POST /" + name + "*/_delete_by_query", body),
                calls.send("POST /" + name + "/_update_by_query", body),
                calls.send("POST /" + name + "/_delete_by_query?q=-hled:true", ""),
                calls.send("POST /" + name + "-early/_delete_by_query?q=motion", ""),
                calls.send(
                    "POST /_reindex",
                    "{'source': {'index': '%s', 'query': %s}, 'dest': {'index': '%1$s-t'}}"
                        .formatted(name, query)),
                calls.send("PUT /" + name + "/_alias/late", "{'filter': " + query + "}"),
                calls.send("GET /" + name + "-early/_search", ""),
                calls.send("GET /" + name + "-early/_doc/1", ""),
                calls.send("GET /" + name + "-templated,news/_count?ignore_unmapped=true", "")))
        .allSatisfy(
            reply -> {
              assertThat(reply.status()).as(reply.text()).isEqualTo(400);
              assertThat(reply.text()).containsAnyOf("[hled]", "[notes.held]");
            });
    assertThat(calls.ids(name + "," + name + "-t", "{}")).hasSize(2);
  }

  @Test
  void aJobTakesAFieldThatOnlySomeOfItsIndicesHaveUnlessThatWidensIt() {
    calls.ok("PUT /part-1", "{}");
    calls.ok("PUT /part-2", "{}");
    calls.ok("POST /part-1/_delete_by_query?q=held:false", "");
    calls.ok("PUT /part-1/_doc/free", "{'held': false}");
    calls.ok("PUT /part-2/_doc/other", "{'hold': true}");

    assertThat(calls.send("POST /part-*/_takedown_by_query?q=hled:false", "").status())
        .isEqualTo(400);
    assertThat(calls.send("POST /part-*/_delete_by_query?q=-held:true", "").status())
        .isEqualTo(400);
    calls.ok(
        "POST /_reindex?ignore_unmapped=true&lineage=separate",
        "{'source': {'index': 'part-1', 'query': {'term': {'later': 1}}}, 'dest': {'index': 'part-2'}}");
    calls.ok("POST /part-*/_delete_by_query?q=held:false", "");
    assertThat(calls.ids("part-*", "{}")).containsExactly("other");
    calls.ok("POST /part-*/_delete_by_query?q=-held:true&ignore_unmapped=true", "");
    assertThat(calls.ids("part-*", "{}")).isEmpty();
  }

  @Test
  void noUpdateOrConflictTellsOfAHiddenDocument() {
    String version = calls.ok("GET /news/_doc/hidden", "").path("_version").asText();
    for (String update :
        List.of(
            "/_update/%s?_source=true {'doc': {}}",
            "/_update/%s {'doc': {'body': 'seals buys zorba'}}",
            "/_update/%s {'doc': {'at': '2020-01-01'}}",
            "/_update/%s?if_seq_no=1&if_primary_term=1 {'doc': {}}",
            "/_bulk {'update': {'_id': '%s', '_source': true}}\n{'doc': {}}\n")) {
      assertThat(answerOf(update.formatted("hidden")))
          .isEqualTo(answerOf(update.formatted("absent")).replace("absent", "hidden"))
          .contains("document_missing_exception");
    }
    for (String write :
        List.of(
            "/_update/hidden {'doc': {}, 'doc_as_upsert': true, '_source': true}",
            "/_create/hidden {}",
            "/_doc/hidden?if_seq_no=1&if_primary_term=1 {}",
            "/_bulk {'create': {'_id': 'hidden'}}\n{}\n")) {
      assertThat(answerOf(write))
          .contains("version_conflict_engine_exception")
          .doesNotContain(version, "zorba", "current document");
    }
    assertThat(calls.send("GET /public/_backup", "").status()).isEqualTo(400);
    assertThat(calls.ok("GET /news/_doc/hidden", "").path("_version").asText()).isEqualTo(version);
  }

  @Test
  void norDoesAJobsConflict() {
    calls.ok("PUT /rival", "{}");
    calls.ok("PUT /rival/_doc/hidden", "{}");

    var reply =
        calls.send(
            "POST /_reindex?lineage=separate",
            "{'source': {'index': 'rival'}, 'dest': {'index': 'public', 'op_type': 'create'}}");

    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.text()).contains("[hidden]").doesNotContain("current version");
  }

  /** Only "held" has a value for a field that came after it. */
  private static void mapLate(String index) {
    mapLate(index, "");
  }

  /** The alias is older than the field by which it excludes. */
  private static void mapLateBehind(String index, String alias) {
    mapLate(
        index,
        "'settings': {'index.query.parse.allow_unmapped_fields': true}, 'aliases': {'%s': {'filter': %s}},"
            .formatted(alias, FREE));
  }

  private static void mapLate(String index, String members) {
    calls.ok(
        "PUT /" + index,
        """
        {%s 'mappings': {'dynamic': false,
          'properties': {'title': {'type': 'text'}, 'all': {'type': 'text'}}}}"""
            .formatted(members));
    calls.ok("PUT /" + index + "/_doc/held", "{'held': true, 'title': 'Seal', 'note': 'secret'}");
    calls.ok("PUT /" + index + "/_doc/plain", "{'held': null, 'all': 'motion'}");
    calls.ok(
        "PUT /" + index + "/_mapping",
        """
        {'properties': {'held': {'type': 'boolean'}, 'note': {'type': 'text', 'copy_to': 'all'},
          'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}}}""");
    calls.ok("PUT /" + index + "/_doc/recent", "{'held': false, 'title': 'Open', 'note': 'open'}");
  }

  @ParameterizedTest
  @CsvSource({
    "late-a, delete, -held:true",
    "late-b, takedown, -held:true",
    "late-c, delete, -title.raw:Seal",
    "late-d, delete, -all:secret",
    "late-e, takedown, -note:secrat~1"
  })
  void aFieldThatIsMappedLateExcludesEarlierDocumentsToo(String index, String verb, String query) {
    mapLate(index);
    String job = "POST /%s/_%s_by_query?scroll_size=1&conflicts=proceed".formatted(index, verb);
    String body = "{'query': {'query_string': {'query': '" + query + "'}}}";

    var preview = calls.send(job + "&dry_run=true&dry_run_size=0", body);
    var reply = calls.send(job, body);

    assertThat(preview.status()).isEqualTo(400);
    assertThat(preview.text()).contains("[held]", "_update_by_query");
    assertThat(calls.ids(index, "{}")).containsExactly("held");
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("[held]", "_update_by_query");
    calls.ok("POST /" + index + "/_update_by_query", body);
    assertThat(calls.ok(job, body).path("total").asInt()).isZero();
  }

  @Test
  void aJobActsOnAnEarlierDocumentThatItsLateValueDoesNotExclude() {
    calls.ok("PUT /late-false", "{'mappings': {'dynamic': false}}");
    calls.ok("PUT /late-false/_doc/free", "{'held': false}");
    calls.ok("PUT /late-false/_mapping", "{'properties': {'held': {'type': 'boolean'}}}");
    String job = "POST /late-false/_delete_by_query?q=-held:true";

    assertThat(calls.ok(job + "&dry_run=true", "").path("total").asInt()).isOne();
    assertThat(calls.ok(job, "").path("deleted").asInt()).isOne();
  }

  @Test
  void aDryRunLooksAtEveryMatchForSuchAField() {
    calls.ok("PUT /many-late", "{'mappings': {'dynamic': false}}");
    calls.ok(
        "POST /many-late/_bulk",
        IntStream.range(0, 10_000)
            .mapToObj("{'index': {'_id': '%d'}}\n{}\n"::formatted)
            .collect(Collectors.joining()));
    calls.ok("PUT /many-late/_doc/last", "{'held': true}");
    calls.ok("PUT /many-late/_mapping", "{'properties': {'held': {'type': 'boolean'}}}");
    String preview = "POST /many-late/_delete_by_query?q=-held:true&dry_run=true";

    assertThat(calls.send(preview, "").text()).contains("[last] is left alone");
    assertThat(calls.ok(preview + "&max_docs=1500", "").path("total").asInt()).isEqualTo(1500);
  }

  @Test
  void jobsAndFiltersHaveTheLimitsOfASearchOnAnalysis() {
    calls.ok(
        "PUT /stemmed",
        """
        {'settings': {'analysis': {'analyzer': {'whole': {'tokenizer': 'keyword', 'filter': ['porter_stem']}}}},
         'mappings': {'properties': {'body': {'type': 'text', 'analyzer': 'whole'}}}}""");
    calls.ok("PUT /stemmed-copy", "");
    String query = "{'match': {'body': '" + "y".repeat(2000) + "'}}";
    String body = "{'query': " + query + "}";

    assertThat(
            List.of(
                calls.send("POST /stemmed/_search", body),
                calls.send("POST /stemmed/_delete_by_query", body),
                calls.send("POST /stemmed/_takedown_by_query?dry_run=true", body),
                calls.send(
                    "POST /_reindex",
                    "{'source': {'index': 'stemmed', 'query': %s}, 'dest': {'index': 'stemmed-copy'}}"
                        .formatted(query)),
                calls.send("PUT /stemmed/_alias/stems", "{'filter': " + query + "}")))
        .allSatisfy(reply -> assertThat(reply.text()).contains("cannot stem"));
  }

  @Test
  void aLateFieldStopsACopyAndAJobThroughAnAliasButNoJobThatItOnlyNarrows() {
    mapLateBehind("late-source", "late-free");
    calls.ok("PUT /late-copy", "{}");

    var copy =
        calls.send(
            "POST /_reindex",
            "{'source': {'index': 'late-source', 'query': %s}, 'dest': {'index': 'late-copy'}}"
                .formatted(FREE));
    var removal = calls.send("POST /late-free/_delete_by_query?q=title:seal", "");

    assertThat(calls.ids("late-copy", "{}")).doesNotContain("held");
    assertThat(List.of(copy.text(), removal.text()))
        .allMatch(text -> text.contains("_update_by_query"));
    String narrowed = "{'query': {'query_string': {'query': 'held:true OR title:seal'}}}";
    assertThat(calls.ok("POST /late-source/_delete_by_query", narrowed).path("deleted").asInt())
        .isEqualTo(1);
  }

  @Test
  void aTaskTellsOfAnEarlierValueThatDoesNotFitItsLateField() {
    calls.ok("PUT /misfit", "{'mappings': {'dynamic': false}}");
    calls.ok("PUT /misfit/_doc/1", "{'held': 'by order'}");
    calls.ok("PUT /misfit/_mapping", "{'properties': {'held': {'type': 'boolean'}}}");

    String task =
        calls
            .ok("POST /misfit/_delete_by_query?q=-held:true&wait_for_completion=false", "")
            .path("task")
            .asText();

    assertThat(calls.ok("GET /_tasks/" + task + "?wait_for_completion=true", "").toString())
        .contains("_update_by_query")
        .doesNotContain("by order");
    assertThat(calls.ids("misfit", "{}")).containsExactly("1");
  }

  @Test
  void aFilterThatWouldRefuseEveryReadIsRefusedAndTheOldOneStays() {
    mapLate("live");
    calls.ok("PUT /live/_alias/live-open", "{'filter': {'match': {'title': 'open'}}}");

    var reply = calls.send("PUT /live/_alias/live-open", "{'filter': " + FREE + "}");

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("[held]", "_update_by_query");
    assertThat(calls.ids("live-open", "{}")).containsExactly("recent");
  }

  @Test
  void aScrollEndsOnceItsAliasHasAnotherFilter() {
    calls.ok("PUT /rolled", "");
    calls.ok("PUT /rolled/_doc/1", "{'n': 1}");
    calls.ok("PUT /rolled/_doc/2", "{'n': 1}");
    calls.ok("PUT /rolled/_alias/rolling", "{'filter': {'term': {'n': 1}}}");
    String id =
        calls.ok("POST /rolling/_search?scroll=1m", "{'size': 1}").path("_scroll_id").asText();

    calls.ok("PUT /rolled/_alias/rolling", "{'filter': {'term': {'n': 2}}}");

    assertThat(calls.http().get("/_search/scroll/" + id).status()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          reread-a | 400 | _mapping  | {'properties': {'notes': {'type': 'text', 'search_analyzer': 'asking'}}}
          reread-b | 400 | _settings | {'analysis': {'filter': {'idle': {'type': 'synonym_graph', 'synonyms': ['sealed => closed']}}}}
          reread-c | 400 | _mapping  | {'properties': {'note': {'type': 'alias', 'path': 'other'}}}
          reread-d | 200 | _settings | {'analysis': {'filter': {'idle': {'type': 'synonym_graph', 'synonyms': ['car, wagon']}}}}
          reread-e | 200 | _mapping  | {'properties': {'other': {'type': 'text', 'search_analyzer': 'asking'}}}
          """)
  void aChangeOfSettingsIsRefusedIfItChangesWhatAFilterMeans(
      String index, int status, String call, String change) {
    calls.ok(
        "PUT /" + index,
        """
        {'settings': {'analysis': {
           'filter': {'equals': {'type': 'synonym_graph', 'synonyms': ['sealed => closed']},
             'idle': {'type': 'synonym_graph', 'synonyms': ['car, auto']}},
           'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'equals']},
             'plain': {'tokenizer': 'standard', 'filter': ['lowercase', 'idle']}}}},
         'mappings': {'properties': {'other': {'type': 'text'},
           'notes': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'plain'}}},
         'aliases': {'%s-open': {'filter': {'bool': {'must_not':
           {'multi_match': {'query': 'sealed', 'fields': ['note*']}}}}}}}"""
            .formatted(index));
    calls.ok("PUT /" + index + "/_doc/hidden", "{'notes': 'Sealed'}");
    calls.ok("PUT /" + index + "/_doc/shown", "{'other': 'Sealed'}");

    var reply = calls.send("PUT /" + index + "/" + call, change);

    assertThat(reply.status()).as(reply.text()).isEqualTo(status);
    assertThat(reply.text()).containsAnyOf("acknowledged", "alias [" + index + "-open]");
    assertThat(calls.ids(index + "-open", "{}")).containsExactly("shown");
  }

  @Test
  void anAliasHidesEarlierDocumentsByAFieldThatIsMappedLate() {
    mapLateBehind("stored", "stored-free");

    assertThat(calls.send("GET /stored-free/_search", "").text()).doesNotContain("Seal");
    calls.ok("POST /stored/_update_by_query?q=title:open", "");
    calls.ok("POST /stored/_update_by_query?max_docs=1", "");
    assertThat(List.of("_search", "_count", "_doc/held", "_search?scroll=1m"))
        .allSatisfy(
            path ->
                assertThat(calls.send("GET /stored-free/" + path, "").text())
                    .contains("[held]", "_update_by_query"));
    calls.ok("POST /stored/_update_by_query", "");
    assertThat(calls.ids("stored-free", "{}")).containsExactlyInAnyOrder("plain", "recent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFieldAliasTakesNoNameThatADocumentStores(boolean nowDynamic) {
    String index = "/renamed-" + nowDynamic;
    String alias = "{'properties': {'%s': {'type': 'alias', 'path': 'flag'}}}";
    calls.ok(
        "PUT " + index,
        "{'mappings': {'dynamic': false, 'properties': {'flag': {'type': 'boolean'}}}}");
    calls.ok("PUT " + index + "/_doc/held", "{'case': [{'sealed': true}], 'unused': [null]}");
    calls.ok("PUT " + index + "/_mapping", "{'dynamic': " + nowDynamic + "}");

    var reply = calls.send("PUT " + index + "/_mapping", alias.formatted("case.sealed"));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("[held]");
    assertThat(cluster.http("n1").send("GET", index + "/_mapping", "").text())
        .doesNotContain("sealed");
    calls.ok("PUT " + index + "/_mapping", alias.formatted("unused"));
    calls.ok("DELETE " + index + "/_doc/held", "");
    calls.ok("PUT " + index + "/_mapping", alias.formatted("case.sealed"));
    assertThat(calls.send("PUT " + index + "/_doc/held", "{'case.sealed': true}").status())
        .isEqualTo(400);
  }

  @Test
  void aSavedSearchThatCannotRunIsNamedAndStopsNoOther() {
    String prefixes = IntStream.range(0, 100).mapToObj(i -> "w" + i + "*").collect(joining(" "));
    calls.ok(
        "PUT /crowded",
        """
        {'aliases': {'crowded-open': {'filter': {'term': {'open': true}}}}, 'mappings': {'properties': {
          'q': {'type': 'percolator'}, 'open': {'type': 'boolean'}, 'a': {'type': 'text'}}}}""");
    calls.ok(
        "PUT /crowded/_doc/wide", "{'q': {'query_string': {'query': '%s'}}}".formatted(prefixes));
    calls.ok("PUT /crowded/_doc/plain", "{'open': true, 'q': {'match': {'a': 'lease'}}}");
    String fields =
        IntStream.range(0, 400).mapToObj("'f%d': 'w1'"::formatted).collect(joining(","));
    calls.ok("PUT /crowded/_doc/other", "{" + fields + "}");
    String document = "{'query': {'percolate': {'field': 'q', 'document': {'a': 'lease', %s}}}}";
    assertThat(calls.ids("crowded", document.formatted("'f7': 'w1'")))
        .containsExactlyInAnyOrder("plain", "wide");
    String percolate = document.formatted(fields);

    assertThat(
            calls.ok("POST /crowded/_search", percolate).at("/hits/hits").findValuesAsText("_id"))
        .containsExactly("plain");
    for (String call : List.of("_search", "_count")) {
      assertThat(calls.send("POST /crowded/" + call, percolate).text())
          .contains(
              "\"failed\":1",
              "\"partial\":true",
              "\"skipped_searches\":1",
              "saved search [wide] could not be run");
      for (String strict : List.of("allow_partial_search_results=false", "filter_path=hits")) {
        var refusal = calls.send("POST /crowded/" + call + "?" + strict, percolate);
        assertThat(refusal.status()).as(call + "?" + strict).isEqualTo(400);
        assertThat(refusal.text()).contains("saved search [wide] could not be run");
      }
      String lenient = "?filter_path=hits&allow_partial_search_results=true";
      assertThat(calls.send("POST /crowded/" + call + lenient, percolate).status()).isEqualTo(200);
    }
    assertThat(calls.send("POST /crowded-open/_search", percolate).text())
        .contains("\"failed\":0")
        .doesNotContain("wide");
    Supplier<String> health = () -> calls.ok("GET /_cluster/health", "").toString();
    await().until(() -> health.get().contains("saved search [wide] of [crowded]"));
    calls.ok("DELETE /crowded/_doc/wide", "");
    await().until(() -> !health.get().contains("saved search"));
  }

  @Test
  void noAlertShowsASearchOrADocumentThatAnAliasHides() {
    calls.ok(
        "PUT /saved",
        """
        {'aliases': {'saved-open': {'filter': {'term': {'open': true}}}}, 'mappings': {'properties': {
          'q': {'type': 'percolator'}, 'open': {'type': 'boolean'}, 'body': {'type': 'text'}}}}""");
    for (String id : List.of("true", "false", "gone")) {
      calls.ok(
          "PUT /saved/_doc/" + id,
          "{'open': %s, 'q': {'query_string': {'query': 'buys'}}}".formatted(!id.equals("false")));
    }
    calls.ok("POST /saved/_takedown/gone", "");
    String stored = "{'query': {'percolate': {'field': 'q', 'index': 'public', 'id': '%s'}}}";

    assertThat(calls.ids("saved-open", stored.formatted("open"))).containsExactly("true");
    assertThat(calls.send("POST /saved/_search", stored.formatted("hidden")).status())
        .isEqualTo(404);

    // The searches are of all fields, and were indexed before this one.
    calls.ok("PUT /saved/_mapping", "{'properties': {'note': {'type': 'text'}}}");
    assertThat(
            calls.ids(
                "saved", "{'query': {'percolate': {'field': 'q', 'document': {'note': 'buys'}}}}"))
        .containsExactlyInAnyOrder("true", "false");
  }

  /**
   * Each alias is older than its field. It may refuse only while some document could have stored
   * that field unindexed, and otherwise shows exactly those whose sources its filter passes.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noOrderOfPutsAndMappingsMakesAnAliasShowWhatItExcludes(int seed) {
    var random = new Random(seed);
    String index = "order-" + seed;
    List<String> fields = List.of("a", "b", "o.c", "all", "title.raw");
    UnaryOperator<String> alias =
        it ->
            "'%s-%s': {'filter': {'bool': {'must_not': {'term': {'%2$s': 'x'}}}}}"
                .formatted(index, it);
    boolean dynamic = seed % 2 == 0;
    calls.ok(
        "PUT /" + index,
        """
        {'settings': {'number_of_shards': 2, 'query.parse.allow_unmapped_fields': true},
          'aliases': {%s}, 'mappings': {'dynamic': %s,
          'properties': {'title': {'type': 'text'}, 'all': {'type': 'keyword'}}}}"""
            .formatted(fields.stream().map(alias).collect(joining(",")), dynamic));
    List<String> additions =
        List.of(
            "'a': {'type': 'keyword'}",
            "'o': {'properties': {'c': {'type': 'keyword'}}}",
            "'b': {'type': 'keyword', 'copy_to': 'all'}",
            "'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}");
    var holders = new HashMap<String, String>();
    boolean copies = false;
    boolean mayBeLate = false;
    for (int step = 0; step < 14; step++) {
      switch (random.nextInt(8)) {
        case 0 -> {
          dynamic = !dynamic;
          calls.ok("PUT /" + index + "/_mapping", "{'dynamic': " + dynamic + "}");
        }
        case 1, 2, 3 -> {
          String addition = additions.get(random.nextInt(additions.size()));
          var reply =
              calls.send("PUT /" + index + "/_mapping", "{'properties': {" + addition + "}}");
          copies |= reply.status() == 200 && addition.contains("copy_to");
          mayBeLate |= addition.contains("raw") && !holders.isEmpty();
        }
        case 4 -> {
          // The first may add fields itself.
          calls.ok("POST /" + index + "/_update_by_query", "");
          calls.ok("POST /" + index + "/_update_by_query", "");
          mayBeLate = false;
        }
        default -> {
          String field = List.of("a", "b", "o.c", "title").get(random.nextInt(4));
          calls.ok("PUT /" + index + "/_doc/" + step, "{'" + field + "': 'x'}");
          holders.put(String.valueOf(step), field);
        }
      }
      mayBeLate |= !dynamic && !holders.isEmpty();
      for (String field : fields) {
        var reply = calls.send("GET /" + index + "-" + field + "/_search?size=20", "");
        String source = field.equals("all") && copies ? "b" : field.replace(".raw", "");
        if (reply.status() == 200) {
          assertThat(calls.ids(index + "-" + field, "{'size': 20}"))
              .as("%s after step %d", field, step)
              .containsExactlyInAnyOrderElementsOf(
                  holders.keySet().stream().filter(id -> !holders.get(id).equals(source)).toList());
        } else if (!mayBeLate) {
          assertThat(reply.text()).as("after step %d", step).contains("which the index lacks");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"news, public, 200 404 200", "public, news, 404 200 200"})
  void eachUpdateOfABulkGoesByItsOwnName(String first, String second, String statuses) {
    String update = "{'update': {'_index': '%s', '_id': '%s'}}\n{'doc': {}}\n";
    String bulk =
        update.formatted(first, "hidden")
            + update.formatted(second, "hidden")
            + update.formatted("public", "open");

    assertThat(calls.ok("POST /_bulk", bulk).findValuesAsText("status"))
        .containsExactly(statuses.split(" "));
  }

  private static String answerOf(String pathAndBody) {
    String[] parts = pathAndBody.split(" ", 2);
    return calls.send("POST /public" + parts[0], parts[1]).text().replaceAll("\"took\":\\d+", "");
  }

  @Test
  void norDoesAnOperator() {
    String keyword = "{'properties': {'at': {'type': 'keyword'}}}";
    calls.ok("PUT /early", "{'aliases': {'early-open': {'filter': " + EMBARGO + "}}}");
    calls.ok("PUT /late", "{'mappings': " + keyword + "}");

    assertThat(calls.send("PUT /early/_mapping", keyword).text()).contains("must be a date");
    assertThat(calls.send("PUT /late/_alias/late-open", "{'filter': " + EMBARGO + "}").text())
        .contains("must be a date");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query': " + PREFIX,
        "'post_filter': " + PREFIX,
        "'query': {'fuzzy': {'body': {'value': 'zorbm', 'max_expansions': 1}}}"
      })
  void hiddenWordsUseUpNoExpansions(String search) {
    assertThat(calls.ids("news", "{" + search + "}")).containsExactly("hidden");
    assertThat(calls.ids("public", "{" + search + "}")).containsExactly("open");
    assertThat(calls.ids("loose", "{" + search + "}")).containsExactly("open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"public", "loose"})
  void aCursorCountsNoHiddenWordForAPrefix(String alias) {
    assertThat(lastCount(alias, "zorbz")).isEqualTo(1);
    assertThat(lastCount(alias, "zorba")).isZero();
    assertThat(lastCount(alias, "seals")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'match': {'body': {'query': 'buyz', 'fuzziness': 1}}}",
        "{'match_phrase_prefix': {'body': {'query': 'zorbz buy', 'slop': 2}}}",
        "{'span_near': {'clauses': [{'span_multi': {'match': {'fuzzy': {'body': 'buyz'}}}},"
            + " {'span_term': {'body': 'zorbz'}}]}}"
      })
  void aShownWordIsScoredByAllItsHolders(String query) {
    String call = "POST /%s/_search?search_type=dfs_query_then_fetch";
    String filtered = "{'query': {'bool': {'must': %s, 'filter': %s}}}".formatted(query, EMBARGO);

    assertThat(calls.ok(call.formatted("public"), "{'query': " + query + "}").findValues("_score"))
        .hasSize(1)
        .isEqualTo(calls.ok(call.formatted("news"), filtered).findValues("_score"));
  }

  /** With its synonym, the last phrase has too many readings to list. */
  @ParameterizedTest
  @CsvSource({
    "ending, bb b,  bb; bb c; ba,   bb ba; bb bb; b c bb; bb bc; bb bba",
    "equal,  b b,   b; bb; b c,     b b; b c bb",
    "many,   x x x x x x x, x x x x x x; x x x, x x x c x x x x; x x x x x x xa"
  })
  void theEndingOfASloppyPhraseNeedsAWordOfItsOwn(
      String name, String phrase, String misses, String matches) {
    String index = "sloppy-" + name;
    String query =
        "{'match_phrase_prefix': {'body': {'query': '%s', 'slop': 3}}}".formatted(phrase);
    calls.ok(
        "PUT /" + index,
        """
        {'settings': {'number_of_shards': 1, 'analysis': {
           'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['x, y']}},
           'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['same']}}}},
         'mappings': {'properties': {'body': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}},
         'aliases': {'%s-shown': {'filter': %s}}}"""
            .formatted(index, query));
    for (String text : (misses + "; " + matches).split("; ", -1)) {
      calls.ok(
          "PUT /%s/_doc/%s".formatted(index, text.replace(' ', '-')), "{'body': '" + text + "'}");
    }
    String[] expected = matches.replace(' ', '-').split(";-", -1);

    assertThat(calls.ids(index + "-shown", "{}")).containsExactlyInAnyOrder(expected);
    assertThat(calls.ids(index, "{'query': " + query + "}")).containsExactlyInAnyOrder(expected);
  }

  /** That of the prefix, which sorts after the search's other words. */
  private static long lastCount(String alias, String prefix) {
    String search =
        """
        {'sort': ['_score', '_id'], 'query': {'bool': {'should': [
          {'match_all': {}}, {'match_phrase_prefix': {'body': 'buys %s'}}]}}}"""
            .formatted(prefix);
    String cursor =
        calls.ok("POST /" + alias + "/_search", search).requiredAt("/hits/hits/0/sort/2").asText();
    byte[] counts = Base64.getUrlDecoder().decode(cursor.replaceFirst(".*?s1\\.([^.]+).*", "$1"));
    return new WireReader(ByteBuffer.wrap(counts, counts.length - 1, 1).slice()).number();
  }
}
