package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.JsonCalls.json;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.KnownBug;

/** Open bugs that a few requests show. Each test ends by asserting the right answer. */
class OpenBugsTest {
  private static final String SEALED_OBJECTS =
      """
      {'mappings': {'dynamic_templates': [{'sealed': {'match': 'sealed*',
        'match_mapping_type': '%s', 'mapping': {'type': 'object', 'enabled': false}}}]}}""";
  private static final String FILED_IN_1970 = "{'range': {'filed': {'lt': '1971-01-01'}}}";

  @TempDir static Path folder;
  @TempDir Path files;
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
  @KnownBug("paging-two-indices-skips-documents-that-share-an-id")
  void pagingShowsBothDocumentsOfAnId() {
    fill("twins-1", "", "{}");
    fill("twins-2", "", "{}");
    JsonNode last = firstSort("twins-*", "['_id']");

    assertThat(calls.ids("twins-*", "{'sort': ['_id'], 'search_after': " + last + "}"))
        .containsExactly("1");
  }

  @Test
  @KnownBug("search-after-ignores-the-date-fields-format")
  void searchAfterReadsTheFieldsFormat() {
    fill(
        "formatted",
        field("filed", "{'type': 'date', 'format': 'yyyyMMdd'}"),
        "{'filed': '20200101'}",
        "{'filed': '20200105'}");

    assertThat(calls.ids("formatted", "{'sort': ['filed'], 'search_after': ['20200103']}"))
        .containsExactly("2");
  }

  @Test
  @KnownBug("the-npm-client-pages-a-date-nanos-field-for-ever-or-skips-hits")
  void pagingByNanosecondsSurvivesJavaScriptsRounding() {
    String tied = "{'filed': '2024-03-01T00:00:00.000000001Z'}";
    fill("nanos", field("filed", "{'type': 'date_nanos'}"), tied, tied);
    JsonNode last = firstSort("nanos", "['filed', '_id']");
    String rounded = BigDecimal.valueOf(last.required(0).asDouble()).toPlainString();
    String sent = last.toString().replace(last.required(0).asText(), rounded);

    assertThat(calls.ids("nanos", "{'sort': ['filed', '_id'], 'search_after': " + sent + "}"))
        .containsExactly("2");
  }

  @Test
  @KnownBug("a-scroll-repeats-its-hits-once-its-sort-field-is-mapped")
  void aScrollRepeatsNothingOnceItsSortFieldIsMapped() {
    fill("unmapped", "", "{}", "{}");
    JsonNode first =
        calls.ok(
            "POST /unmapped/_search?scroll=1m",
            "{'size': 1, 'sort': [{'fee': {'unmapped_type': 'long'}}]}");
    calls.ok("PUT /unmapped/_mapping", "{'properties': {'fee': {'type': 'float'}}}");

    assertThat(pageAfter(first).findValuesAsText("_id"))
        .hasSize(1)
        .doesNotContainAnyElementsOf(first.findValuesAsText("_id"));
  }

  @Test
  @KnownBug("a-put-with-a-new-field-ends-every-scroll-over-all-fields")
  void aScrollOverAllFieldsOutlastsANewField() {
    fill("growing", "", "{'body': 'word'}", "{'body': 'word'}");
    JsonNode first = calls.ok("POST /growing/_search?q=word&scroll=1m&size=1", "");
    calls.ok("PUT /growing/_doc/3", "{'note': 'other'}");

    JsonNode second = pageAfter(first);

    assertThat(second.findValuesAsText("_id")).as(second.toString()).hasSize(1);
  }

  @Test
  @KnownBug("histogram-bounds-in-milliseconds-are-read-as-seconds")
  void numericBoundsOfBucketsAreMilliseconds() {
    fill(
        "seconds",
        field("filed", "{'type': 'date', 'format': 'epoch_second'}"),
        "{'filed': 1600000000}");

    JsonNode days =
        aggregate(
            "seconds",
            """
        {'date_histogram': {'field': 'filed', 'calendar_interval': 'day',
          'hard_bounds': {'min': 1599000000000, 'max': 1601000000000}}}""");

    assertThat(days.findValuesAsText("doc_count")).containsExactly("1");
  }

  @Test
  @KnownBug("search-box-ignores-synonyms-of-several-words-and-misses-the-very-text")
  void aSearchBoxUsesSynonymsOfSeveralWords() {
    fill(
        "several",
        analyzed(
            """
        'filter': {'same': {'type': 'synonym', 'synonyms': ['supreme court => scotus']}},
        'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['same']}}"""),
        "{'body': 'supreme court ruled'}");

    assertThat(hits("several", "{'search_box': {'query': 'supreme court ruled'}}"))
        .containsExactly("1");
  }

  @Test
  @KnownBug("search-box-drops-a-word-that-any-other-field-stops")
  void aSearchBoxExcludesAWordThatAnotherFieldStops() {
    fill(
        "stopped",
        field("summary", "{'type': 'text', 'analyzer': 'german'}"),
        "{'title': 'war crimes'}",
        "{'title': 'tax crimes'}");

    assertThat(hits("stopped", "{'search_box': {'query': 'crimes -war'}}")).containsExactly("2");
  }

  @Test
  @KnownBug("search-box-reads-another-indexs-field-filter-as-title-text")
  void aFieldFilterIsAFilterInEveryIndex() {
    fill("both-filings", "", "{'title': 'review denied', 'year': 1990}");
    fill("both-news", "", "{'title': 'The year 1983 in review'}");

    assertThat(hits("both-*", "{'search_box': {'query': 'year:1983'}}")).isEmpty();
  }

  @Test
  @KnownBug("load-through-an-alias-checks-dates-against-the-wrong-index")
  void loadChecksDatesAgainstTheWriteIndex() throws IOException {
    fill("wire-1", "{'aliases': {'wire': {}}}");
    fill("wire-2", field("filed", "{'type': 'date'}"));
    calls.ok("PUT /wire-2/_alias/wire", "{'is_write_index': true}");

    load("wire", "{'id': 'a', 'filed': 1709251200}");

    assertThat(hits("wire", FILED_IN_1970)).isEmpty();
  }

  @Test
  @KnownBug("load-into-a-dynamic-index-silently-dates-records-1970")
  void loadChecksADateFieldThatItAdds() throws IOException {
    fill("added", "");

    // One id keeps the two records in order.
    load("added", "{'id': 'a', 'filed': '2024-03-01'}\n{'id': 'a', 'filed': 1709251200}");

    assertThat(hits("added", FILED_IN_1970)).isEmpty();
  }

  @Test
  @KnownBug("load-dates-every-125th-midnight-in-seconds-1970")
  void loadTakesNoRoundCountOfSecondsForMilliseconds() throws IOException {
    fill("midnights", field("filed", "{'type': 'date'}"));

    load("midnights", "{'id': 'a', 'filed': 1706400000}");

    assertThat(hits("midnights", FILED_IN_1970)).isEmpty();
  }

  @Test
  @KnownBug("python-clients-reindex-helper-copies-nothing-because-hits-always-show-a-version")
  void aHitShowsNoVersionUnlessAsked() {
    fill("versions", "", "{}");

    assertThat(search("versions", "{'version': false}").findValuesAsText("_version")).isEmpty();
  }

  /** Creates an index whose documents have the ids 1, 2 and so on. */
  private static void fill(String index, String definition, String... documents) {
    calls.ok("PUT /" + index, definition);
    for (int i = 0; i < documents.length; i++) {
      calls.ok("PUT /" + index + "/_doc/" + (i + 1), documents[i]);
    }
  }

  private static String field(String name, String definition) {
    return "{'mappings': {'properties': {'%s': %s}}}".formatted(name, definition);
  }

  private static String analyzed(String analysis) {
    return "{'settings': {'analysis': {%s}}, 'mappings': {'properties': {'body': {'type': 'text'}}}}"
        .formatted(analysis);
  }

  private void load(String index, String records) throws IOException {
    Path file = Files.writeString(files.resolve("records.ndjson"), json(records));
    quillstone("load", "--dir", folder, "--collection", index, file);
  }

  private static JsonNode search(String index, String body) {
    return calls.ok("POST /" + index + "/_search?allow_partial_search_results=false", body);
  }

  private static List<String> hits(String index, String query) {
    return calls.ids(index, "{'sort': ['_id'], 'query': " + query + "}");
  }

  private static JsonNode firstSort(String index, String sort) {
    return search(index, "{'size': 1, 'sort': " + sort + "}").requiredAt("/hits/hits/0/sort");
  }

  private static JsonNode pageAfter(JsonNode page) {
    String body = json("{'scroll_id': " + page.required("_scroll_id") + "}");
    return calls.http().post("/_search/scroll", body).json();
  }

  private static JsonNode aggregate(String index, String aggregation) {
    return search(index, "{'aggs': {'it': " + aggregation + "}}").requiredAt("/aggregations/it");
  }

  private static double sumOfFees(String index) {
    return aggregate(index, "{'sum': {'field': 'fee'}}").required("value").asDouble();
  }
}
