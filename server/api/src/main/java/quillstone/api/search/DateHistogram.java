package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.DateMath;
import quillstone.http.ApiException;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** {@code date_histogram}, in UTC. */
record DateHistogram(
    String name, Optional<Facet> facet, long minCount, BucketOrder order, DateFormat dates)
    implements Aggregation {

  static DateHistogram parse(String name, Mapping.@Nullable Field field, Options options) {
    if (field != null && !field.type().isDate()) {
      throw ApiException.badRequest("[date_histogram] needs a date, not [" + field.name() + "]");
    }
    var _ = options.choice("time_zone", "utc", "z", "+00:00");
    var _ = options.choice("keyed", "false");
    var _ = options.choice("offset", "0");
    Facet facet = facetOf(options.required("field"), options);
    return new DateHistogram(
        name,
        field == null ? Optional.empty() : Optional.of(facet.in(field.type())),
        options.number("min_doc_count", 0, 0, Long.MAX_VALUE),
        BucketOrder.parse(options, BucketOrder.BY_KEY),
        DateMath.format(options.text("format"), field));
  }

  @Override
  public String typeName() {
    return "date_histogram";
  }

  @Override
  public Choice choose(FacetCounts counts) {
    FacetCounts kept = minCount > 1 ? counts.filter(i -> counts.count(i) >= minCount) : counts;
    return new Choice(kept, 0, minCount > 0 || kept.size() == 0 ? kept.size() : spanOf(kept));
  }

  /** How many buckets there are from the first that has a match to the last. */
  private long spanOf(FacetCounts counts) {
    long first = start(counts, 0);
    long last = start(counts, counts.size() - 1);
    if (steps() instanceof Facet.ByInterval fixed) {
      return 1 + Math.min(MAX_BUCKETS, Long.divideUnsigned(last - first, fixed.intervalMillis()));
    }
    Period step = calendarStep();
    return 1
        + (step.toTotalMonths() == 0
            ? ChronoUnit.WEEKS.between(inUtc(first), inUtc(last))
            : ChronoUnit.MONTHS.between(inUtc(first), inUtc(last)) / step.toTotalMonths());
  }

  @Override
  public void write(JsonGenerator json, Choice choice) throws IOException {
    FacetCounts counts = choice.counts();
    long[] filled = IntStream.range(0, counts.size()).mapToLong(i -> start(counts, i)).toArray();
    List<Bucket> buckets =
        (minCount > 0 ? Arrays.stream(filled) : starts(counts))
            .mapToObj(
                start -> {
                  int found = Arrays.binarySearch(filled, start);
                  return new Bucket(start, found < 0 ? 0 : counts.count(found));
                })
            .sorted(order)
            .toList();
    Bucket.writeAll(json, buckets, Value.Numeric::new, Mapping.Type.DATE, dates);
  }

  private static Facet facetOf(String field, Options options) {
    String calendar = options.text("calendar_interval");
    if ((calendar == null) == (options.text("fixed_interval") == null)) {
      throw ApiException.badRequest(
          "[date_histogram] takes either [calendar_interval] or [fixed_interval]");
    }
    return switch (calendar) {
      case null -> {
        long millis = options.duration("fixed_interval", Duration.ZERO).toMillis();
        if (millis == 0) {
          throw options.invalid("fixed_interval", "1ms or more");
        }
        yield new Facet.ByInterval(field, millis);
      }
      case "second", "1s" -> new Facet.ByInterval(field, Duration.ofSeconds(1).toMillis());
      case "minute", "1m" -> new Facet.ByInterval(field, Duration.ofMinutes(1).toMillis());
      case "hour", "1h" -> new Facet.ByInterval(field, Duration.ofHours(1).toMillis());
      case "day", "1d" -> new Facet.ByInterval(field, Duration.ofDays(1).toMillis());
      case "week", "1w" -> new Facet.ByCalendar(field, Facet.Unit.WEEK);
      case "month", "1M" -> new Facet.ByCalendar(field, Facet.Unit.MONTH);
      case "quarter", "1q" -> new Facet.ByCalendar(field, Facet.Unit.QUARTER);
      case "year", "1y" -> new Facet.ByCalendar(field, Facet.Unit.YEAR);
      default -> throw options.invalid("calendar_interval", "a unit from second to year");
    };
  }

  /** The start of every bucket from the first that has a match to the last. */
  private LongStream starts(FacetCounts counts) {
    if (counts.size() == 0) {
      return LongStream.empty();
    }
    long last = start(counts, counts.size() - 1);
    return LongStream.iterate(start(counts, 0), start -> start <= last, this::next);
  }

  private static long start(FacetCounts counts, int bucket) {
    return ((Value.Numeric) counts.key(bucket)).value();
  }

  private long next(long startMillis) {
    if (steps() instanceof Facet.ByInterval fixed) {
      return startMillis + fixed.intervalMillis();
    }
    return inUtc(startMillis).plus(calendarStep()).toInstant().toEpochMilli();
  }

  /** The facet as it is of milliseconds. */
  private Facet steps() {
    Facet asked = facet.orElseThrow();
    return asked instanceof Facet.OfNanos(Facet histogram) ? histogram : asked;
  }

  private Period calendarStep() {
    return switch (((Facet.ByCalendar) steps()).unit()) {
      case WEEK -> Period.ofWeeks(1);
      case MONTH -> Period.ofMonths(1);
      case QUARTER -> Period.ofMonths(3);
      case YEAR -> Period.ofYears(1);
    };
  }

  private static OffsetDateTime inUtc(long millis) {
    return Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC);
  }
}
