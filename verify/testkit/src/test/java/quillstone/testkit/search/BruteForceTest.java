package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Task;
import quillstone.model.search.Value;

class BruteForceTest {
  private static final Query ALL = new Query.MatchAll();
  private static final List<Change> FILINGS =
      List.of(
          put("c", "{'body': 'seal', 'pages': [1, 9], 'published': ['2024-01-31', '2024-02-29']}"),
          put("b", "{'body': 'seal', 'pages': 5, 'published': '2024-04-01'}"),
          put("a", "{'body': 'seal the long order'}"),
          put("deleted", ""));

  private final BruteForce bruteForce = new BruteForce(RandomCorpus.RICH_MAPPING);

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyScoreEqualsThatOfAPlainLuceneIndexBitForBit(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var corpus = new RandomCorpus(random, RandomCorpus.RICH_MAPPING, 4);
    corpus.add(100);
    corpus.churn(100);
    var lucene = new PlainIndex(RandomCorpus.RICH_MAPPING, corpus.documents());
    var queries = new RandomQueries(random, corpus);

    for (int i = 0; i < 200; i++) {
      Query plain = queries.plain();
      assertThat(scores(plain, corpus)).as("%s", plain).isEqualTo(lucene.scores(plain));
      Query any = queries.any();
      Map<String, Float> expected = lucene.scores(any);
      Map<String, Float> asWritten = scores(any, corpus);
      assertThat(asWritten.keySet()).as("%s", any).isEqualTo(expected.keySet());
      expected.forEach(
          (id, score) -> assertThat(asWritten.get(id)).isCloseTo(score, withinPercentage(1e-3)));
      Query rewritten = LuceneRewrite.of(any);
      if (!roundsBySegment(rewritten)) {
        assertThat(scores(rewritten, corpus)).as("%s", any).isEqualTo(expected);
      }
    }
  }

  @Test
  void tiesGoToTheLowerIdAndTheFloorHidesHitsButNotCounts() {
    var search = Search.top(new Query.Term("body", "seal"), 10, Fetch.NOTHING);
    Finding.Ranked all = bruteForce.search(search, FILINGS);
    var statistics = bruteForce.statistics(search.query(), FILINGS);
    var floored =
        bruteForce.rank(new Task.Rank(search, statistics, all.hits().getFirst().score()), FILINGS);

    assertThat(all.hits()).extracting(Hit::id).containsExactly("b", "c", "a");
    assertThat(floored.hits()).extracting(Hit::id).containsExactly("b", "c");
    assertThat(floored.total()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSortTakesTheMostExtremeValueAndPutsTheMissingLast(boolean descending) {
    var sort = List.of(new SortKey("pages", descending));
    var search = new Search(ALL, 10, sort, null, 0, List.of(), Fetch.NOTHING);
    List<Hit> hits = bruteForce.search(search, FILINGS).hits();

    assertThat(hits).extracting(Hit::id).containsExactly("c", "b", "a");
    assertThat(bruteForce.search(RandomQueries.after(search, hits.getFirst()), FILINGS).hits())
        .extracting(Hit::id)
        .containsExactly("b", "a");
  }

  @Test
  void aDocumentCountsOnceInEachOfItsBuckets() {
    List<Facet> facets =
        List.of(
            new Facet.ByCalendar("published", Facet.Unit.QUARTER),
            new Facet.ByCalendar("published", Facet.Unit.WEEK));
    var search = new Search(ALL, 0, List.of(), null, 0, facets, Fetch.NOTHING);

    assertThat(bruteForce.search(search, FILINGS).facets())
        .map(FacetCounts::toMap)
        .containsExactly(
            Map.of(day("2024-01-01"), 1L, day("2024-04-01"), 1L),
            Map.of(day("2024-01-29"), 1L, day("2024-02-26"), 1L, day("2024-04-01"), 1L));
  }

  private Map<String, Float> scores(Query query, RandomCorpus corpus) {
    var scores = new TreeMap<String, Float>();
    bruteForce
        .search(Search.top(query, Integer.MAX_VALUE, Fetch.NOTHING), corpus.documents())
        .hits()
        .forEach(hit -> scores.put(hit.id(), hit.score()));
    return scores;
  }

  private static Value day(String date) {
    return new Value.Numeric(Instant.parse(date + "T00:00:00Z").toEpochMilli());
  }

  private static Change put(String id, String json) {
    var version = new Version(false, 0, new Stamp(1, 1, 1));
    return new Change(new Key(0, id), version, json.replace('\'', '"').getBytes(UTF_8));
  }

  /**
   * Whether Lucene itself has no single score for the query. Given must clauses and a minimum of
   * should clauses, it adds them up in another order in a segment that lacks some of the terms.
   */
  private static boolean roundsBySegment(Query query) {
    return switch (query) {
      case Query.Bool bool ->
          (!bool.must().isEmpty() && bool.minimumShouldMatch() > 0)
              || bool.must().stream().anyMatch(BruteForceTest::roundsBySegment)
              || bool.should().stream().anyMatch(BruteForceTest::roundsBySegment);
      case Query.DisMax best -> best.clauses().stream().anyMatch(BruteForceTest::roundsBySegment);
      case Query.Boost boost -> roundsBySegment(boost.query());
      default -> false;
    };
  }
}
