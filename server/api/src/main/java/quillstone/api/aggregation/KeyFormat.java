package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.OptionalDouble;
import org.apache.lucene.util.BytesRef;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.api.query.DateMath;
import quillstone.api.query.SignedOptions;
import quillstone.http.ApiException;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Numbers;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Value;

/** How an aggregation reads and writes the values of its field. A date is its millisecond. */
record KeyFormat(Mapping.Field field, DateFormat dates, ZoneId zone, AggregationScope scope) {
  private static final String MISSING = "missing";

  static KeyFormat parse(AggregationScope scope, Options options, Mapping.Field field) {
    boolean isDate = field.type().isDate() || scope.mapping().field(field.name()) == null;
    Options given = isDate ? options : Options.empty(options.name());
    var math =
        DateMath.of(
            DateMath.format(given.text("format"), field),
            given.text("time_zone"),
            scope.nowMillis());
    return new KeyFormat(field, math.format(), math.zone().normalized(), scope);
  }

  /** Reads a date or a number, which is NaN if it is absent. A JSON number is as a bucket's key. */
  double read(Options options, String key) {
    JsonNode node = options.node(key);
    return node != null && node.isNumber()
        ? SignedOptions.real(options, key, Double.NaN)
        : readFormatted(options, key);
  }

  /**
   * The same, where a JSON number too is a date in the format, as only {@code date_range} has it.
   */
  double readFormatted(Options options, String key) {
    String text = options.text(key);
    if (text == null || !field.type().isDate()) {
      return SignedOptions.real(options, key, Double.NaN);
    }
    try {
      return millisOf(text);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(options.describe(key) + ": " + e.getMessage());
    }
  }

  /** Reads {@code missing} as a document's value is read, so that 1900 may be a year. */
  double readMissing(Options options) {
    JsonNode node = options.node(MISSING);
    if (node != null && node.isNumber() && field.type().isDate()) {
      for (DateFormat format : List.of(dates, field.dates())) {
        OptionalDouble millis = millisIfDate(format, node.asText());
        if (millis.isPresent()) {
          scope.shared().dates.add(millis.getAsDouble());
          return millis.getAsDouble();
        }
      }
    }
    return read(options, MISSING);
  }

  /** The same as the key of its own bucket. */
  Value readMissingKey(Options options) {
    if (field.type().isDate()) {
      return new Value.Numeric((long) Math.floor(readMissing(options)));
    }
    Value key = readKey(options, MISSING);
    if (field.type() == Mapping.Type.LONG
        && Numbers.decimal(options.required(MISSING)).stripTrailingZeros().scale() > 0) {
      throw options.invalid(MISSING, "a whole number, as the field's values are");
    }
    return key;
  }

  /** Whether a date's text would be read as the same moment. */
  boolean readsBack(long millis) {
    return millisIfDate(dates, printDate(millis)).equals(OptionalDouble.of((double) millis));
  }

  private OptionalDouble millisIfDate(DateFormat format, String text) {
    try {
      return OptionalDouble.of(parse(format, text));
    } catch (InvalidValueException _) {
      return OptionalDouble.empty();
    }
  }

  private double parse(DateFormat format, String date) {
    var math = new DateMath(format, zone, scope.nowMillis(), false);
    return NumberSummary.realOf(field.type(), math.parse(field, date, false));
  }

  /** Reads a value of the field, as the key of its own bucket. */
  Value readKey(Options options, String key) {
    String text = options.required(key);
    try {
      return switch (field.type()) {
        case TEXT, KEYWORD -> new Value.Text(new BytesRef(text).utf8ToString());
        case DATE, DATE_NANOS ->
            new Value.Numeric(
                options.requiredNode(key).isNumber()
                    ? Numbers.whole(text)
                    : (long) Math.floor(millisOf(text)));
        case LONG -> new Value.Numeric(Numbers.whole(text));
        case DOUBLE -> new Value.Numeric(Numbers.sortable(text));
        case BOOLEAN ->
            new Value.Numeric(text.matches("[01]") ? Numbers.whole(text) : Numbers.truth(text));
      };
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(options.describe(key) + ": " + e.getMessage());
    }
  }

  /** Throws {@link InvalidValueException} for what is no date. */
  double millisOf(String date) {
    double millis = parse(dates, date);
    scope.shared().dates.add(millis);
    return millis;
  }

  String print(double number) {
    if (field.type() == Mapping.Type.BOOLEAN) {
      return Boolean.toString(number != 0);
    }
    return field.type().isDate() ? printDate((long) number) : Double.toString(number);
  }

  /** Writes a number that may have a fraction, and its text too if it stands for something else. */
  void writeReal(JsonGenerator json, String name, double number) throws IOException {
    json.writeNumberField(name, number);
    if (field.type().isDate() || field.type() == Mapping.Type.BOOLEAN) {
      json.writeStringField(name + "_as_string", print(number));
    }
  }

  /** Writes a bucket's key. */
  void writeKey(JsonGenerator json, Value key) throws IOException {
    if (!(key instanceof Value.Numeric(long number))) {
      json.writeStringField("key", ((Value.Text) key).value());
    } else if (field.type() == Mapping.Type.DOUBLE) {
      json.writeNumberField("key", NumberSummary.realOf(field.type(), number));
    } else {
      if (field.type() != Mapping.Type.LONG) {
        json.writeStringField(
            "key_as_string", field.type().isDate() ? printDate(number) : print((double) number));
      }
      json.writeNumberField("key", number);
    }
  }

  String printDate(long millis) {
    return DateMath.printed(dates, Instant.ofEpochMilli(millis), zone);
  }
}
