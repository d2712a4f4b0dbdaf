package quillstone.api.query;

import com.fasterxml.jackson.databind.node.TextNode;
import java.time.Duration;
import quillstone.api.input.Options;

/** Reads options that may be negative. */
public final class SignedOptions {
  private SignedOptions() {}

  /** Any finite number. */
  public static double real(Options options, String key, double ifAbsent) {
    String text = options.text(key);
    if (text == null) {
      return ifAbsent;
    }
    try {
      double number = Double.parseDouble(text);
      if (Double.isFinite(number)) {
        return number;
      }
    } catch (NumberFormatException _) {
      throw options.invalid(key, "a number");
    }
    throw options.invalid(key, "a finite number");
  }

  /** A duration that may have a sign, or a whole number of milliseconds. */
  public static long millis(Options options, String key, long ifAbsent) {
    String text = options.text(key);
    if (text == null) {
      return ifAbsent;
    }
    String size = text.replaceFirst("^[+-]", "").replaceFirst("^\\d+$", "$0ms");
    long millis =
        Options.ofShorthand(options.name(), TextNode.valueOf(size), key)
            .duration(key, Duration.ZERO)
            .toMillis();
    return text.startsWith("-") ? -millis : millis;
  }
}
