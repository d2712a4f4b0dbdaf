package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.analysis.AnalyzerSpec;
import quillstone.api.RawClient.Reply;

/** Requests that are within each limit, and whose parts multiply. */
class ExpandingRequestsTest {
  private static final String SEARCH = "POST /archive/_search?timeout=1m";

  private MappedIndex index;

  @BeforeEach
  void create() throws IOException {
    index =
        MappedIndex.of(
            """
            {'mappings': {'properties': {'k': {'type': 'keyword'}, 'at': {'type': 'date'},
              'body': {'type': 'text'}, 'query': {'type': 'percolator'}}}}""");
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void aListWithinFiltersIsBuiltOnce() throws IOException {
    put("a", "{'k': 'v7'}");
    String terms = "{'terms': {'field': 'k', 'include': [%s]}}".formatted(values(60_000));

    Reply reply = index.call(SEARCH, "{'aggs': {'f': %s}}".formatted(filtersAround(terms)));

    assertThat(reply.at("/aggregations/f/buckets/7/inner/buckets/0/key").asText()).isEqualTo("v7");
  }

  static Stream<String> aggregationsThatCanNeverFit() {
    String many = "{'terms': {'k': [%s]}}".formatted(values(40_000));
    String few =
        "{'terms': {'k': [%s]}}".formatted(list(20, i -> "'" + i + "x".repeat(30_000) + "'"));
    String longKey = "'terms': {'field': 'k', 'missing': '%s'}".formatted("x".repeat(100_000));
    String plain = filtersAround("{'max': {'field': 'at'}}");
    return Stream.of(
        "{'filter': %s, 'aggs': {'f': %s}}".formatted(many, plain),
        "{'filter': %s, 'aggs': {'f': %s}}".formatted(few, plain),
        filtersAround("{'filter': %s}".formatted(many)),
        "{%s, 'aggs': {'f': %s}}".formatted(longKey, plain),
        filtersAround("{%s}".formatted(longKey)),
        filtersAround(
            "{'terms': {'field': 'at', 'exclude': [%s]}}".formatted(list(60_000, i -> "" + i))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void aggregationsThatCanNeverFit(String aggregation) throws IOException {
    Reply reply = index.call(SEARCH, "{'aggs': {'all': %s}}".formatted(aggregation));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.reason()).contains("may come to 32 MiB");
  }

  @Test
  void aHighlightQueryCountsOnceForEachField() throws IOException {
    String fields = list(100, i -> "'f%d': {'type': 'text'}".formatted(i));
    try (var wide = MappedIndex.of("{'mappings': {'properties': {%s}}}".formatted(fields))) {
      String search =
          "{'highlight': {'highlight_query': {'terms': {'f0': [%s]}}, 'fields': {'%s': {}}}}";

      assertThat(wide.call(SEARCH, search.formatted(values(40_000), "f0")).status()).isEqualTo(200);
      assertThat(wide.call(SEARCH, search.formatted(values(40_000), "f*")).reason())
          .contains("may come to 16 MiB");
    }
  }

  @Test
  void aLongRunOfOneLetterDoesNotOverflowTheStemmersStack() throws IOException {
    String definition =
        "{\"type\":\"custom\",\"tokenizer\":{\"type\":\"keyword\"},\"filter\":{\"type\":\"porter_stem\"}}";
    try (var analyzer = AnalyzerSpec.build(definition);
        var terms = analyzer.tokenStream("", "y".repeat(1_000_001) + "ing")) {
      terms.reset();

      assertThatNoException().isThrownBy(terms::incrementToken);
    }
  }

  @Test
  void aDocumentPaysForAnIdeographOnceHoweverManyValuesHaveIt() throws IOException {
    String analysis =
        "'filter':{'latin':{'type':'icu_transform','id':'Any-Latin'}},"
            + "'analyzer':{'own':{'tokenizer':'standard','filter':['latin']}}";
    String paragraph = list(100, i -> Character.toString('法' + i));
    try (var books = new MappedIndex(analysis, "'type':'text','analyzer':'own'")) {
      String book = "{'f':[%s]}".formatted(list(2_000, _ -> "'" + paragraph + "'"));

      Reply reply = books.call("PUT /archive/_doc/book?timeout=1m", book);

      assertThat(reply.status()).as(reply.body()).isEqualTo(201);
    }
  }

  @Test
  void theClausesOfOneNameMayBeMany() throws IOException {
    save("list", 1000, i -> "{'term': {'k': {'value': 'v%d', '_name': 'party'}}}".formatted(i));

    Reply reply = percolate(1, "{'k': 'v0'}", 10);

    assertThat(
            reply.at("/hits/hits/0/fields/_percolator_document_slot_0_matched_queries").toString())
        .isEqualTo("[\"party\"]");
  }

  @Test
  void oneSearchsNamesDoNotFillTheAnswer() throws IOException {
    save("plain", 1, _ -> named("own"));
    save("wordy", 100, i -> named("n".repeat(2000) + i));

    Reply reply = percolate(1000, "{'body': 'harbour'}", 10);

    assertThat(reply.at("/hits/hits").findValuesAsText("_id")).containsExactly("plain", "wordy");
    assertThat(reply.at("/hits/hits/0/fields")).hasSize(1001);
    assertThat(reply.at("/hits/hits/1/fields")).hasSize(1);
    assertThat(reply.at("/_shards/failures").findValuesAsText("id")).containsExactly("wordy");
  }

  @Test
  void theNamesOfAllHitsCountAsTheirText() throws IOException {
    for (int id = 0; id < 40; id++) {
      save("s" + id, 1, _ -> named("n".repeat(3000)));
    }

    assertThat(percolate(1000, "{'body': 'harbour'}", 40).reason()).contains("100 MiB of text");
  }

  @Test
  void candidatesThatDoNotFitAPageComeInSmallerOnes() throws IOException {
    for (int id = 0; id < 70; id++) {
      save("s" + id, 1, _ -> named("own"));
    }
    index.archive.mostHits = 100;

    assertThat(percolate(1, "{'body': 'harbour'}", 99).at("/hits/hits")).hasSize(70);
  }

  private static String named(String name) {
    return "{'match': {'body': {'query': 'harbour', '_name': '%s'}}}".formatted(name);
  }

  private void save(String id, int clauses, IntFunction<String> clause) throws IOException {
    put(id, "{'query': {'bool': {'should': [%s]}}}".formatted(list(clauses, clause)));
  }

  private Reply percolate(int copies, String document, int size) throws IOException {
    return index.call(
        SEARCH,
        "{'size': %d, '_source': false, 'query': {'percolate': {'field': 'query', 'documents': [%s]}}}"
            .formatted(size, list(copies, _ -> document)));
  }

  private void put(String id, String source) throws IOException {
    Reply reply = index.call("PUT /archive/_doc/" + id, source);
    assertThat(reply.status()).as(reply.body()).isEqualTo(201);
  }

  private static String filtersAround(String inner) {
    return "{'filters': {'filters': [%s]}, 'aggs': {'inner': %s}}"
        .formatted(list(1000, i -> "{'term': {'k': 'v%d'}}".formatted(i)), inner);
  }

  private static String values(int count) {
    return list(count, i -> "'v" + i + "'");
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }
}
