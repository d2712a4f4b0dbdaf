package quillstone.http.query;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.http.server.ApiException;
import quillstone.model.schema.Dates;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Numbers;

/** A {@code format} for dates: some of OpenSearch's names, and Java's patterns. */
public sealed interface DateFormat {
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
      case "strict_date_optional_time", "date_optional_time", "strict_date_time", "date_time" ->
          DEFAULT;
      case "epoch_millis" -> new Epoch(1);
      case "epoch_second" -> new Epoch(1000);
      case "strict_date", "date", "strict_year_month_day", "year_month_day" -> of("uuuu-MM-dd");
      case "strict_year_month", "year_month" -> of("uuuu-MM");
      case "strict_year", "year" -> of("uuuu");
      case "basic_date" -> of("uuuuMMdd");
      default -> {
        try {
          yield new Custom(format, DateTimeFormatter.ofPattern(format, Locale.ROOT));
        } catch (IllegalArgumentException | ClassCastException e) {
          // The JDK throws the second for some padded patterns, such as "pch".
          throw ApiException.badRequest("the date format [" + format + "] is not supported");
        }
      }
    };
  }

  /** The format of documents. */
  record Standard() implements DateFormat {
    private static final DateFormat PRINTER = DateFormat.of("uuuu-MM-dd'T'HH:mm:ss.SSSX");

    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      return Dates.parse(text, zone, roundUp);
    }

    @Override
    public String print(long millis) {
      return PRINTER.print(millis);
    }
  }

  /** A count of units since 1970. */
  record Epoch(int unitMillis) implements DateFormat {
    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      if (text.contains(".")) {
        return Numbers.whole(text + (unitMillis == 1 ? "" : "e3"));
      }
      return Math.multiplyExact(Numbers.whole(text), unitMillis) + (roundUp ? unitMillis - 1 : 0);
    }

    @Override
    public String print(long millis) {
      return Long.toString(Math.floorDiv(millis, unitMillis));
    }
  }

  /** A pattern. A missing month or day is the first. */
  record Custom(String pattern, DateTimeFormatter formatter) implements DateFormat {
    @Override
    public long parse(String text, ZoneId zone, boolean roundUp) {
      try {
        TemporalAccessor parsed = formatter.parse(text);
        LocalDate date = parsed.query(TemporalQueries.localDate());
        if (date == null) {
          date =
              parsed.isSupported(ChronoField.MONTH_OF_YEAR)
                  ? YearMonth.from(parsed).atDay(1)
                  : Year.from(parsed).atDay(1);
        }
        LocalTime time = parsed.query(TemporalQueries.localTime());
        if (time == null) {
          time = roundUp ? LocalTime.MAX : LocalTime.MIN;
        } else if (roundUp) {
          time = pattern.contains("m") ? time : time.withMinute(59);
          time = pattern.contains("s") ? time : time.withSecond(59);
          time = pattern.contains("S") ? time : time.withNano(999_999_999);
        }
        ZoneId own = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
        return date.atTime(time).atZone(own).toInstant().toEpochMilli();
      } catch (DateTimeException e) {
        throw new InvalidValueException("[" + text + "] does not have the form [" + pattern + "]");
      }
    }

    @Override
    public String print(long millis) {
      try {
        return formatter.format(Instant.ofEpochMilli(millis).atZone(ZoneOffset.UTC));
      } catch (DateTimeException e) {
        throw ApiException.badRequest("format [" + pattern + "] cannot show " + millis);
      }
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
