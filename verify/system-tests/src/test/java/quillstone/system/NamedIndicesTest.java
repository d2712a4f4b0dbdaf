package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** A request reads or changes the indices that its list names, and no others. */
class NamedIndicesTest {
  private static final String EVERYTHING = "{'query': {'match_all': {}}}";

  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static JsonCalls calls;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    calls = new JsonCalls(cluster.http("n1"));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aPatternTakesOnlyIndicesInTheStatesAskedFor() {
    List.of("years-1", "years-2", "years-3").forEach(name -> fill(name, ""));
    calls.ok("POST /years-1/_close", "");
    assertThat(listed("indices/years-*?expand_wildcards=closed&", "index"))
        .containsExactly("years-1");

    calls.ok("DELETE /years-*?expand_wildcards=none", "");
    calls.ok("DELETE /years-*?expand_wildcards=closed", "");
    assertThat(listed("indices/years-*?", "index")).containsExactly("years-2", "years-3");

    calls.ok("POST /years-*/_delete_by_query?expand_wildcards=closed", EVERYTHING);
    assertThat(ids("years-*")).containsExactly("years-2", "years-3");

    calls.ok("POST /years-2/_close", "");
    assertThat(calls.send("DELETE /years-*?expand_wildcards=opne", "").status()).isEqualTo(400);
    calls.ok("DELETE /years-*?expand_wildcards=open", "");
    assertThat(listed("indices/years-*?", "index")).containsExactly("years-2");
  }

  @Test
  void anExclusionSparesTheIndicesBehindAnAlias() {
    fill("filings-1", "{'aliases': {'hold-smith': {}}}");
    fill("filings-2", "{'aliases': {'hold-jones': {'filter': {'match_all': {}}}}}");
    fill("filings-3", "");

    calls.ok("POST /filings-*,-hold-*/_delete_by_query", EVERYTHING);
    calls.ok("POST /filings-*,-hold-smith,-hold-jones/_takedown_by_query", EVERYTHING);
    assertThat(ids("filings-*")).containsExactly("filings-1", "filings-2");

    calls.ok("DELETE /filings-*,-hold-*", "");
    assertThat(listed("indices/filings-*?", "index")).containsExactly("filings-1", "filings-2");
  }

  @Test
  void aChangeIsRefusedIfItsExclusionCanSpareNothing() {
    fill("kept-1", "");

    assertThat(calls.send("DELETE /kept-*,-kepy-1", "").status()).isEqualTo(404);
    assertThat(calls.send("POST /kept-*,-kepy-1/_delete_by_query", EVERYTHING).status())
        .isEqualTo(404);
    assertThat(calls.send("DELETE /-kept-1*,kept-*", "").status()).isEqualTo(400);
    assertThat(ids("kept-*,-kepy-1")).containsExactly("kept-1");
  }

  @Test
  void noDeletionTakesEveryIndex() {
    for (String named :
        List.of("'index': '*'", "'index': '_all'", "'indices': ['archive', '**']")) {
      var reply = calls.send("POST /_aliases", "{'actions': [{'remove_index': {" + named + "}}]}");
      assertThat(reply.text()).contains("must name its indices");
    }
    assertThat(listed("indices?", "index")).contains("archive");
  }

  @Test
  void aListOfAliasesHasExclusionsToo() {
    fill("rolls", "{'aliases': {'r-a': {}, 'r-b': {}, 'r-keep': {}}}");
    assertThat(listed("aliases/r-*,-r-keep?", "alias")).containsExactly("r-a", "r-b");
    assertThat(calls.http().get("/rolls/_alias/r-*,-r-keep").text())
        .contains("r-a")
        .doesNotContain("r-keep");

    calls.ok("DELETE /rolls/_alias/r-*,-r-keep", "");

    assertThat(listed("aliases/r-*?", "alias")).containsExactly("r-keep");
  }

  @Test
  void anExclusionLeavesTheOtherIndicesOfAnAlias() {
    fill("wire-1999", "{'aliases': {'news-all': {}}}");
    fill("wire-2024", "{'aliases': {'news-all': {}}}");

    assertThat(ids("news-*,-wire-1999")).containsExactly("wire-2024");
    assertThat(ids("news-all,-wire-1999")).containsExactly("wire-2024");
  }

  @Test
  void manyFilteredAliasesAddUp() {
    String aliases =
        IntStream.range(0, 200)
            .mapToObj(n -> "'state-%d': {'filter': {'ids': {'values': ['%d']}}}".formatted(n, n))
            .collect(joining(","));
    fill("courts", "{'aliases': {" + aliases + "}}");
    List.of(0, 199, 200).forEach(id -> calls.ok("PUT /courts/_doc/" + id, "{}"));

    assertThat(ids("state-*")).containsExactly("0", "199");
    assertThat(ids("state-*,-state-19*")).containsExactly("0");
  }

  @Test
  void aLenientIndexHidesNoMistakeFromAStrictOne() {
    fill(
        "mixed-1",
        "{'mappings': {'properties': {'own': {'type': 'keyword'}, 'note': {'type': 'text'}}}}");
    fill(
        "mixed-2",
        "{'mappings': {'dynamic': 'strict', 'properties': {'note': {'type': 'text', 'index': false}}}}");
    String without = "{'query': {'bool': {'must_not': {'term': {'%s': 'x'}}}}}";

    assertThat(calls.ids("mixed-*", without.replace("%s", "own"))).hasSize(2);
    assertThat(calls.send("POST /mixed-*/_search", without.replace("%s", "onw")).text())
        .contains("no field [onw]");
    assertThat(calls.send("POST /mixed-*/_search", without.replace("%s", "note")).text())
        .contains("[note] is not indexed");
  }

  @Test
  void anExcludedFilterSparesItsDocumentsUnderOtherFilters() {
    fill(
        "ledger",
        "{'aliases': {'part-all': {'filter': {'match_all': {}}}, 'part-held': {'filter': {'ids': {'values': ['held']}}}}}");
    calls.ok("PUT /ledger/_doc/held", "{}");

    calls.ok("POST /part-*,-part-held/_delete_by_query", EVERYTHING);

    assertThat(ids("ledger")).containsExactly("held");
  }

  @Test
  void aPatternNeedFitNothingUnlessTheRequestSaysSo() {
    fill("plain-1", "");
    calls.ok("PUT /copy-of-plain", "");

    calls.ok(
        "POST /_reindex",
        "{'source': {'index': 'plain-*,none-*,-plain-x*'}, 'dest': {'index': 'copy-of-plain'}}");

    assertThat(ids("copy-of-plain")).containsExactly("plain-1");
  }

  @Test
  void aNullDropsNothingOfATemplate() {
    assertThat(
            calls
                .http()
                .send(
                    "PUT",
                    "/_index_template/cases",
                    JsonCalls.json(
                        "{'index_patterns': ['cases-*'], 'template': {'aliases': {'cases': {}}, 'mappings': {'dynamic': 'strict'}}}"))
                .status())
        .isEqualTo(200);

    fill("cases-1", "{'mappings': null, 'aliases': null}");

    assertThat(ids("cases")).containsExactly("cases-1");
    assertThat(calls.send("PUT /cases-1/_doc/2", "{'unknown': 1}").status()).isEqualTo(400);
  }

  @Test
  void theLegalMappingRefusesAMistypedField() throws IOException {
    fill(
        "law",
        Files.readString(
            Path.of(System.getProperty("quillstone.home"), "docs/legal-mapping.json")));

    assertThat(calls.send("POST /law/_search", "{'query': {'term': {'kidn': 'opinion'}}}").text())
        .contains("no field [kidn]");
  }

  /** Creates an index with one document, whose id is its name. */
  private static void fill(String name, String definition) {
    calls.ok("PUT /" + name, definition);
    calls.ok("PUT /" + name + "/_doc/" + name, "{}");
  }

  private static List<String> ids(String list) {
    return calls.ids(list, "{'sort': ['_id']}");
  }

  private static List<String> listed(String table, String column) {
    return calls.http().get("/_cat/" + table + "format=json").json().findValuesAsText(column);
  }
}
