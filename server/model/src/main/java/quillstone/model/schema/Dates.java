package quillstone.model.schema;

import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  private static final long DAY_MILLIS = 86_400_000;

  private Dates() {}

  /** A document's date, in epoch milliseconds. */
  public static long parse(String text) {
    return parse(text, ZoneOffset.UTC, false);
  }

  /**
   * A date in epoch milliseconds.
   *
   * @param zone applies where the text names none
   * @param roundUp whether a missing part of the time takes its last value rather than its first
   */
  public static long parse(String text, ZoneId zone, boolean roundUp) {
    LocalDate day = zone.equals(ZoneOffset.UTC) ? plainDay(text) : null;
    if (day != null) {
      return day.toEpochDay() * DAY_MILLIS + (roundUp ? DAY_MILLIS - 1 : 0);
    }
    Matcher iso = ISO.matcher(text);
    if (iso.matches()) {
      return checkedMillisOf(iso, zone, roundUp);
    }
    if (EPOCH_MILLIS.matcher(text).matches()) {
      return Numbers.decimal(text).setScale(0, RoundingMode.FLOOR).longValueExact();
    }
    throw new InvalidValueException(
        Numbers.quote(text)
            + " is not a date: use 2024-03-01, 2024-03-01T09:30:00Z or epoch milliseconds");
  }

  /** As {@link #parse(String, ZoneId, boolean)}, but a long number is no date. */
  public static long parseIso(String text, ZoneId zone, boolean roundUp) {
    Matcher iso = ISO.matcher(text);
    if (!iso.matches()) {
      throw new InvalidValueException(
          Numbers.quote(text) + " is not a date: use 2024-03-01 or 2024-03-01T09:30:00Z");
    }
    return checkedMillisOf(iso, zone, roundUp);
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

  private static long checkedMillisOf(Matcher iso, ZoneId zone, boolean roundUp) {
    try {
      return millisOf(iso, zone, roundUp);
    } catch (DateTimeException e) {
      throw new InvalidValueException("[" + iso.group() + "] is not a date: " + e.getMessage());
    }
  }

  private static long millisOf(Matcher iso, ZoneId zone, boolean roundUp) {
    String fraction = iso.group(7);
    int millis =
        fraction == null ? (roundUp ? 999 : 0) : Integer.parseInt(fraction + "00", 0, 3, 10);
    LocalDateTime time =
        LocalDateTime.of(
            part(iso, 1, 0),
            part(iso, 2, 1),
            part(iso, 3, 1),
            part(iso, 4, roundUp ? 23 : 0),
            part(iso, 5, roundUp ? 59 : 0),
            part(iso, 6, roundUp ? 59 : 0));
    String ownZone = iso.group(8);
    return time.atZone(ownZone == null ? zone : ZoneId.of(ownZone)).toEpochSecond() * 1000 + millis;
  }

  private static int part(Matcher iso, int group, int ifMissing) {
    String digits = iso.group(group);
    return digits == null ? ifMissing : Integer.parseInt(digits);
  }
}
