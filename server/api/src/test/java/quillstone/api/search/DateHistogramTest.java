package quillstone.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.schema.DateFormat;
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
  void emptyBucketsCountTowardsTheLimit(Facet.Unit unit, String first, String last, long buckets) {
    Optional<Facet> facet = Optional.of(new Facet.ByCalendar("published", unit));
    var histogram = new DateHistogram("h", facet, 0, BucketOrder.BY_KEY, DateFormat.DEFAULT);

    assertThat(histogram.choose(FacetCounts.of(Map.of(day(first), 1L, day(last), 1L))).shown())
        .isEqualTo(buckets);
    assertThat(histogram.choose(FacetCounts.EMPTY).shown()).isZero();
  }

  private static Value day(String date) {
    return new Value.Numeric(Instant.parse(date + "T00:00:00Z").toEpochMilli());
  }
}
