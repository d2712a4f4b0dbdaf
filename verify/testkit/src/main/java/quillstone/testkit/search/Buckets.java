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
    return of(facet, document.field(facet.field()).values);
  }

  private static Stream<Value> of(Facet facet, List<Value> values) {
    return switch (facet) {
      case Facet.ByValue _ -> values.stream();
      case Facet.ByCalendar(_, Facet.Unit unit) -> rounded(values, millis -> startOf(unit, millis));
      case Facet.ByInterval(_, long interval) ->
          rounded(values, millis -> millis - Math.floorMod(millis, interval));
      case Facet.OfNanos(Facet inner) ->
          of(inner, rounded(values, nanos -> nanos / 1_000_000).toList());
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
