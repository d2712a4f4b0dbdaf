package quillstone.api.query;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Dates;
import quillstone.model.schema.Mapping;

/**
 * Reads a query's dates, such as {@code 2020-03-01}, {@code now-1y/d} or {@code 2020-03||+1M}.
 *
 * @param format the default stands for each field's own
 * @param periods whether {@code 2019} is all of that year and {@code 2019-06} all of that month, as
 *     a person means them. To OpenSearch each is only its first day.
 */
public record DateMath(DateFormat format, ZoneId zone, long nowMillis, boolean periods) {
  /** In place of the time, for a query that is read only to see what it needs whenever it runs. */
  static final long ANY_TIME = Long.MIN_VALUE;

  private static final Pattern PERIOD = Pattern.compile("\\d{4}(?:-\\d\\d)?");
  private static final Pattern SHORT_NUMBER = Pattern.compile("\\d{1,8}");
  private static final Pattern STEP = Pattern.compile("(?:([+-])(\\d{0,9})|/)([yMwdhHms])");

  public static DateMath of(DateFormat format, @Nullable String timeZone, long nowMillis) {
    try {
      return new DateMath(
          format, timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone), nowMillis, false);
    } catch (DateTimeException e) {
      throw ApiException.badRequest("[time_zone] is not valid: " + e.getMessage());
    }
  }

  static boolean isPeriod(String text) {
    return PERIOD.matcher(text).matches();
  }

  DateMath withPeriods() {
    return new DateMath(format, zone, nowMillis, true);
  }

  /** The format that a request names, or else the field's own. */
  public static DateFormat format(@Nullable String named, Mapping.@Nullable Field field) {
    if (named == null) {
      return field == null ? DateFormat.DEFAULT : field.dates();
    }
    try {
      return DateFormat.of(named);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(e.getMessage());
    }
  }

  /** A moment that the format cannot show is a 400. */
  public static String printed(DateFormat dates, Instant moment, ZoneId zone) {
    try {
      return dates.print(moment, zone);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(e.getMessage());
    }
  }

  /** The field's first value that the text stands for or, rounding up, the last. */
  public long parse(Mapping.Field field, String text, boolean roundUp) {
    try {
      Instant moment =
          momentOf(format.equals(DateFormat.DEFAULT) ? field.dates() : format, text, roundUp);
      long millis = moment.toEpochMilli();
      // Nobody who types 19 or 201906 means so many milliseconds of 1970.
      if (periods && SHORT_NUMBER.matcher(text).matches() && millis == Long.parseLong(text)) {
        throw new InvalidValueException(
            "[" + text + "] is not a date: use 2024, 2024-03 or 2024-03-01");
      }
      return field.type() == Mapping.Type.DATE_NANOS ? Dates.nanosOf(moment) : millis;
    } catch (DateTimeException | ArithmeticException e) {
      throw new InvalidValueException("[" + text + "] is out of range for a date");
    }
  }

  private Instant momentOf(DateFormat form, String text, boolean roundUp) {
    if (text.startsWith("now")) {
      return apply(Instant.ofEpochMilli(nowMillis), text.substring("now".length()), roundUp);
    }
    if (periods && isPeriod(text)) {
      Instant first = DateFormat.DEFAULT.parse(text, zone, false);
      return apply(first, text.contains("-") ? "/M" : "/y", roundUp);
    }
    int bars = text.indexOf("||");
    return bars < 0
        ? form.parse(text, zone, roundUp)
        : apply(
            form.parse(text.substring(0, bars), zone, false), text.substring(bars + 2), roundUp);
  }

  private Instant apply(Instant anchor, String steps, boolean roundUp) {
    ZonedDateTime time = anchor.atZone(zone);
    Matcher step = STEP.matcher(steps);
    for (int at = 0; at < steps.length(); at = step.end()) {
      if (!step.region(at, steps.length()).lookingAt()) {
        throw new InvalidValueException("[" + steps + "] is not date math, such as -1y/d");
      }
      ChronoUnit unit = unitOf(step.group(3).charAt(0));
      if (step.group(1) != null) {
        String amount = step.group(2).isEmpty() ? "1" : step.group(2);
        time = time.plus(Long.parseLong(step.group(1) + amount), unit);
      } else {
        time = floor(time, unit);
        time = roundUp ? next(time, unit).minusNanos(1) : time;
      }
    }
    return time.toInstant();
  }

  /** The start of the year, month, week (on Monday) or smaller unit that holds the time. */
  private static ZonedDateTime floor(ZonedDateTime time, ChronoUnit unit) {
    return switch (unit) {
      case YEARS -> startOfDay(time.withDayOfYear(1));
      case MONTHS -> startOfDay(time.withDayOfMonth(1));
      case WEEKS -> startOfDay(time.with(DayOfWeek.MONDAY));
      case DAYS -> startOfDay(time);
      default -> time.truncatedTo(unit);
    };
  }

  /** Where the clocks change at midnight, two days can start at different hours. */
  private static ZonedDateTime next(ZonedDateTime start, ChronoUnit unit) {
    return unit.isDateBased() ? startOfDay(start.plus(1, unit)) : start.plus(1, unit);
  }

  private static ZonedDateTime startOfDay(ZonedDateTime time) {
    return time.toLocalDate().atStartOfDay(time.getZone());
  }

  private static ChronoUnit unitOf(char letter) {
    return switch (letter) {
      case 'y' -> ChronoUnit.YEARS;
      case 'M' -> ChronoUnit.MONTHS;
      case 'w' -> ChronoUnit.WEEKS;
      case 'd' -> ChronoUnit.DAYS;
      case 'h', 'H' -> ChronoUnit.HOURS;
      case 'm' -> ChronoUnit.MINUTES;
      default -> ChronoUnit.SECONDS;
    };
  }
}
