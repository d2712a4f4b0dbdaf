package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** Holds the answers to random facets against lists of the live documents. */
class FacetModelTest {
  private static final String NO_COURT = "c1";

  /** An empty list is a field that it lacks. */
  private record Filing(String id, List<String> courts, List<Integer> years, int cited) {}

  private final Random random = new Random(1);
  private final List<Filing> live = new ArrayList<>();
  private MappedIndex index;

  @BeforeEach
  void load() throws IOException {
    index =
        MappedIndex.of(
            """
            {'properties': {'court': {'type': 'keyword'}, 'year': {'type': 'long'},
              'cited': {'type': 'long'}}}""");
    for (int i = 0; i < 120; i++) {
      var filing =
          new Filing(
              "f" + (100 + i),
              random.ints(random.nextInt(3), 0, 12).distinct().mapToObj(it -> "c" + it).toList(),
              random.ints(random.nextInt(3), -20, 20).boxed().toList(),
              random.nextInt(1000));
      index.call(
          "PUT /archive/_doc/" + filing.id,
          "{'court': [%s], 'year': %s, 'cited': %d}"
              .formatted(
                  filing.courts.stream().map(it -> "'" + it + "'").collect(joining(",")),
                  filing.years,
                  filing.cited));
      switch (random.nextInt(8)) {
        case 0 -> index.call("DELETE /archive/_doc/" + filing.id, "");
        case 1 -> index.call("POST /archive/_takedown/" + filing.id, "");
        default -> live.add(filing);
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    index.close();
  }

  @Test
  void aPageOfBucketsHasEachOnesBestHits() throws IOException {
    for (int round = 0; round < 60; round++) {
      boolean byCourt = random.nextBoolean();
      int least = random.nextInt(900);
      int from = random.nextInt(6);
      int size = 1 + random.nextInt(6);
      int absent = random.nextInt(6);
      index.archive.missing = absent < 3 ? ShardSet.range(absent, absent + 1) : ShardSet.EMPTY;
      String search =
          """
          {'size': 0, 'query': {'range': {'cited': {'gte': %d}}}, 'aggs': {'a': {%s, 'aggs': {
            'most': {'max': {'field': 'cited'}},
            'best': {'top_hits': {'size': 2, 'sort': {'cited': 'desc'}}},
            'page': {'bucket_sort': {'sort': [{'most': 'desc'}, '_key'], 'from': %d, 'size': %d}}}}}}"""
              .formatted(
                  least,
                  byCourt
                      ? "'terms': {'field': 'court', 'size': 1000000, 'missing': '"
                          + NO_COURT
                          + "'}"
                      : "'histogram': {'field': 'year', 'interval': 5, 'missing': 2, 'min_doc_count': 1}",
                  from,
                  size);
      List<Filing> matches =
          live.stream()
              .filter(it -> it.cited >= least && Key.of(it.id, 3).shard() != absent)
              .sorted(Comparator.comparingInt(it -> -it.cited))
              .toList();
      Map<String, List<Filing>> all =
          bucketsOf(
              matches,
              it ->
                  byCourt
                      ? (it.courts.isEmpty() ? List.of(NO_COURT) : it.courts).stream()
                      : (it.years.isEmpty() ? List.of(2) : it.years)
                          .stream().map(FacetModelTest::span));

      JsonNode shown =
          index
              .call("POST /archive/_search?allow_partial_search_results=true", search)
              .at("/aggregations/a/buckets");

      assertThat(shown.valueStream().map(FacetModelTest::describe))
          .as(search)
          .containsExactlyElementsOf(
              all.values().stream()
                  .sorted(Comparator.comparingInt(it -> -it.getFirst().cited))
                  .skip(from)
                  .limit(size)
                  .map(FacetModelTest::describe)
                  .toList());
      assertThat(index.call("POST /archive/_search", search).status())
          .isEqualTo(absent < 3 && from > 0 ? 503 : 200);
    }
  }

  @Test
  void thePagesOfACompositeHaveEveryCombinationOnce() throws IOException {
    live.sort(Comparator.comparingInt(it -> -it.cited));
    Map<String, List<Filing>> all =
        bucketsOf(
            live,
            it ->
                (it.years.isEmpty() ? Stream.of("") : it.years.stream().map(FacetModelTest::span))
                    .flatMap(span -> it.courts.stream().map(court -> span + " " + court)));
    var shown = new ArrayList<String>();
    String search =
        """
        {'size': 0, 'aggs': {'a': {'composite': {'size': %d, %s 'sources': [
          {'y': {'histogram': {'field': 'year', 'interval': 5, 'missing_bucket': true}}},
          {'c': {'terms': {'field': 'court'}}}, {'i': {'terms': {'field': '_index'}}}]},
          'aggs': {'best': {'top_hits': {'size': 2, 'sort': {'cited': 'desc'}}}}}}}""";
    for (String after = ""; !after.endsWith(":,"); ) {
      JsonNode page =
          index
              .call("POST /archive/_search", search.formatted(1 + random.nextInt(9), after))
              .at("/aggregations/a");
      page.path("buckets").forEach(bucket -> shown.add(describe(bucket)));
      after = "'after':" + page.path("after_key") + ",";
    }

    assertThat(shown)
        .containsExactlyElementsOf(all.values().stream().map(FacetModelTest::describe).toList());
    index.archive.missing = ShardSet.range(0, 1);
    assertThat(index.call("POST /archive/_search", search.formatted(5, "")).status())
        .isEqualTo(503);
  }

  @Test
  void aWalkByEitherEndOfTheValuesHasThoseWithNoneFirstOrLast() throws IOException {
    for (int options = 0; options < 8; options++) {
      int sign = (options & 1) == 0 ? 1 : -1;
      boolean most = (options & 2) == 0;
      boolean first = (options & 4) == 0;
      String search =
          "{'size': 7, 'sort': [{'year': {'order': '%s', 'mode': '%s', 'missing': '%s'}}, '_id']"
              .formatted(
                  sign > 0 ? "asc" : "desc", most ? "max" : "min", first ? "_first" : "_last");
      var shown = new ArrayList<String>();
      for (JsonNode page = index.call("POST /archive/_search", search + "}").at("/hits/hits");
          !page.isEmpty(); ) {
        shown.addAll(page.findValuesAsText("_id"));
        String after = ", 'search_after': " + page.get(page.size() - 1).get("sort") + "}";
        page = index.call("POST /archive/_search", search + after).at("/hits/hits");
      }

      Comparator<Integer> end = most ? Comparator.naturalOrder() : Comparator.reverseOrder();
      assertThat(shown)
          .as(search)
          .containsExactlyElementsOf(
              live.stream()
                  .sorted(
                      Comparator.comparingInt(
                          it ->
                              it.years.stream()
                                  .max(end)
                                  .map(year -> sign * year)
                                  .orElse(first ? -99 : 99)))
                  .map(Filing::id)
                  .toList());
    }
  }

  @Test
  void eachOfAThousandFiltersHasItsBucket() throws IOException {
    String filters =
        Stream.iterate(0, it -> it < 1000, it -> it + 1)
            .map(it -> "'n%d': {'term': {'cited': %1$d}}".formatted(it))
            .collect(joining(","));

    JsonNode shown =
        index
            .call(
                "POST /archive/_search",
                "{'aggs': {'a': {'filters': {'filters': {%s}}, 'aggs': {'sum': {'sum': {'field': 'cited'}}}}}}"
                    .formatted(filters))
            .at("/aggregations/a/buckets");

    for (int cited = 0; cited < 1000; cited++) {
      int own = cited;
      long count = live.stream().filter(it -> it.cited == own).count();
      assertThat(shown.path("n" + cited).required("doc_count").asLong()).isEqualTo(count);
      assertThat(shown.path("n" + cited).at("/sum/value").asLong()).isEqualTo(count * cited);
    }
  }

  @Test
  void aTakedownBetweenTheRoundsIsInNeitherTheCountNorTheHits() throws IOException {
    index.call("PUT /archive/_doc/late", "{'court': 'sealed'}");
    index.archive.onSearch =
        search -> {
          if (search.facets().isEmpty()) {
            var _ =
                index.archive.write(
                    List.of(new Write(Action.TAKEDOWN, "late", 0, new byte[0])),
                    WriteTerms.within(1));
          }
        };

    var reply =
        index.call(
            "POST /archive/_search",
            "{'size': 0, 'aggs': {'a': {'terms': {'field': 'court', 'size': 99}, 'aggs': {'b': {'top_hits': {}}}}}}");

    assertThat(reply.body()).contains(NO_COURT).doesNotContain("sealed", "late");
  }

  /** It sorts as the bucket does. */
  private static String span(int year) {
    return Integer.toString(500 + Math.floorDiv(year, 5));
  }

  private static Map<String, List<Filing>> bucketsOf(
      List<Filing> filings, Function<Filing, Stream<String>> keys) {
    var buckets = new TreeMap<String, List<Filing>>();
    for (Filing filing : filings) {
      keys.apply(filing)
          .distinct()
          .forEach(key -> buckets.computeIfAbsent(key, _ -> new ArrayList<>()).add(filing));
    }
    return buckets;
  }

  private static String describe(List<Filing> bucket) {
    return bucket.size()
        + " of "
        + bucket.size()
        + bucket.stream().limit(2).map(Filing::id).toList();
  }

  private static String describe(JsonNode bucket) {
    return bucket.path("doc_count")
        + " of "
        + bucket.at("/best/hits/total/value")
        + bucket.findValuesAsText("_id");
  }
}
