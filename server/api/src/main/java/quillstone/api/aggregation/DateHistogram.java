package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleToLongFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.SignedOptions;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.HistogramSteps;

/** Reads a {@code date_histogram}. */
final class DateHistogram {
  private static final List<String> INTERVALS =
      List.of("calendar_interval", "fixed_interval", "interval");

  /** No document has a date that is further from 1970. */
  private static final double MAX_MILLIS = 1e18;

  private DateHistogram() {}

  static Histogram parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode inner) {
    Mapping.Field field = scope.field(options, Mapping.Type.DATE);
    var format = KeyFormat.parse(scope, options, field);
    long offset = SignedOptions.millis(options, "offset", 0);
    Facet plain = facetOf(field.name(), options);
    String zone = format.zone().getId();
    Facet facet = facetOf(format, options);
    // OpenSearch rounds the bounds as if there were no offset.
    HistogramSteps steps = HistogramSteps.of(new Facet.InZone(plain, zone, 0));
    DoubleToLongFunction keyOf = millis -> steps.bucketOf((long) millis) + offset;
    return Histogram.of(
        scope,
        name,
        options,
        inner,
        Histogram.orMissing(
            facet.in(field.type()),
            options,
            format,
            millis ->
                HistogramSteps.of(facet)
                    .bucketOf((long) Math.clamp(millis, -MAX_MILLIS, MAX_MILLIS))),
        format::writeKey,
        Histogram.Bounds.NONE.or(options.object("extended_bounds"), format, keyOf, keyOf),
        Histogram.Bounds.ALL.or(
            options.object("hard_bounds"),
            format,
            min -> steps.bucketOf((long) min),
            max -> steps.bucketOf((long) max) - 1));
  }

  /** The buckets of milliseconds that the options ask for. */
  static Facet facetOf(KeyFormat format, Options options) {
    long offset = SignedOptions.millis(options, "offset", 0);
    Facet plain = facetOf(format.field().name(), options);
    return offset == 0 && format.zone().equals(ZoneOffset.UTC)
        ? plain
        : new Facet.InZone(plain, format.zone().getId(), offset);
  }

  /** An {@code interval} is one of the calendar if it can be. */
  private static Facet facetOf(String field, Options options) {
    var given = new ArrayList<>(INTERVALS);
    given.removeIf(key -> options.text(key) == null);
    if (given.size() != 1) {
      throw ApiException.badRequest(
          "[date_histogram] takes either [calendar_interval] or [fixed_interval]");
    }
    String key = given.getFirst();
    return switch (key.equals("fixed_interval") ? "" : options.required(key)) {
      case "second", "1s" -> new Facet.ByInterval(field, Duration.ofSeconds(1).toMillis());
      case "minute", "1m" -> new Facet.ByInterval(field, Duration.ofMinutes(1).toMillis());
      case "hour", "1h" -> new Facet.ByInterval(field, Duration.ofHours(1).toMillis());
      case "day", "1d" -> new Facet.ByCalendar(field, Facet.Unit.DAY);
      case "week", "1w" -> new Facet.ByCalendar(field, Facet.Unit.WEEK);
      case "month", "1M" -> new Facet.ByCalendar(field, Facet.Unit.MONTH);
      case "quarter", "1q" -> new Facet.ByCalendar(field, Facet.Unit.QUARTER);
      case "year", "1y" -> new Facet.ByCalendar(field, Facet.Unit.YEAR);
      default -> {
        if (key.equals("calendar_interval")) {
          throw options.invalid(key, "a unit from second to year");
        }
        long millis = options.duration(key, Duration.ZERO).toMillis();
        if (millis == 0) {
          throw options.invalid(key, "1ms or more");
        }
        yield new Facet.ByInterval(field, millis);
      }
    };
  }
}
