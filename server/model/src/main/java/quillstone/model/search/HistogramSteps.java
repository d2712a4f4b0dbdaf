package quillstone.model.search;

import java.time.ZoneId;
import java.time.ZoneOffset;

/** The buckets of a facet of dates or numbers, each named by a key. Immutable. */
public interface HistogramSteps {
  /** The key of the bucket that holds an indexed number. It never falls as that rises. */
  long bucketOf(long number);

  /** The key of the following bucket. */
  default long next(long key) {
    return key + 1;
  }

  static HistogramSteps of(Facet facet) {
    return of(facet, ZoneOffset.UTC);
  }

  private static HistogramSteps of(Facet facet, ZoneId zone) {
    return switch (facet) {
      case Facet.ByValue _ -> number -> number;
      case Facet.ByStep step ->
          number ->
              (long)
                  Math.floor(
                      (NumberSummary.realOf(step.type(), number) - step.offset())
                          / step.interval());
      case Facet.ByInterval(_, long interval) -> new DateSteps.Fixed(interval, zone.getRules());
      case Facet.ByCalendar(_, Facet.Unit unit) -> new DateSteps.Calendar(unit, zone);
      case Facet.InZone(Facet inner, String name, long offset) ->
          new DateSteps.Shifted(of(inner, ZoneId.of(name)), offset);
      case Facet.OfNanos(Facet inner) -> new DateSteps.OfNanos(of(inner, zone));
      case Facet.OrMissing(Facet inner, _) -> of(inner, zone);
      case Facet.Total _,
          Facet.Composite _,
          Facet.Summary _,
          Facet.Extremes _,
          Facet.Distinct _,
          Facet.Nested _,
          Facet.Filtered _ ->
          throw new IllegalArgumentException(facet.getClass().getSimpleName() + " has no steps");
    };
  }
}
