package quillstone.model.schema;

import java.math.BigDecimal;
import org.apache.lucene.util.NumericUtils;
import quillstone.analysis.InvalidValueException;

/** Numbers as they are written in JSON or in a string, and as they are indexed. */
public final class Numbers {
  /** Holds every double, and keeps the rounding of a number such as 1e999999999 cheap. */
  private static final int MAX_DIGITS = 400;

  private static final int MAX_QUOTED_CHARS = 80;

  private Numbers() {}

  /** The exact value. */
  public static BigDecimal decimal(String text) {
    if (text.length() <= MAX_DIGITS) {
      try {
        var value = new BigDecimal(text.trim());
        if (Math.abs((long) value.scale()) <= MAX_DIGITS) {
          return value;
        }
      } catch (NumberFormatException e) {
        throw new InvalidValueException(quote(text) + " is not a number");
      }
    }
    throw new InvalidValueException(quote(text) + " is out of range for a number");
  }

  /** The value of a long field. A fraction is cut off, as OpenSearch does. */
  public static long whole(String text) {
    try {
      return decimal(text).toBigInteger().longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidValueException(quote(text) + " is out of range for a long");
    }
  }

  /** The value of a double field, as a long that sorts in the same order. */
  public static long sortable(String text) {
    double value = decimal(text).doubleValue();
    if (!Double.isFinite(value)) {
      throw new InvalidValueException(quote(text) + " is out of range for a double");
    }
    return NumericUtils.doubleToSortableLong(value);
  }

  /** The value of a Boolean field. */
  public static long truth(String text) {
    return switch (text) {
      case "false" -> 0;
      case "true" -> 1;
      default -> throw new InvalidValueException(quote(text) + " is neither true nor false");
    };
  }

  /** The start of a client's value, for an error message. */
  static String quote(String text) {
    return text.length() <= MAX_QUOTED_CHARS
        ? "[" + text + "]"
        : "[" + text.substring(0, MAX_QUOTED_CHARS) + "...]";
  }
}
