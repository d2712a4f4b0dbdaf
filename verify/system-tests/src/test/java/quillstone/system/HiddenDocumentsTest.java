package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/**
 * For random filters, no change of settings and no concurrent put shows a document that the filter
 * excludes, or hides one that it allows. Shards are slow, so that puts fall between the rounds of a
 * search.
 */
class HiddenDocumentsTest {
  private static final int PUTS = 12;

  /** An exclusion, and for each number a document with new words or fields that it must hide. */
  private record Embargo(String clause, IntFunction<String> hidden) {}

  private static final List<Embargo> EMBARGOES =
      List.of(
          new Embargo(
              "{'match': {'body': {'query': 'Jansen', 'fuzziness': 'AUTO'}}}",
              n -> body("Victim Jo%cnsen".formatted('a' + n))),
          new Embargo(
              "{'match_phrase_prefix': {'body': 'sealed 2024'}}", n -> body("Sealed 20247" + n)),
          new Embargo(
              "{'match_phrase_prefix': {'body': {'query': 'sealed 2024', 'slop': 1}}}",
              n -> body("Sealed under 20248" + n)),
          new Embargo(
              "{'intervals': {'body': {'all_of': {'ordered': true, 'intervals': [{'match': {'query': 'minor'}}, {'fuzzy': {'term': 'jansen'}}]}}}}",
              n -> body("Minor Ja%cnsan".formatted('a' + n))),
          new Embargo(
              "{'span_first': {'end': 1, 'match': {'span_multi': {'match': {'fuzzy': {'body': 'jansen'}}}}}}",
              n -> body("Ja%cnsun spoke".formatted('a' + n))),
          new Embargo(
              "{'exists': {'field': 'holds'}}",
              n -> "{'body': 'Notice', 'holds': {'matter%d': true}}".formatted(n)),
          new Embargo(
              "{'multi_match': {'query': 'secret', 'fields': ['note*']}}",
              n -> "{'body': 'Notice', 'note%d': 'Secret'}".formatted(n)),
          new Embargo(
              "{'query_string': {'query': 'embargo'}}",
              n -> "{'body': 'Notice', 'remark%d': 'Embargo'}".formatted(n)));

  private static final List<String> CHANGES =
      List.of(
          "_mapping {'properties': {'body': {'type': 'text', 'search_analyzer': 'asking'}}}",
          "_mapping {'properties': {'note': {'type': 'text', 'search_analyzer': 'asking'}}}",
          "_mapping {'properties': {'notes': {'type': 'alias', 'path': 'body'}}}",
          "_settings {'index.query.default_field': ['body']}");

  @TempDir static Path folder;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    for (String node : List.of("n1", "n2", "n3")) {
      String slow = "{'kind': 'slow_shards', 'share': 1, 'delay_ms': 30, 'ms': 600000}";
      assertThat(cluster.http(node).post("/_faults", JsonCalls.json(slow)).status()).isEqualTo(200);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", EMBARGOES.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anAliasShowsJustWhatItsFilterAllows(long seed) {
    var random = new Random(seed * 7919);
    // Consecutive seeds take each embargo in turn.
    List<Embargo> chosen = new ArrayList<>(List.of(EMBARGOES.get((int) (seed % EMBARGOES.size()))));
    random.ints(random.nextInt(3), 0, EMBARGOES.size()).forEach(i -> chosen.add(EMBARGOES.get(i)));
    String index = "papers-" + seed;
    String alias = "public-" + seed;
    var admin = new JsonCalls(cluster.http("n1"));
    var reader = new JsonCalls(cluster.http("n2"));
    create(admin, index);
    admin.ok("PUT /" + index + "/_alias/" + alias, "{'filter': " + filterOf(chosen, random) + "}");

    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; n < PUTS; n++) {
                Embargo embargo = chosen.get(n % chosen.size());
                admin.ok("PUT /" + index + "/_doc/hidden" + n, embargo.hidden.apply(n));
                if (random.nextInt(3) == 0) {
                  String[] change = CHANGES.get(random.nextInt(CHANGES.size())).split(" ", 2);
                  Http.Reply reply = admin.send("PUT /" + index + "/" + change[0], change[1]);
                  assertThat(reply.status()).as(reply.text()).isIn(200, 400);
                }
              }
            });
    // A fuzzy word takes a round of its own before the ranking.
    String search =
        "{'size': 99, 'query': {'bool': {'must': {'match_all': {}}, 'should': {'fuzzy': {'body': 'notise'}}}}}";
    while (!writes.isDone()) {
      Http.Reply reply = reader.send("POST /" + alias + "/_search", search);
      assertThat(reply.json().at("/hits/hits").findValuesAsText("_id")).isSubsetOf("open", "crowd");
    }
    writes.join();

    assertThat(reader.ids(alias, search)).containsExactlyInAnyOrder("open", "crowd");
    assertThat(reader.send("GET /" + alias + "/_doc/hidden0", "").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'fuzzy': {'body': 'jansen'}}",
        "{'fuzzy': {'body': {'value': 'jansen', 'max_expansions': 1}}}",
        "{'match_phrase_prefix': {'body': 'victim jans'}}",
        "{'intervals': {'body': {'fuzzy': {'term': 'jansen'}}}}",
        "{'span_first': {'end': 2, 'match': {'span_multi': {'match': {'fuzzy': {'body': 'jansen'}}}}}}"
      })
  void aDocumentStaysInViewWhileItGainsSpellingsAndFields(String query) {
    String index = "edited-" + Integer.toHexString(query.hashCode());
    var admin = new JsonCalls(cluster.http("n1"));
    var reader = new JsonCalls(cluster.http("n2"));
    admin.ok("PUT /" + index, "{'settings': {'number_of_shards': 1}}");
    admin.ok("PUT /" + index + "/_doc/1", "{'body': 'Victim Janse', 'note': 'Plain'}");
    admin.ok(
        "PUT /" + index + "/_alias/open-" + index,
        "{'filter': {'bool': {'must_not': {'multi_match': {'query': 'secret', 'fields': 'note*'}}}}}");
    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; n < 26; n++) {
                String source =
                    "{'body': 'Victim Janse%c', 'note%d': 'Plain'}".formatted('a' + n, n);
                admin.ok("PUT /" + index + "/_doc/1", source);
              }
            });

    String search = "{'query': " + query + ", 'highlight': {'fields': {'body': {}}}}";
    do {
      JsonNode found = reader.ok("POST /open-" + index + "/_search?timeout=10s", search);
      assertThat(found.at("/hits/hits/0/highlight/body/0").asText()).contains("<em>Janse");
    } while (!writes.isDone());
    writes.join();
  }

  /** Each pair is the end of a request's line, and its body. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/_search?timeout=10s&q=jansen~1|",
        "/_count?timeout=10s&q=jansen&default_operator=and|",
        "/_search?timeout=10s|{'query': {'search_box': {'query': 'jansen'}}}",
        "/_search?timeout=10s|{'query': {'exists': {'field': 'notes'}}}",
        "/_search?timeout=10s|{'post_filter': {'multi_match': {'query': 'jansen', 'fields': 'notes.*'}}}",
        "/_search?timeout=10s|{'query': {'bool': {'must': {'query_string': {'query': 'jansen'}}, 'should': {'more_like_this': {'like': 'jansen', 'fields': ['notes.first']}}}}}",
        "-named/_search?timeout=10s|"
      })
  void soDoesOneWhoseWordMovesToANewField(String request) {
    String index = "moving-" + Integer.toHexString(request.hashCode());
    var admin = new JsonCalls(cluster.http("n1"));
    admin.ok("PUT /" + index, "{'settings': {'number_of_shards': 1}}");
    admin.ok("PUT /" + index + "/_doc/1", "{'notes': {'first': 'Jansen'}}");
    admin.ok(
        "PUT /%1$s/_alias/%1$s-named".formatted(index),
        "{'filter': {'multi_match': {'query': 'jansen', 'fields': 'notes.*'}}}");

    assertCountDuringPuts(1, "POST /" + index + request, index, _ -> "1");
  }

  @Test
  void aSearchExcludesByAFieldThatIsAddedMeanwhile() {
    var admin = new JsonCalls(cluster.http("n1"));
    admin.ok("PUT /excluding", "{'settings': {'number_of_shards': 1}}");
    admin.ok("PUT /excluding/_doc/open", "{'notes': {'first': 'Smith'}}");

    assertCountDuringPuts(
        1, "POST /excluding/_search?timeout=10s&q=-jansen|", "excluding", String::valueOf);
  }

  @Test
  void aJobCountsADocumentWhoseWordMovesToANewField() {
    var admin = new JsonCalls(cluster.http("n1"));
    admin.ok("PUT /counted", "{'settings': {'number_of_shards': 1}}");
    admin.ok("PUT /counted/_doc/1", "{'notes': {'first': 'Jansen'}}");

    assertCountDuringPuts(
        1, "POST /counted/_delete_by_query?dry_run=true&q=jansen|", "counted", _ -> "1");
  }

  /** Each put has the word Jansen, in a field that is new to the index. */
  private static void assertCountDuringPuts(
      int expected, String request, String index, IntFunction<String> ids) {
    var admin = new JsonCalls(cluster.http("n1"));
    var reader = new JsonCalls(cluster.http("n2"));
    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; n < 30; n++) {
                admin.ok(
                    "PUT /%s/_doc/%s".formatted(index, ids.apply(n)),
                    "{'notes': {'n%d': 'Jansen'}}".formatted(n));
              }
            });
    String[] parts = request.split("\\|", -1);
    try {
      do {
        JsonNode found = reader.ok(parts[0], parts[1]);
        long count =
            Stream.of("/hits/total/value", "/count", "/total")
                .mapToLong(place -> found.at(place).asLong())
                .sum();
        assertThat(count).as(found.toString()).isEqualTo(expected);
      } while (!writes.isDone());
    } finally {
      writes.join();
    }
  }

  /** One visible document has more words near those of the filters than a search would take. */
  private static void create(JsonCalls admin, String index) {
    admin.ok(
        "PUT /" + index,
        """
        {'settings': {'number_of_shards': 3, 'analysis': {
           'filter': {'equals': {'type': 'synonym_graph',
             'synonyms': ['sealed, secret, embargo, minor => closed', 'jansen => smith']}},
           'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'equals']}}}},
         'mappings': {'dynamic_templates': [{'texts': {'match_mapping_type': 'string', 'mapping': {'type': 'text'}}}],
           'properties': {'body': {'type': 'text'}, 'note': {'type': 'text'},
             'holds': {'properties': {'first': {'type': 'boolean'}}}}}}""");
    admin.ok("PUT /" + index + "/_doc/open", body("Public notice, sealed with wax in 2024"));
    String dockets =
        IntStream.range(100, 160).mapToObj(n -> "20240" + n).collect(Collectors.joining(" "));
    String names =
        IntStream.range(0, 26)
            .mapToObj(n -> "%1$cansen janse%1$c jans%1$cn".formatted('a' + n))
            .collect(Collectors.joining(" "));
    admin.ok("PUT /" + index + "/_doc/crowd", body("Dockets " + dockets));
    admin.ok(
        "PUT /" + index + "/_doc/crowd-of-names",
        "{'body': 'Clerks %s', 'clerks': true}".formatted(names));
  }

  private static String filterOf(List<Embargo> embargoes, Random random) {
    String clauses =
        embargoes.stream().map(Embargo::clause).collect(Collectors.joining(", "))
            + ", {'term': {'clerks': true}}";
    return switch (random.nextInt(3)) {
      case 0 -> "{'bool': {'must_not': [%s]}}".formatted(clauses);
      case 1 -> "{'bool': {'must_not': {'dis_max': {'queries': [%s]}}}}".formatted(clauses);
      default ->
          "{'bool': {'filter': {'exists': {'field': 'body'}}, 'must_not': {'bool': {'should': [%s]}}}}"
              .formatted(clauses);
    };
  }

  private static String body(String text) {
    return "{'body': '" + text + "'}";
  }
}
