package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;

/** No option or format of a field makes a search miss, repeat or misplace what it should find. */
class FieldOptionsInSearchTest {
  private static final String WITHOUT_POSITIONS =
      """
      {'settings': {'analysis': {
         'filter': {'equals': {'type': 'synonym_graph', 'synonyms': ['foia, open records']}},
         'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'equals']}}}},
       'mappings': {'properties': {
         'tags': {'type': 'text', 'index_options': 'docs', 'analyzer': 'standard', 'search_analyzer': 'asking'},
         'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}}""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'search_box': {'query': 'foia'}}",
        "{'query_string': {'query': 'foia'}}",
        "{'simple_query_string': {'query': 'foia'}}",
        "{'multi_match': {'query': 'foia', 'fields': ['tags', 'title']}}",
        "{'multi_match': {'query': 'foia', 'fields': ['tags', 'title'], 'type': 'cross_fields'}}"
      })
  void aFieldWithoutPositionsTakesTheWordsOfALongerSynonym(String query) throws IOException {
    try (var index =
        filled(
            WITHOUT_POSITIONS,
            "{'tags': 'foia'}",
            "{'tags': 'open records'}",
            "{'title': 'open records'}",
            "{'title': 'records that are open', 'tags': 'open'}")) {
      assertThat(index.hits(query)).containsExactly(0, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pursuant to, in accordance with, under",
        "pursuant to, in accordance with",
        "aka, known as, an alias",
        "in lieu of, instead of, as a substitute for, in the first place of",
        "the united states of america, the us, a union of states as such"
      })
  void equalSynonymsFindEachOtherThoughStopWordsEndOneAndBeginTheNext(String rule)
      throws IOException {
    List<String> texts = List.of(rule.split(", "));
    List<Integer> all = IntStream.range(0, texts.size()).boxed().toList();
    for (String type : List.of("synonym_graph", "synonym")) {
      try (var index =
          new MappedIndex(
              """
        'filter': {'equals': {'type': '%s', 'synonyms': ['%s']}},
        'analyzer': {'plain': {'tokenizer': 'standard', 'filter': ['lowercase', 'stop']},
          'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'equals', 'stop']}}"""
                  .formatted(type, rule),
              "'type': 'text', 'analyzer': 'plain', 'search_analyzer': 'asking'",
              texts.stream().map(text -> "Filed " + text + " rule 12").toArray(String[]::new))) {
        for (String text : texts) {
          for (String query :
              List.of(
                  "{'match': {'f': {'query': '%s', 'operator': 'and'}}}",
                  "{'match_phrase': {'f': '%s rule'}}",
                  "{'match_phrase': {'f': 'filed %s rule 12'}}",
                  "{'search_box': {'query': 'filed %s'}}")) {
            assertThat(index.hits(query.formatted(text)))
                .as("%s: " + query, type, text)
                .isEqualTo(all);
          }
        }
      }
    }
  }

  @Test
  void crossFieldsTakesSuchAFieldTogetherWithTheOthers() throws IOException {
    try (var index =
        filled(WITHOUT_POSITIONS, "{'title': 'John', 'tags': 'Smith'}", "{'tags': 'Smith'}")) {
      assertThat(
              index.hits(
                  "{'multi_match': {'query': 'john smith', 'type': 'cross_fields', 'operator': 'and'}}"))
          .containsExactly(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'date_histogram': {'calendar_interval': 'day', 'format': 'dd/MM/yy'",
        "'date_histogram': {'calendar_interval': 'day', 'offset': '+6h', 'format': 'yyyy-MM-dd'",
        "'date_histogram': {'calendar_interval': 'day', 'order': 'desc', 'format': 'yyyy-MM'",
        "'terms': {'format': 'yyyy-MM-dd'"
      })
  void compositePagesAddUpWhateverTheFormatLoses(String source) throws IOException {
    try (var index =
        filled(
            mapping("'type': 'date'"),
            "{'f': '1931-05-02T10:00:00Z'}",
            "{'f': '1987-05-02T10:00:00Z'}",
            "{'f': '1987-05-03T15:00:00Z'}")) {
      var counts = new ArrayList<Integer>();
      for (String after = ""; counts.size() < 9; ) {
        Reply page =
            aggregate(
                index,
                "{'composite': {%s 'size': 1, 'sources': [{'s': {%s, 'field': 'f'}}}]}}"
                    .formatted(after, source));
        if (page.at("/aggregations/a/buckets").isEmpty()) {
          break;
        }
        counts.add(page.at("/aggregations/a/buckets/0/doc_count").asInt());
        after = "'after': " + page.at("/aggregations/a/after_key") + ",";
      }
      assertThat(counts).containsExactly(1, 1, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'terms': {",
        "'date_histogram': {'calendar_interval': 'year', 'min_doc_count': 1,"
      })
  void aNumberAsTheMissingDateIsReadAsADocumentsIs(String start) throws IOException {
    try (var index = filled(mapping("'type': 'date', 'format': 'yyyy'"), "{'f': 1900}", "{}")) {
      Reply reply = aggregate(index, "{" + start + "'field': 'f', 'missing': 1900}}");

      assertThat(reply.at("/aggregations/a/buckets").findValuesAsText("key_as_string"))
          .containsExactly("1900");
    }
  }

  @Test
  void aFractionJoinsNoBucketOfWholeNumbers() throws IOException {
    try (var index = filled(mapping("'type': 'long'"), "{'f': 0}", "{}")) {
      String body = "{'aggs': {'a': {'terms': {'field': 'f', 'missing': -0.5}}}}";

      assertThat(index.call("POST /archive/_search", body).status()).isEqualTo(400);
    }
  }

  @Test
  void theTopHitsOfTheMissingBucketHaveTextsWithNoWords() throws IOException {
    try (var index =
        filled(mapping("'type': 'text', 'fielddata': true"), "{'f': '?'}", "{}", "{'f': 'tax'}")) {
      Reply reply =
          aggregate(
              index,
              "{'terms': {'field': 'f', 'missing': 'none'}, 'aggs': {'t': {'top_hits': {}}}}");

      assertThat(reply.at("/aggregations/a/buckets/0/t/hits/hits").findValuesAsText("_id"))
          .containsExactlyInAnyOrder("0", "1");
    }
  }

  @Test
  void aRandomOrderHasPagesOnlyWithASeed() throws IOException {
    try (var index = filled(mapping("'type': 'long'"), "{}", "{}")) {
      String body =
          "{%s 'size': 1, 'sort': ['_score', '_id'], 'query': {'function_score': {'random_score': {%s}}}}";
      var statuses = new ArrayList<Integer>();
      for (String seed : List.of("", "'seed': 7")) {
        Reply first = index.call("POST /archive/_search", body.formatted("", seed));
        String after = "'search_after': " + first.at("/hits/hits/0/sort") + ",";
        statuses.add(index.call("POST /archive/_search", body.formatted(after, seed)).status());
      }
      assertThat(statuses).containsExactly(400, 200);
    }
  }

  @Test
  void aFieldAliasTakesNoValueInAPutOrAPercolationButAnyEmptyOne() throws IOException {
    String fields =
        "{'mappings': {'properties': {'q': {'type': 'percolator'}, 'title': {'type': 'text'}, 'caption': {'type': 'alias', 'path': 'title'}}}}";
    try (var index = filled(fields, "{'q': {'match': {'caption': 'smith'}}}")) {
      for (String value : List.of("[]", "[null]", "{}", "{'a': null}", "'Smith'", "[[], 1]")) {
        String source = "{'caption': " + value + ", 'title': 'Smith'}";
        boolean isValue = value.contains("Smith") || value.contains("1");

        assertThat(
                List.of(
                    index.call("PUT /archive/_doc/other", source),
                    index.call(
                        "POST /archive/_search",
                        "{'query': {'percolate': {'field': 'q', 'document': %s}}}"
                            .formatted(source))))
            .as(value)
            .allMatch(reply -> isValue ? reply.status() == 400 : reply.status() < 300);
      }
    }
  }

  private static String mapping(String field) {
    return "{'mappings': {'properties': {'f': {" + field + "}}}}";
  }

  private static MappedIndex filled(String definition, String... sources) throws IOException {
    var index = MappedIndex.of(definition);
    for (int id = 0; id < sources.length; id++) {
      assertThat(index.call("PUT /archive/_doc/" + id, sources[id]).status()).isEqualTo(201);
    }
    return index;
  }

  private static Reply aggregate(MappedIndex index, String aggregation) throws IOException {
    Reply reply =
        index.call("POST /archive/_search", "{'size': 0, 'aggs': {'a': " + aggregation + "}}");
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply;
  }
}
