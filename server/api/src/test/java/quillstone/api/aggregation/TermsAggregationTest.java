package quillstone.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

class TermsAggregationTest {
  private static final Comparator<Map.Entry<Value, Long>> BY_KEY =
      Comparator.comparingLong(bucket -> ((Value.Numeric) bucket.getKey()).value());
  private static final Comparator<Map.Entry<Value, Long>> BY_COUNT = Map.Entry.comparingByValue();
  private static final Map<String, Comparator<Map.Entry<Value, Long>>> ORDERS =
      Map.of(
          "[]", BY_COUNT.reversed().thenComparing(BY_KEY),
          "{'_count':'asc'}", BY_COUNT.thenComparing(BY_KEY),
          "{'_key':'desc'}", BY_KEY.reversed(),
          "[{'_key':'asc'},{'_count':'desc'}]", BY_KEY,
          "[{'_count':'desc'},{'_key':'desc'}]", BY_COUNT.thenComparing(BY_KEY).reversed());

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 299, 300, 1000})
  void itChoosesTheBucketsThatSortingThemAllWould(int size) {
    var random = new Random(size);
    var all = new HashMap<Value, Long>();
    while (all.size() < 300) {
      all.put(
          new Value.Numeric(random.nextLong() >> 20),
          (1L + random.nextInt(3)) << random.nextInt(33));
    }
    ORDERS.forEach(
        (order, comparator) -> {
          int least = 1 + random.nextInt(3);
          String json =
              "{'terms':{'field':'published','size':%d,'min_doc_count':%d,'order':%s}}"
                  .formatted(size, least, order);
          List<Map.Entry<Value, Long>> sorted =
              all.entrySet().stream()
                  .filter(b -> b.getValue() >= least)
                  .sorted(comparator)
                  .toList();

          JsonNode shown = TestAggregations.shown(json, FacetCounts.of(all));

          assertThat(
                  shown
                      .get("buckets")
                      .valueStream()
                      .map(
                          bucket ->
                              Map.<Value, Long>entry(
                                  new Value.Numeric(bucket.get("key").asLong()),
                                  bucket.get("doc_count").asLong())))
              .as(json)
              .containsExactlyElementsOf(sorted.stream().limit(size).toList());
          assertThat(shown.get("sum_other_doc_count").asLong())
              .isEqualTo(sorted.stream().skip(size).mapToLong(Map.Entry::getValue).sum());
        });
  }
}
