package quillstone.model.schema;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import quillstone.analysis.InvalidValueException;

/** A {@code format} for dates: one of OpenSearch's names, or a pattern of Java's. */
public interface DateFormat {
  DateFormat DEFAULT = new Standard();
  int MAX_CHARS = 200;

  /** As {@link Dates#parse(String, ZoneId, boolean)}. */
  Instant parse(String text, ZoneId zone, boolean roundUp);

  String print(Instant moment, ZoneId zone);

  /** Throws {@link InvalidValueException} for what is no format. */
  static DateFormat of(String format) {
    if (format.length() > MAX_CHARS) {
      throw new InvalidValueException("[format] may have at most " + MAX_CHARS + " characters");
    }
    if (format.contains("||")) {
      return new FirstOf(
          format, Arrays.stream(format.split("\\|\\|", -1)).map(DateFormat::of).toList());
    }
    return switch (format) {
      case "strict_date_optional_time", "iso8601", "rfc3339_lenient" -> new Iso(true, false);
      case "strict_date_optional_time_nanos" -> new Iso(true, true);
      case "date_optional_time" -> new Iso(false, false);
      case "epoch_second" -> new Epoch(3);
      case "epoch_millis" -> new Epoch(0);
      case "epoch_micros" -> new Epoch(-3);
      default -> NamedDateFormats.find(format).orElseGet(() -> DatePattern.of(format));
    };
  }

  /** The format of a field that names none. */
  record Standard() implements DateFormat {
    @Override
    public Instant parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.parse(text, zone, roundUp);
    }

    @Override
    public String print(Instant moment, ZoneId zone) {
      return new Iso(true, true).print(moment, zone);
    }
  }

  /**
   * A year, and as much more of a date and time as is given.
   *
   * @param strict whether each later part needs both its digits
   * @param nanos whether it prints what is finer than a millisecond
   */
  record Iso(boolean strict, boolean nanos) implements DateFormat {
    private static final DateFormat PRINTER = DatePattern.of("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");
    private static final Pattern LONE_DIGIT = Pattern.compile("(?<=\\d[-T:])\\d(?!\\d)");

    @Override
    public Instant parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.parseIso(
          strict ? text : LONE_DIGIT.matcher(text).replaceAll("0$0"), zone, roundUp);
    }

    @Override
    public String print(Instant moment, ZoneId zone) {
      if (nanos && moment.getNano() % 1_000_000 != 0) {
        return moment.toString();
      }
      // Most buckets of a histogram start at midnight, and need no formatter.
      long day = TimeUnit.DAYS.toSeconds(1);
      return zone.equals(ZoneOffset.UTC)
              && moment.getEpochSecond() % day == 0
              && moment.getNano() == 0
          ? LocalDate.ofEpochDay(moment.getEpochSecond() / day) + "T00:00:00.000Z"
          : PRINTER.print(moment, zone);
    }
  }

  /** A count since 1970, of units that are this power of ten of a millisecond. */
  record Epoch(int power) implements DateFormat {
    @Override
    public Instant parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.sinceEpoch(text, power, roundUp);
    }

    @Override
    public String print(Instant moment, ZoneId zone) {
      BigDecimal seconds =
          BigDecimal.valueOf(moment.getEpochSecond()).add(BigDecimal.valueOf(moment.getNano(), 9));
      return seconds.movePointLeft(power - 3).stripTrailingZeros().toPlainString();
    }
  }

  /** Reads with the first format that fits, and prints with the first. */
  record FirstOf(String name, List<DateFormat> formats) implements DateFormat {
    @Override
    public Instant parse(String text, ZoneId zone, boolean roundUp) {
      for (DateFormat format : formats) {
        try {
          return format.parse(text, zone, roundUp);
        } catch (InvalidValueException _) {
          // The next format may fit.
        }
      }
      throw new InvalidValueException(
          Numbers.quote(text) + " is not a date of any of the forms [" + name + "]" + example());
    }

    private String example() {
      try {
        return ", such as " + print(Instant.parse("2024-03-01T09:30:00Z"), ZoneOffset.UTC);
      } catch (InvalidValueException _) {
        return "";
      }
    }

    @Override
    public String print(Instant moment, ZoneId zone) {
      return formats.getFirst().print(moment, zone);
    }
  }
}
