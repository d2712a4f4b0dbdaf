package quillstone.search.facet;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.BytesRef;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** The buckets of dates. */
final class Histograms {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private Histograms() {}

  /** The key of the bucket that holds a date or number. It never falls as that rises. */
  static long bucketOf(Facet facet, long number) {
    return switch (facet) {
      case Facet.ByValue _ -> number;
      case Facet.OfNanos(Facet inner) -> bucketOf(inner, TimeUnit.NANOSECONDS.toMillis(number));
      case Facet.ByInterval(_, long interval) -> number - Math.floorMod(number, interval);
      case Facet.ByCalendar(_, Facet.Unit unit) ->
          startOf(unit, LocalDate.ofEpochDay(Math.floorDiv(number, DAY_MILLIS))).toEpochDay()
              * DAY_MILLIS;
    };
  }

  static BytesRef keyOf(long bucket) {
    return new BytesRef(FacetCounts.keyOf(new Value.Numeric(bucket)));
  }

  private static LocalDate startOf(Facet.Unit unit, LocalDate day) {
    return switch (unit) {
      case WEEK -> day.with(DayOfWeek.MONDAY);
      case MONTH -> day.withDayOfMonth(1);
      case QUARTER -> LocalDate.of(day.getYear(), day.getMonth().firstMonthOfQuarter(), 1);
      case YEAR -> day.withDayOfYear(1);
    };
  }
}
