package quillstone.testkit.search;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** Counts documents for a facet. */
final class Buckets {
  private Buckets() {}

  static FacetCounts count(Facet facet, List<ParsedDocument> matches) {
    var counts = new LinkedHashMap<Value, Long>();
    for (ParsedDocument document : matches) {
      of(facet, document).distinct().forEach(bucket -> counts.merge(bucket, 1L, Long::sum));
    }
    return FacetCounts.of(counts);
  }

  private static Stream<Value> of(Facet facet, ParsedDocument document) {
    return switch (facet) {
      case Facet.ByValue(String field) -> document.field(field).values.stream();
      case Facet.ByCalendar(String field, Facet.Unit unit) ->
          rounded(document.field(field).values, millis -> startOf(unit, millis));
      case Facet.ByInterval(String field, long interval) ->
          rounded(document.field(field).values, millis -> millis - Math.floorMod(millis, interval));
    };
  }

  private static Stream<Value> rounded(List<Value> dates, LongUnaryOperator round) {
    return dates.stream()
        .map(date -> new Value.Numeric(round.applyAsLong(((Value.Numeric) date).value())));
  }

  private static long startOf(Facet.Unit unit, long millis) {
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC);
    LocalDate first =
        switch (unit) {
          case WEEK -> day.with(DayOfWeek.MONDAY);
          case MONTH -> day.withDayOfMonth(1);
          case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR -> day.withDayOfYear(1);
        };
    return first.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }
}
