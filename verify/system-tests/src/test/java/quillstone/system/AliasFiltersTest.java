package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.wire.WireReader;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** What an alias hides stays hidden, whatever fields are added and whatever is searched for. */
class AliasFiltersTest {
  private static final String EMBARGO = "{'range': {'at': {'lte': 'now'}}}";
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
