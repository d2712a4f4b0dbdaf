package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.query.DateMath;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.Numbers;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * One key of a sort, and the form that its values take in JSON. As in OpenSearch, a missing number
 * is shown as the one that would sort last, or first. A long that really is that one is shown as a
 * string with a fraction, so that a later page can tell the two apart.
 *
 * @param ifUnmapped its type until it is mapped, which may happen between two pages
 * @param indexed if not, every document lacks it, and the shards are not told of it
 * @param borrowed whether only other indices of the search have it. Its hits still show it as
 *     unmapped
 */
record SortedField(
    Field field,
    boolean descending,
    boolean byLastValue,
    boolean missingFirst,
    SortKey.@Nullable Blend blend,
    Mapping.Type ifUnmapped,
    boolean indexed,
    boolean borrowed) {
  /** OpenSearch's names for its cheapest order. Here that is by id, which no edit changes. */
  static final List<String> ANY_ORDER = List.of("_doc", "_shard_doc");

  /** JavaScript rounds a whole number that is larger. */
  private static final long MAX_SAFE = 1L << 53;

  /** Four digits are a year. */
  private static final Pattern SHOWN_DATE = Pattern.compile("0|-?\\d{5,}");

  /** The score, or one of the names of the id. */
  static SortedField builtIn(String name, boolean descending) {
    Mapping.Type type = name.equals(SortKey.SCORE) ? Mapping.Type.DOUBLE : Mapping.Type.KEYWORD;
    return new SortedField(
        Field.of(name, type), descending, false, false, null, Mapping.Type.KEYWORD, true, false);
  }

  String name() {
    return field.name();
  }

  /** What the shards call it. */
  String indexedName() {
    return ANY_ORDER.contains(name()) ? SortKey.ID : name();
  }

  /** Whether its values can be compared with those of the same key in another index. */
  boolean comparesWith(SortedField other) {
    return field.type() == other.field.type() && indexed == other.indexed;
  }

  void write(JsonGenerator json, Value value) throws IOException {
    Mapping.Type type = borrowed ? ifUnmapped : field.type();
    switch (value) {
      case Value.Score(float score) -> json.writeNumber(score);
      case Value.Text(String text) -> json.writeString(text);
      case Value.Numeric(long number) when number == lastOf(type) ->
          json.writeString(spelledLast());
      case Value.Numeric(long number) -> Sorting.writeNumber(json, type, number);
      case Value.Missing _ when type == Mapping.Type.KEYWORD -> json.writeNull();
      case Value.Missing _ -> Sorting.writeNumber(json, type, lastOf(type));
    }
  }

  /**
   * Gives the text of a value that could be misread when it comes back, and nothing for any other.
   *
   * @param throughClient whether it may then have been rounded to a double, or made a string
   */
  Function<Value, String> exactTexts(boolean throughClient) {
    return value ->
        switch (value) {
          case Value.Text(String text) when wasMissing(text) -> text;
          case Value.Numeric(long number) when field.type() == Mapping.Type.DOUBLE -> {
            double real = NumericUtils.sortableLongToDouble(number);
            yield wasMissing(real) ? Double.toString(real) : "";
          }
          case Value.Numeric(long number) when throughClient && number != lastOf(field.type()) ->
              number > MAX_SAFE || number < -MAX_SAFE || digitsMislead(number)
                  ? Long.toString(number)
                  : "";
          default -> "";
        };
  }

  /**
   * Reads a value of {@code search_after}.
   *
   * @param exact from {@link #exactTexts}. It counts unless the client has chosen another value.
   */
  Value read(JsonNode node, String exact, long nowMillis) {
    if (node.isContainerNode()) {
      throw new InvalidValueException("a value cannot be an object or an array");
    }
    String text = node.asText();
    if (name().equals(SortKey.SCORE)) {
      return new Value.Score(Numbers.decimal(text).floatValue());
    }
    boolean wasMissing = node.isNumber() ? wasMissing(node.asDouble()) : wasMissing(text);
    if (node.isNull() || (wasMissing && exact.isEmpty())) {
      return new Value.Missing();
    }
    if (field.type() == Mapping.Type.KEYWORD) {
      return new Value.Text(text);
    }
    if (!exact.isEmpty() && Numbers.decimal(exact).doubleValue() == node.asDouble(Double.NaN)) {
      return new Value.Numeric(numberOf(exact));
    }
    if (field.type() != Mapping.Type.DOUBLE && text.equals(spelledLast())) {
      return new Value.Numeric(lastOf(field.type()));
    }
    long number =
        field.type().isDate() && !node.isNumber() ? dateOf(text, nowMillis) : numberOf(text);
    return number == lastOf(field.type()) ? new Value.Missing() : new Value.Numeric(number);
  }

  /** Whether a page showed this number for a missing value, before the field was mapped. */
  private boolean wasMissing(double number) {
    boolean showsAnother =
        field.type() == Mapping.Type.DOUBLE || field.type() == Mapping.Type.KEYWORD;
    return showsAnother
        && ifUnmapped == Mapping.Type.LONG
        && number == (double) lastOf(Mapping.Type.LONG);
  }

  private boolean wasMissing(String text) {
    return ifUnmapped == Mapping.Type.DOUBLE
        ? text.equals(missingIsLeast() ? "-Infinity" : "Infinity")
        : ifUnmapped == Mapping.Type.LONG && text.equals(Long.toString(lastOf(Mapping.Type.LONG)));
  }

  /** Whether a date's number, as a string, would be refused or taken for another date. */
  private boolean digitsMislead(long number) {
    try {
      return field.type().isDate() && dateOf(Long.toString(number), /* nowMillis= */ 0) != number;
    } catch (InvalidValueException _) {
      return true;
    }
  }

  /** Some clients send each number of a hit's {@code sort} back as a string. */
  private long dateOf(String text, long nowMillis) {
    boolean mayBeShown = SHOWN_DATE.matcher(text).matches();
    if (mayBeShown && (field.format().isEmpty() || numberOf(text) == lastOf(field.type()))) {
      return numberOf(text);
    }
    try {
      return DateMath.of(DateFormat.DEFAULT, null, nowMillis).parse(field, text, false);
    } catch (InvalidValueException notOfItsFormat) {
      if (mayBeShown) {
        return numberOf(text);
      }
      throw notOfItsFormat;
    }
  }

  private long numberOf(String text) {
    if (field.type() == Mapping.Type.DOUBLE) {
      return text.matches("-?Infinity")
          ? NumericUtils.doubleToSortableLong(Double.parseDouble(text))
          : Numbers.sortable(text);
    }
    if (field.type() == Mapping.Type.BOOLEAN && text.matches("true|false")) {
      return Numbers.truth(text);
    }
    // JavaScript rounds the long that stands for a missing value to one just out of range.
    BigInteger whole = Numbers.decimal(text).toBigInteger();
    return whole.bitLength() < Long.SIZE ? whole.longValue() : (long) whole.doubleValue();
  }

  private String spelledLast() {
    return lastOf(field.type()) + ".0";
  }

  private long lastOf(Mapping.Type type) {
    if (type == Mapping.Type.DOUBLE) {
      return NumericUtils.doubleToSortableLong(
          missingIsLeast() ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
    }
    return missingIsLeast() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  private boolean missingIsLeast() {
    return descending != missingFirst;
  }
}
