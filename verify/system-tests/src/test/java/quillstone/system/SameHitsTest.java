package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** A hit looks the same in its index, in a list of indices, and through a filter that shows it. */
class SameHitsTest {
  private record Kind(String definition, String one, String other) {
    String value(Random random) {
      return random.nextBoolean() ? one : other;
    }
  }

  private static final List<Kind> TEXTS =
      List.of(
          new Kind("'type': 'text'", "'Sealed news'", "'seal orders'"),
          new Kind("'type': 'text', 'analyzer': 'english'", "'Sealed news'", "'seals'"),
          new Kind("'type': 'text', 'copy_to': 'body'", "'seal copies'", "'news'"),
          new Kind("'type': 'text', 'index': false", "'seal'", "'news'"),
          new Kind("'type': 'keyword', 'normalizer': 'lowercase'", "'SEAL'", "'News'"),
          new Kind("'type': 'keyword', 'null_value': 'none'", "null", "'seal'"),
          new Kind("'type': 'keyword', 'ignore_above': 4", "'seal'", "'Sealed'"));
  private static final List<Kind> NUMBERS =
      List.of(
          new Kind("'type': 'long'", "5", "100"),
          new Kind("'type': 'integer'", "7", "'12'"),
          new Kind("'type': 'double'", "7.75", "0.1"),
          new Kind("'type': 'float'", "0.1", "3"),
          new Kind("'type': 'boolean'", "true", "false"));
  private static final List<Kind> DATES =
      List.of(
          new Kind("'type': 'date'", "'2020-04-03'", "1600000000000"),
          new Kind("'type': 'date', 'format': 'dd/MM/yyyy'", "'03/04/2020'", "'25/12/2019'"),
          new Kind("'type': 'date', 'format': 'MM/dd/yyyy'", "'03/04/2020'", "'12/25/2019'"),
          new Kind("'type': 'date_nanos'", "'2020-01-01T00:00:00.123456789Z'", "'1999-01-01'"));
  private static final List<List<Kind>> FAMILIES = List.of(TEXTS, NUMBERS, DATES);

  /** One of each family, and one of any. */
  private static final List<String> FIELDS = List.of("t", "n", "d", "x");

  private static final List<String> FILTERS =
      List.of(
          "{'term': {'kind': 'news'}}",
          "{'match_phrase': {'body': 'local news'}}",
          "{'fuzzy': {'body': 'locel'}}",
          "{'match': {'body': 'seal local'}}");
  private static final List<String> QUERIES =
      List.of(
          "{'match_all': {}}",
          "{'match': {'body': 'seal'}}",
          "{'fuzzy': {'body': 'seel'}}",
          "{'multi_match': {'query': 'seal'}}",
          "{'query_string': {'query': 'seal* OR t:news'}}",
          "{'function_score': {'field_value_factor': {'field': 'n', 'missing': 2}}}",
          "{'function_score': {'gauss': {'d': {'origin': '03/04/2020', 'scale': '90d'}}}}",
          "{'more_like_this': {'fields': ['body', 't'], 'like': 'seal orders',"
              + " 'min_term_freq': 1, 'min_doc_freq': 1}}");

  private static final int INDICES = 2;
  private static final int SEARCHES = 40;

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

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aListOfIndicesChangesNoHitOrIsRefused(int seed) {
    var random = new Random(seed);
    String prefix = "listed-" + seed + "-";
    IntStream.range(0, INDICES).forEach(i -> create(prefix + i, random));
    int answered = 0;
    for (int i = 0; i < SEARCHES; i++) {
      String search = search(random);
      Http.Reply together = calls.send(call(prefix + "*"), search);
      assertThat(together.status()).as("%s: %s", search, together.text()).isIn(200, 400);
      if (together.status() == 200) {
        var alone = new TreeMap<String, JsonNode>();
        for (int index = 0; index < INDICES; index++) {
          alone.putAll(hitsIn(calls.ok(call(prefix + index), search)));
        }
        assertThat(hitsIn(together.json())).as(search).isEqualTo(alone);
        answered++;
      }
    }
    assertThat(answered).isGreaterThan(SEARCHES / 8);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFilterThatHidesNothingChangesNoHit(int seed) {
    var random = new Random(seed);
    String index = "filtered-" + seed;
    create(index, random);
    calls.ok(
        "PUT /%s/_alias/all-%s".formatted(index, index),
        "{'filter': " + FILTERS.get(seed % FILTERS.size()) + "}");
    int answered = 0;
    for (int i = 0; i < SEARCHES; i++) {
      String search = search(random);
      Http.Reply plain = calls.send(call(index), search);
      if (plain.status() == 200) {
        assertThat(hitsIn(calls.ok(call("all-" + index), search)))
            .as(search)
            .isEqualTo(hitsIn(plain.json()));
        answered++;
      }
    }
    assertThat(answered).isGreaterThan(SEARCHES / 8);
  }

  private static String call(String names) {
    return "POST /%s/_search?search_type=dfs_query_then_fetch&allow_partial_search_results=false"
        .formatted(names);
  }

  /** No group has documents of two indices, so each shows the same hits alone. */
  private static void create(String index, Random random) {
    var kinds = new TreeMap<String, Kind>();
    for (int i = 0; i < FIELDS.size(); i++) {
      if (random.nextInt(7) > 0) {
        List<Kind> family = i < FAMILIES.size() ? FAMILIES.get(i) : pick(random, FAMILIES);
        kinds.put(FIELDS.get(i), pick(random, family));
      }
    }
    kinds.put("body", new Kind("'type': 'text'", "'Local news. A seal.'", "'Local news orders'"));
    kinds.put("kind", new Kind("'type': 'keyword'", "'news'", "'news'"));
    kinds.put("group", new Kind("'type': 'keyword'", "'a" + index + "'", "'b" + index + "'"));
    calls.ok(
        "PUT /" + index,
        kinds.entrySet().stream()
            .map(each -> "'%s': {%s}".formatted(each.getKey(), each.getValue().definition))
            .collect(
                joining(
                    ", ",
                    "{'settings': {'number_of_shards': 2}, 'mappings': {'properties': {",
                    "}}}")));
    for (int id = 0; id < 5; id++) {
      var values = new ArrayList<String>();
      kinds.forEach((name, kind) -> values.add("'" + name + "': " + kind.value(random)));
      calls.ok("PUT /" + index + "/_doc/" + id, "{" + String.join(", ", values) + "}");
    }
  }

  private static String search(Random random) {
    String collapse =
        random.nextBoolean()
            ? ""
            : ", 'collapse': {'field': 'group', 'inner_hits': {" + looks(random) + "}}";
    return "{'query': " + pick(random, QUERIES) + ", " + looks(random) + collapse + "}";
  }

  /** The options that outer and inner hits share. */
  private static String looks(Random random) {
    return List.of(
            List.of("'_source': true", "'_source': false", "'_source': ['FIELD']"),
            List.of(
                "",
                "'fields': ['*']",
                "'fields': ['FIELD']",
                "'fields': [{'field': 'd', 'format': 'date'}]"),
            List.of("", "", "'sort': {'FIELD': 'desc'}"),
            List.of(
                "",
                "'highlight': {'fields': {'*': {}}}",
                "'highlight': {'fields': {'t': {}, 'body': {}}, 'require_field_match': false}"))
        .stream()
        .map(choices -> pick(random, choices).replace("FIELD", pick(random, FIELDS)))
        .filter(option -> !option.isEmpty())
        .collect(joining(", "));
  }

  /** Without the shards' numbers, which depend on what else is searched. */
  private static Map<String, JsonNode> hitsIn(JsonNode answer) {
    answer.findParents("_shard").forEach(hit -> ((ObjectNode) hit).remove("_shard"));
    var hits = new TreeMap<String, JsonNode>();
    for (JsonNode hit : answer.requiredAt("/hits/hits")) {
      JsonNode sort = hit.path("sort");
      // The cursor that may end a sort names the request and its indices.
      if (sort.path(sort.size() - 1).asText().matches("[pt]1\\..*")) {
        ((ArrayNode) sort).remove(sort.size() - 1);
      }
      hits.put(hit.get("_index").asText() + "/" + hit.get("_id").asText(), hit);
    }
    return hits;
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
