package quillstone.http;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Named values from a URL or a JSON object, read by type. One that does not fit is a 400. */
public interface Values {
  Pattern DURATION =
      Pattern.compile("(\\d{1,9}|\\d{10,15}(?=nanos|micros|ms))(nanos|micros|ms|s|m|h|d)");

  /** The value as text, or null if it is absent. */
  @Nullable String text(String name);

  /** Names the value for an error message. */
  String describe(String name);

  default String text(String name, String ifAbsent) {
    String text = text(name);
    return text == null ? ifAbsent : text;
  }

  default String required(String name) {
    String text = text(name);
    if (text == null) {
      throw ApiException.badRequest(describe(name) + " is required");
    }
    return text;
  }

  default boolean flag(String name, boolean ifAbsent) {
    return switch (text(name)) {
      case null -> ifAbsent;
      case "", "true" -> true;
      case "false" -> false;
      default -> throw invalid(name, "true or false");
    };
  }

  default long number(String name, long ifAbsent, long min, long max) {
    String text = text(name);
    if (text == null) {
      return ifAbsent;
    }
    try {
      long value = Long.parseLong(text);
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      throw invalid(name, "a whole number");
    }
    throw invalid(name, "from " + min + " to " + max);
  }

  /** A whole number from 0 to the maximum. */
  default int count(String name, int ifAbsent, int max) {
    return (int) number(name, ifAbsent, 0, max);
  }

  /** A number from 0 to the maximum. */
  default float real(String name, float ifAbsent, int max) {
    String text = text(name);
    if (text == null) {
      return ifAbsent;
    }
    try {
      float value = Float.parseFloat(text);
      if (value >= 0 && value <= max) {
        return Math.abs(value);
      }
    } catch (NumberFormatException e) {
      throw invalid(name, "a number");
    }
    throw invalid(name, "from 0 to " + max);
  }

  /** One of the allowed words, in lower case. The first is the default. */
  default String choice(String name, String... allowed) {
    String given = text(name);
    if (given == null) {
      return allowed[0];
    }
    String text = given.toLowerCase(Locale.ROOT);
    for (String word : allowed) {
      if (word.equals(text)) {
        return word;
      }
    }
    throw invalid(name, String.join(" or ", allowed));
  }

  default Duration duration(String name, Duration ifAbsent) {
    String text = text(name);
    if (text == null) {
      return ifAbsent;
    }
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw invalid(name, "a whole number and a unit, such as 250ms or 2s");
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "nanos" -> Duration.ofNanos(amount);
      case "micros" -> Duration.ofNanos(amount * 1000);
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofDays(amount);
    };
  }

  /** The value of {@code timeout}, where -1 and anything longer mean the longest allowed. */
  default Duration timeout(Duration ifAbsent) {
    return timeout("timeout", ifAbsent);
  }

  default Duration timeout(String name, Duration ifAbsent) {
    Duration asked = "-1".equals(text(name)) ? Limits.TIMEOUT : duration(name, ifAbsent);
    return asked.compareTo(Limits.TIMEOUT) > 0 ? Limits.TIMEOUT : asked;
  }

  default ApiException invalid(String name, String expected) {
    return ApiException.badRequest(
        describe(name) + " must be " + expected + ", not [" + text(name) + "]");
  }
}
