package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.query.AliasFilters;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Mapping;

/** Each of these options must answer as a longer request without it does. */
class ArchiveOptionsTest {
  private static final List<String> WORDS =
      List.of("Lease", "leases", "RENT", "rented", "a.b", "a*b", "(w)", "Élan", "élan", "1@d");

  private static MappedIndex index;
  private final Random random = new Random(1);

  @BeforeAll
  static void load() throws IOException {
    index =
        MappedIndex.of(
            """
            {'settings': {'query.default_field': ['title^2', 'later']}, 'mappings': {'properties': {
              'title': {'type': 'text', 'fields': {'asked': {'type': 'text', 'search_analyzer': 'english'}}},
              'code': {'type': 'keyword', 'fields': {'lower': {'type': 'keyword', 'normalizer': 'lowercase'}}},
              'name': {'type': 'alias', 'path': 'title'}, 'tag': {'type': 'alias', 'path': 'code'},
              'old': {'dynamic': false, 'properties': {'code': {'type': 'alias', 'path': 'code'}}}}}}""");
    var test = new ArchiveOptionsTest();
    for (int id = 0; id < 60; id++) {
      index.call(
          "PUT /archive/_doc/" + id,
          "{'title': '%s', 'code': '%s'}".formatted(test.words(4), test.words(1)));
    }
    index.call("POST /archive/_takedown/7", "");
  }

  @AfterAll
  static void stop() throws IOException {
    index.close();
  }

  @Test
  void anOptionAnswersAsItsLongerForm() throws IOException {
    for (int round = 0; round < 40; round++) {
      String word = words(1);
      String lower = word.toLowerCase(Locale.ROOT);
      String plain = words(2).replaceAll("[^\\w ]", "") + " rent";
      for (String type : List.of("match", "match_phrase", "match_bool_prefix")) {
        assertSame(
            "{'%s': {'title': {'query': '%s', 'analyzer': 'english'}}}".formatted(type, plain),
            "{'%s': {'title.asked': '%s'}}".formatted(type, plain));
      }
      for (String type : List.of("multi_match", "query_string", "simple_query_string")) {
        assertSame(
            "{'%s': {'query': '%s', 'analyzer': 'english'}}".formatted(type, plain),
            "{'%s': {'query': '%s', 'fields': ['title.asked^2']}}".formatted(type, plain));
        assertSame(
            "{'%s': {'query': '%s', 'fields': ['na*']}}".formatted(type, plain),
            "{'%s': {'query': '%s', 'fields': ['title']}}".formatted(type, plain));
      }
      assertThat(hitsOf("{'search_box': {'query': 'RENT'}}").findValuesAsText("_id"))
          .containsExactlyInAnyOrderElementsOf(
              hitsOf("{'match': {'title': 'RENT'}}").findValuesAsText("_id"));
      for (String type : List.of("term", "prefix", "wildcard")) {
        String end = type.equals("wildcard") && random.nextBoolean() ? "?" : "";
        assertSame(
            "{'%s': {'tag': {'value': '%s', 'case_insensitive': true}}}"
                .formatted(type, word + end),
            "{'%s': {'code.lower': '%s'}}".formatted(type, lower + end));
      }
      assertSame(
          "{'boosting': {'positive': {'match': {'name': '%s'}}, 'negative': {'term': {'code': '%s'}}, 'negative_boost': 0.2}}"
              .formatted(plain, word),
          "{'function_score': {'query': {'match': {'title': '%s'}}, 'functions': [{'filter': {'term': {'code': '%s'}}, 'weight': 0.2}]}}"
              .formatted(plain, word));
    }
  }

  @Test
  void functionsChangeTheShareOfTheirOwnClause() throws IOException {
    for (int round = 0; round < 30; round++) {
      String one = "{'match': {'title': '%s'}}".formatted(words(2));
      String other = "{'match': {'title.asked': '%s'}}".formatted(words(1));
      String weighed = "{'function_score': {'query': %s, 'weight': 2, 'boost': 2}}".formatted(one);
      String boosted = "{'bool': {'must': %s, 'boost': 4}}".formatted(one);
      for (String around :
          List.of(
              "{'bool': {'must': OTHER, 'should': OWN, 'boost': 2}}",
              "{'dis_max': {'queries': [OWN, OTHER], 'tie_breaker': 0.5}}",
              "{'function_score': {'query': OWN, 'random_score': {'seed': 1}, 'boost_mode': 'sum'}}")) {
        String shape = around.replace("OTHER", other);
        assertSame(shape.replace("OWN", weighed), shape.replace("OWN", boosted));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"sum, 12, -3", "avg, 3, -1", "median, 2, -1"})
  void aSortMayBlendADocumentsNumbers(String mode, long first, long second) throws IOException {
    try (var numbers = new MappedIndex("", "'type': 'long'")) {
      numbers.call("PUT /archive/_doc/1", "{'f': [8, 1, 2, 1]}");
      numbers.call("PUT /archive/_doc/2", "{'f': [-1, -2]}");

      assertThat(
              numbers
                  .call(
                      "POST /archive/_search",
                      "{'sort': {'f': {'order': 'desc', 'mode': '" + mode + "'}}}")
                  .at("/hits/hits")
                  .findValues("sort"))
          .extracting(sort -> sort.get(0).asLong())
          .containsExactly(first, second);
    }
  }

  @Test
  void aTextOfOnlyDocumentsCountsEachWordOnceAndKnowsNoPhrases() throws IOException {
    try (var once =
        new MappedIndex(
            "", "'type': 'text', 'index_options': 'docs', 'fielddata': true", "a b a a", "b c")) {
      JsonNode hits = once.call("GET /archive/_search?q=a%20c", "").at("/hits/hits");
      String phrase = "{'query': {'match_phrase': {'f': 'b a'}}}";

      assertThat(hits.findValues("_score"))
          .containsExactly(hits.at("/1/_score"), hits.at("/0/_score"));
      assertThat(once.call("POST /archive/_search", phrase).body()).contains("knows no phrases");
      assertThat(
              once.call("POST /archive/_search", "{'aggs': {'a': {'terms': {'field': 'f'}}}}")
                  .at("/aggregations/a/buckets")
                  .findValuesAsText("key"))
          .containsExactly("b", "a", "c");
    }
  }

  @Test
  void aFieldKeepsItsOwnSimilarity() {
    String json =
        """
        {"settings": {"similarity": {"weak": {"type": "BM25", "b": 0.25}}}, "mappings": {"properties": {
          "body": {"type": "text"}, "name": {"type": "text", "similarity": "weak"}}}}""";
    Mapping mapping = MappingJson.parse(json.getBytes(UTF_8));
    var other = JsonNodeFactory.instance.objectNode().put("similarity.weak.b", 1);
    var plain =
        Options.parse(
            "mapping", "{\"properties\": {\"name\": {\"type\": \"text\"}}}".getBytes(UTF_8));

    assertThat(List.of(mapping.b(0), mapping.b(1))).containsExactly(0.75f, 0.25f);
    assertThat(MappingJson.withSettings(mapping, other.objectNode())).isEqualTo(mapping);
    assertThatThrownBy(() -> MappingJson.withSettings(mapping, other))
        .hasMessageContaining("reindex");
    assertThatThrownBy(() -> MappingJson.extend(mapping, plain)).hasMessageContaining("reindex");
  }

  @Test
  void theOlderJavaClientIsSparedTheShardsThatItCannotRead() throws IOException {
    assertThat(index.call("GET /archive/_search", "").body()).contains("\"_shard\"");
    assertThat(
            List.of(
                index.call("GET /archive/_search?ignore_throttled=true", ""),
                index.call("POST /archive/_msearch", "{'ccs_minimize_roundtrips': true}\n{}\n"),
                index.call(
                    "POST /archive/_mget",
                    "{'docs': [{'_id': '1', 'stored_fields': null, 'version': -3, 'version_type': 'internal'}]}")))
        .allSatisfy(
            reply -> assertThat(reply.body()).contains("_source").doesNotContain("\"_shard\""));
  }

  @Test
  void aQueryOnTheIndexHoldsForAllOrNone() throws IOException {
    assertSame("{'terms': {'_index': ['other', 'arch*']}}", "{'match_all': {}}");
    assertSame("{'query_string': {'query': '_index:archive'}}", "{'match_all': {}}");
    assertSame("{'prefix': {'_index': 'rch'}}", "{'match_none': {}}");
  }

  @Test
  void anAnswerShowsAFieldByTheAliasThatAskedForIt() throws IOException {
    String search =
        "{'size': 1, 'sort': '%s', 'fields': ['%1$s'], 'aggs': {'a': {'terms': {'field': '%1$s'}}}}";
    var byAlias = index.call("POST /archive/_search", search.formatted("tag"));
    var byName = index.call("POST /archive/_search", search.formatted("code"));

    assertThat(byAlias.at("/aggregations")).isNotEmpty().isEqualTo(byName.at("/aggregations"));
    assertThat(byAlias.at("/hits/hits/0/fields/tag"))
        .isNotEmpty()
        .isEqualTo(byName.at("/hits/hits/0/fields/code"));
  }

  @Test
  void anObjectExistsByTheAliasesInIt() throws IOException {
    assertSame("{'exists': {'field': 'old'}}", "{'exists': {'field': 'code'}}");
  }

  @Test
  void aValueAtAnAliasIsRefusedEvenWhereUnknownFieldsAreStored() throws IOException {
    try (var stored =
        MappedIndex.of(
            """
            {'mappings': {'dynamic': false, 'properties': {'flag': {'type': 'boolean'},
              'sealed': {'type': 'alias', 'path': 'flag'}, 'a.b': {'type': 'alias', 'path': 'flag'},
              'c': {'properties': {'d': {'type': 'alias', 'path': 'flag'}}}}}}""")) {
      for (String source :
          List.of(
              "{'sealed': true}", "{'a': [{'b': true}]}", "{'a.b': true}", "{'c': {'d': true}}")) {
        assertThat(stored.call("PUT /archive/_doc/1", source).body()).contains("is an alias");
      }
      assertThat(
              stored
                  .call("PUT /archive/_doc/1", "{'sealed': null, 'c': {'e': 1}, 'f': 1}")
                  .status())
          .isEqualTo(201);
    }
  }

  @Test
  void defaultFieldsCannotChangeWhatAnAliasShows() {
    Mapping before = searchingByDefault("*");
    Mapping after = searchingByDefault("title");
    Function<String, Map<String, Alias>> hiding =
        text ->
            Map.of(
                "open",
                new Alias(
                    "{'bool': {'must_not': {'query_string': {'query': '%s'}}}}"
                        .formatted(text)
                        .replace('\'', '"'),
                    null,
                    0,
                    false));

    assertThatThrownBy(() -> AliasFilters.requireUnspoilt(before, after, hiding.apply("sealed")))
        .hasMessageContaining("what alias [open] shows");
    assertThat(AliasFilters.requireUnspoilt(before, after, hiding.apply("state:sealed")))
        .isEqualTo(after);
  }

  @Test
  void aSeedFixesARandomOrder() throws IOException {
    UnaryOperator<String> seeded =
        seed -> "{'function_score': {'random_score': {'seed': " + seed + "}}}";

    assertSame(seeded.apply("7"), seeded.apply("'7'"));
    assertThat(hitsOf(seeded.apply("7")).findValuesAsText("_id"))
        .isNotEqualTo(hitsOf(seeded.apply("8")).findValuesAsText("_id"));
  }

  @Test
  void aSourceIsReadByItself() throws IOException {
    assertThat(index.call("GET /archive/_source/1?_source=code", "").body())
        .isEqualTo("{\"code\": " + index.call("GET /archive/_doc/1", "").at("/_source/code") + "}");
    assertThat(index.call("GET /archive/_source/7", "").status()).isEqualTo(404);
  }

  private static Mapping searchingByDefault(String field) {
    return MappingJson.parse(
        """
        {"settings": {"query.default_field": "%s"},
         "mappings": {"properties": {"title": {"type": "text"}, "state": {"type": "keyword"}}}}"""
            .formatted(field)
            .getBytes(UTF_8));
  }

  private String words(int count) {
    return random.ints(count, 0, WORDS.size()).mapToObj(WORDS::get).collect(joining(" "));
  }

  private static void assertSame(String query, String longer) throws IOException {
    assertThat(hitsOf(query)).as(query).isEqualTo(hitsOf(longer));
  }

  private static JsonNode hitsOf(String query) throws IOException {
    var reply = index.call("POST /archive/_search", "{'size': 99, 'query': " + query + "}");
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.at("/hits");
  }
}
