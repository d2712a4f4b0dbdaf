package quillstone.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

class DateHistogramTest {
  @ParameterizedTest
  @CsvSource({
    "WEEK, 2024-01-01, 2024-03-04, 10",
    "MONTH, 1969-11-01, 1970-03-01, 5",
    "QUARTER, 2023-10-01, 2025-01-01, 6",
    "YEAR, 1791-01-01, 2010-01-01, 220"
  })
  void emptyBucketsFillTheGaps(Facet.Unit unit, String first, String last, long buckets) {
    String histogram =
        "{'date_histogram':{'field':'published','calendar_interval':'%s'}}"
            .formatted(unit.name().toLowerCase(Locale.ROOT));
    FacetCounts ends = FacetCounts.of(Map.of(day(first), 1L, day(last), 1L));

    assertThat(TestAggregations.shown(histogram, ends).get("buckets")).hasSize((int) buckets);
    assertThat(TestAggregations.shown(histogram, FacetCounts.EMPTY).get("buckets")).isEmpty();
  }

  @Test
  void emptyBucketsCountTowardsTheLimit() {
    String histogram =
        "{'date_histogram':{'field':'published','fixed_interval':'1ms','extended_bounds':{'min':100001,'max':%d}}}";

    assertThat(
            TestAggregations.shown(histogram.formatted(165_535), FacetCounts.EMPTY).get("buckets"))
        .hasSize(65_535);
    assertThatThrownBy(
            () -> TestAggregations.shown(histogram.formatted(165_536), FacetCounts.EMPTY))
        .hasMessageContaining("65535 buckets");
  }

  private static Value day(String date) {
    return new Value.Numeric(Instant.parse(date + "T00:00:00Z").toEpochMilli());
  }
}
