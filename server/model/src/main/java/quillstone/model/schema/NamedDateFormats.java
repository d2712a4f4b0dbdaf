package quillstone.model.schema;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** OpenSearch's names for fixed forms. With {@code strict_} in front, no digit may be left out. */
final class NamedDateFormats {
  private static final String STRICT = "strict_";
  private static final String FRACTION = ".SSS";

  /** Its weeks are ISO 8601's. */
  private static final Locale WEEKS = Locale.UK;

  /** Each also takes {@code _time} or {@code _time_no_millis} after its name. */
  private static final Map<String, String> DAYS =
      Map.of(
          "date", "uuuu-MM-dd",
          "ordinal_date", "uuuu-DDD",
          "week_date", "YYYY-'W'ww-e",
          "basic_date", "uuuuMMdd",
          "basic_ordinal_date", "uuuuDDD",
          "basic_week_date", "YYYY'W'wwe");

  /** Each also takes {@code date_} before its name. */
  private static final Map<String, String> HOURS =
      Map.of(
          "hour", "HH",
          "hour_minute", "HH:mm",
          "hour_minute_second", "HH:mm:ss",
          "hour_minute_second_fraction", "HH:mm:ss.SSS",
          "hour_minute_second_millis", "HH:mm:ss.SSS");

  private static final Map<String, String> PATTERNS = patterns();

  private NamedDateFormats() {}

  static Optional<DateFormat> find(String name) {
    boolean strict = name.startsWith(STRICT);
    String plain = strict ? name.substring(STRICT.length()) : name;
    String pattern = PATTERNS.get(plain);
    if (pattern == null) {
      return Optional.empty();
    }
    // A basic form has no separators, so only its widths tell its parts apart.
    String read =
        strict || plain.startsWith("basic") ? pattern : pattern.replaceAll("([MdDwHms])\\1+", "$1");
    return Optional.of(
        new DatePattern(name, parser(read), DateTimeFormatter.ofPattern(pattern, WEEKS)));
  }

  private static DateTimeFormatter parser(String pattern) {
    String anyOffset = pattern.replace("XXX", "[XXX][XX][X]");
    var builder = new DateTimeFormatterBuilder();
    int dot = anyOffset.indexOf(FRACTION);
    if (dot >= 0) {
      builder.appendPattern(anyOffset.substring(0, dot));
      builder.optionalStart().appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true).optionalEnd();
    }
    builder.appendPattern(dot < 0 ? anyOffset : anyOffset.substring(dot + FRACTION.length()));
    return builder.toFormatter(WEEKS).withResolverStyle(ResolverStyle.STRICT);
  }

  private static Map<String, String> patterns() {
    var all = new HashMap<>(DAYS);
    all.putAll(HOURS);
    all.putAll(
        Map.of(
            "year", "uuuu",
            "year_month", "uuuu-MM",
            "year_month_day", "uuuu-MM-dd",
            "weekyear", "YYYY",
            "weekyear_week", "YYYY-'W'ww",
            "weekyear_week_day", "YYYY-'W'ww-e"));
    HOURS.forEach((name, time) -> all.put("date_" + name, "uuuu-MM-dd'T'" + time));
    var beforeTime = new HashMap<>(Map.of("", "", "t_", "'T'", "basic_", "", "basic_t_", "'T'"));
    DAYS.forEach((name, day) -> beforeTime.put(name + "_", day + "'T'"));
    beforeTime.forEach(
        (name, start) -> {
          String seconds = start + (name.startsWith("basic") ? "HHmmss" : "HH:mm:ss");
          all.put(name + "time", seconds + FRACTION + "XXX");
          all.put(name + "time_no_millis", seconds + "XXX");
        });
    return Map.copyOf(all);
  }
}
