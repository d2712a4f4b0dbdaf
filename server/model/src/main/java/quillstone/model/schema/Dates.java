package quillstone.model.schema;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;

/**
 * Dates in OpenSearch's default format, {@code strict_date_optional_time||epoch_millis}, or with a
 * space before the time and the offset, as databases export them.
 */
public final class Dates {
  private static final Pattern ISO =
      Pattern.compile(
          "(-?\\d{4})(?:-(\\d\\d)(?:-(\\d\\d))?)?"
              + "(?:(?:T| (?=\\d\\d:))(?:(\\d\\d)(?::(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)?)?"
              + "(?: (?=[+-]|UTC$))?(Z|[+-]\\d\\d(?::?\\d\\d)?|[A-Za-z][\\w/+-]{1,40})?)?)?");
  private static final Pattern EPOCH_MILLIS = Pattern.compile("-?\\d{1,18}(?:\\.\\d{1,6})?");

  private static final long DAY_SECONDS = 86_400;
  private static final int LAST_NANO = 999_999_999;

  private Dates() {}

  /**
   * The moment that a date stands for.
   *
   * @param zone applies where the text names none
   * @param roundUp whether a missing part of the time takes its last value rather than its first
   */
  public static Instant parse(String text, ZoneId zone, boolean roundUp) {
    Instant iso = isoOrNull(text, zone, roundUp);
    if (iso != null) {
      return iso;
    }
    if (EPOCH_MILLIS.matcher(text).matches()) {
      return sinceEpoch(text, 0, roundUp);
    }
    throw new InvalidValueException(
        Numbers.quote(text)
            + " is not a date: use 2024-03-01, 2024-03-01T09:30:00Z or epoch milliseconds");
  }

  /** As {@link #parse(String, ZoneId, boolean)}, but a long number is no date. */
  public static Instant parseIso(String text, ZoneId zone, boolean roundUp) {
    Instant iso = isoOrNull(text, zone, roundUp);
    if (iso == null) {
      throw new InvalidValueException(
          Numbers.quote(text) + " is not a date: use 2024-03-01 or 2024-03-01T09:30:00Z");
    }
    return iso;
  }

  /** Epoch nanoseconds, or the nearest long to them. */
  public static long nanosOf(Instant moment) {
    return TimeUnit.NANOSECONDS.convert(
        Duration.ofSeconds(moment.getEpochSecond(), moment.getNano()));
  }

  /** Reads a count since 1970, of units that are this power of ten of a millisecond. */
  static Instant sinceEpoch(String text, int power, boolean roundUp) {
    BigDecimal units = Numbers.decimal(text);
    boolean last = roundUp && units.scale() <= 0;
    BigDecimal seconds = (last ? units.add(BigDecimal.ONE) : units).movePointRight(power - 3);
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    long nanos = seconds.subtract(whole).movePointRight(9).longValue();
    try {
      return Instant.ofEpochSecond(whole.longValueExact(), last ? nanos - 1 : nanos);
    } catch (ArithmeticException | DateTimeException _) {
      throw outOfRange(text);
    }
  }

  static InvalidValueException outOfRange(String text) {
    return new InvalidValueException(Numbers.quote(text) + " is out of range for a date");
  }

  private static @Nullable Instant isoOrNull(String text, ZoneId zone, boolean roundUp) {
    LocalDate day = zone.equals(ZoneOffset.UTC) ? plainDay(text) : null;
    if (day != null) {
      return Instant.ofEpochSecond(
          (day.toEpochDay() + (roundUp ? 1 : 0)) * DAY_SECONDS, roundUp ? -1 : 0);
    }
    Matcher iso = ISO.matcher(text);
    try {
      return iso.matches() ? momentOf(iso, zone, roundUp) : null;
    } catch (DateTimeException e) {
      throw new InvalidValueException("[" + text + "] is not a date: " + e.getMessage());
    }
  }

  /** Reads the commonest form, {@code 2024-03-01}, without the pattern. Null for any other. */
  private static @Nullable LocalDate plainDay(String text) {
    if (text.length() != 10) {
      return null;
    }
    int digits = 0;
    for (int i = 0; i < 10; i++) {
      char c = text.charAt(i);
      boolean fits = (i == 4 || i == 7) ? c == '-' : (c >= '0' && c <= '9');
      if (!fits) {
        return null;
      }
      digits = c == '-' ? digits : 10 * digits + c - '0';
    }
    try {
      return LocalDate.of(digits / 10_000, digits / 100 % 100, digits % 100);
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static Instant momentOf(Matcher iso, ZoneId zone, boolean roundUp) {
    String fraction = iso.group(7);
    int nanos =
        fraction == null
            ? (roundUp ? LAST_NANO : 0)
            : Integer.parseInt(fraction + "00000000", 0, 9, 10);
    LocalDateTime time =
        LocalDateTime.of(
            part(iso, 1, 0),
            part(iso, 2, 1),
            part(iso, 3, 1),
            part(iso, 4, roundUp ? 23 : 0),
            part(iso, 5, roundUp ? 59 : 0),
            part(iso, 6, roundUp ? 59 : 0),
            nanos);
    String ownZone = iso.group(8);
    return inZone(time, ownZone == null ? zone : ZoneId.of(ownZone));
  }

  /** A day ends where the next begins, even if its last hour is repeated or skipped. */
  static Instant inZone(LocalDateTime time, ZoneId zone) {
    return time.toLocalTime().equals(LocalTime.MAX)
        ? time.toLocalDate().plusDays(1).atStartOfDay(zone).toInstant().minusNanos(1)
        : time.atZone(zone).toInstant();
  }

  private static int part(Matcher iso, int group, int ifMissing) {
    String digits = iso.group(group);
    return digits == null ? ifMissing : Integer.parseInt(digits);
  }
}
