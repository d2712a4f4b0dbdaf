package quillstone.api.query;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.schema.Dates;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Numbers;

/** A {@code format} for dates: one of OpenSearch's names, or a pattern of Java's. */
public interface DateFormat {
  DateFormat DEFAULT = new Standard();
  int MAX_CHARS = 200;

  /** As {@link Dates#parse}. */
  long parse(String text, ZoneId zone, boolean roundUp);

  /** The time in UTC. */
  String print(long millis);

  static DateFormat of(@Nullable String format) {
    if (format == null) {
      return DEFAULT;
    }
    if (format.length() > MAX_CHARS) {
      throw ApiException.badRequest("[format] may have at most " + MAX_CHARS + " characters");
    }
    if (format.contains("||")) {
      return new FirstOf(Arrays.stream(format.split("\\|\\|", -1)).map(DateFormat::of).toList());
    }
    return switch (format) {
      case "strict_date_optional_time",
          "strict_date_optional_time_nanos",
          "iso8601",
          "rfc3339_lenient" ->
          new Iso(true);
      case "date_optional_time" -> new Iso(false);
      case "epoch_second" -> new Epoch(3);
      case "epoch_millis" -> new Epoch(0);
      case "epoch_micros" -> new Epoch(-3);
      default -> NamedDateFormats.find(format).orElseGet(() -> DatePattern.of(format));
    };
  }

  /** The format of documents. */
  record Standard() implements DateFormat {
    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.parse(text, zone, roundUp);
    }

    @Override
    public String print(long millis) {
      // Most buckets of a histogram start at midnight, and need no formatter.
      long day = TimeUnit.DAYS.toMillis(1);
      return millis % day == 0
          ? LocalDate.ofEpochDay(millis / day) + "T00:00:00.000Z"
          : Iso.PRINTER.print(millis);
    }
  }

  /**
   * A year, and as much more of a date and time as is given.
   *
   * @param strict whether each later part needs both its digits
   */
  record Iso(boolean strict) implements DateFormat {
    private static final DateFormat PRINTER = DatePattern.of("uuuu-MM-dd'T'HH:mm:ss.SSSX");
    private static final Pattern LONE_DIGIT = Pattern.compile("(?<=\\d[-T:])\\d(?!\\d)");

    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.parseIso(
          strict ? text : LONE_DIGIT.matcher(text).replaceAll("0$0"), zone, roundUp);
    }

    @Override
    public String print(long millis) {
      return PRINTER.print(millis);
    }
  }

  /** A count since 1970, of units that are this power of ten of a millisecond. */
  record Epoch(int power) implements DateFormat {
    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      BigDecimal units = Numbers.decimal(text);
      long millis = units.movePointRight(power).setScale(0, RoundingMode.FLOOR).longValueExact();
      boolean wholeSecond = power > 0 && units.scale() <= 0;
      return roundUp && wholeSecond ? Math.addExact(millis, 999) : millis;
    }

    @Override
    public String print(long millis) {
      return BigDecimal.valueOf(millis, power).stripTrailingZeros().toPlainString();
    }
  }

  /** Reads with the first format that fits, and prints with the first. */
  record FirstOf(List<DateFormat> formats) implements DateFormat {
    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      for (DateFormat format : formats.subList(0, formats.size() - 1)) {
        try {
          return format.parse(text, zone, roundUp);
        } catch (InvalidValueException e) {
          // The next format may fit, and the last one's complaint speaks for all.
        }
      }
      return formats.getLast().parse(text, zone, roundUp);
    }

    @Override
    public String print(long millis) {
      return formats.getFirst().print(millis);
    }
  }
}
