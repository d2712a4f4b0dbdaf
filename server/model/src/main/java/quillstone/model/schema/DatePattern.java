package quillstone.model.schema;

import static java.time.temporal.ChronoField.ERA;
import static java.time.temporal.ChronoField.MILLI_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_DAY;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import quillstone.analysis.InvalidValueException;

/**
 * Dates of one fixed form. A missing month or day is the first. Every part that is read counts:
 * text whose parts do not add up to a moment, such as an hour from 1 to 12 with no AM or PM, is
 * refused.
 */
record DatePattern(String name, DateTimeFormatter parser, DateTimeFormatter printer)
    implements DateFormat {
  private static final WeekFields WEEKS = WeekFields.of(Locale.ROOT);

  private static final List<TemporalField> PARTS =
      Stream.concat(
              Stream.of(ChronoField.values()),
              Stream.of(
                  WEEKS.weekBasedYear(),
                  WEEKS.weekOfWeekBasedYear(),
                  WEEKS.weekOfMonth(),
                  WEEKS.dayOfWeek()))
          .filter(part -> part != ERA && part != YEAR && part != MONTH_OF_YEAR)
          .toList();

  /** Reads a pattern of {@link DateTimeFormatter}. */
  static DateFormat of(String pattern) {
    if (pattern.isBlank()) {
      throw unsupported(pattern);
    }
    try {
      var builder = new DateTimeFormatterBuilder().appendPattern(pattern);
      if (pattern.contains("y")) {
        builder.parseDefaulting(ERA, 1);
      }
      // The default style would take 30 February for the 28th.
      var formatter = builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
      return new DatePattern(pattern, formatter, formatter);
    } catch (IllegalArgumentException | ClassCastException e) {
      // The JDK throws the second for some padded patterns, such as "pch".
      throw unsupported(pattern);
    }
  }

  @Override
  public Instant parse(String text, ZoneId zone, boolean roundUp) {
    // This way of parsing fails without a stack trace, and a list of formats fails all the time.
    var end = new ParsePosition(0);
    if (!(parser.toFormat().parseObject(text, end) instanceof TemporalAccessor parsed)
        || end.getIndex() < text.length()) {
      throw misfit(text);
    }
    try {
      ZoneId own = parsed.query(TemporalQueries.offset());
      if (own == null) {
        own = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
      }
      return Dates.inZone(dateOf(parsed).atTime(timeOf(parsed, text, roundUp)), own);
    } catch (DateTimeException e) {
      throw misfit(text);
    }
  }

  private InvalidValueException misfit(String text) {
    return new InvalidValueException(
        Numbers.quote(text) + " is no date of the form [" + name + "]");
  }

  @Override
  public String print(Instant moment, ZoneId zone) {
    try {
      return printer.format(moment.atZone(zone));
    } catch (DateTimeException e) {
      throw new InvalidValueException("format [" + name + "] cannot show " + moment.toEpochMilli());
    }
  }

  private LocalDate dateOf(TemporalAccessor parsed) {
    LocalDate date = parsed.query(TemporalQueries.localDate());
    if (date != null) {
      return date;
    }
    boolean onlyQuarter =
        parsed.isSupported(IsoFields.QUARTER_OF_YEAR) && !parsed.isSupported(MONTH_OF_YEAR);
    if (onlyQuarter
        || !parsed.isSupported(YEAR)
        || PARTS.stream().anyMatch(part -> part.isDateBased() && parsed.isSupported(part))) {
      throw new InvalidValueException(
          "format [" + name + "] does not fix a date: use yyyy, then MM, then dd, in these cases");
    }
    return LocalDate.of(
        parsed.get(YEAR), parsed.isSupported(MONTH_OF_YEAR) ? parsed.get(MONTH_OF_YEAR) : 1, 1);
  }

  private LocalTime timeOf(TemporalAccessor parsed, String text, boolean roundUp) {
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null) {
      if (PARTS.stream().anyMatch(part -> part.isTimeBased() && parsed.isSupported(part))) {
        throw new InvalidValueException(
            "format [" + name + "] does not fix a time of day: use HH, or hh with a, and then mm");
      }
      return roundUp ? LocalTime.MAX : LocalTime.MIN;
    }
    TemporalAccessor given = parser.parseUnresolved(text, new ParsePosition(0));
    if (roundUp && !given.isSupported(MILLI_OF_DAY) && !given.isSupported(NANO_OF_DAY)) {
      for (ChronoField part : List.of(MINUTE_OF_HOUR, SECOND_OF_MINUTE, NANO_OF_SECOND)) {
        time = given.isSupported(part) ? time : time.with(part, part.range().getMaximum());
      }
    }
    return time;
  }

  private static InvalidValueException unsupported(String pattern) {
    return new InvalidValueException("the date format [" + pattern + "] is not supported");
  }
}
