package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.schema.Dates;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Numbers;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * A search's {@code sort} and {@code search_after}, and the form that sort values take in JSON. As
 * in OpenSearch, a missing number is shown as the one that would sort last. A long that really is
 * that one is shown as a string with a fraction, so that a later page can tell the two apart.
 *
 * @param keys as the client gave them, with any that are not indexed
 * @param shown how many of them a hit shows: a scroll adds its own
 * @param after a value for each key that is indexed
 * @param suffix what follows the values of {@code search_after}: {@link #PARTIAL}, a {@link
 *     TermsCursor} and a {@link ScoreCursor}, each of which may be absent
 */
record Sorting(List<Key> keys, int shown, @Nullable List<Value> after, String suffix) {
  /** Marks the hits of a partial page, so that no walk goes on from it unawares. */
  static final String PARTIAL = "partial.";

  static final Sorting NONE = new Sorting(List.of(), 0, null, "");

  private static final int MAX_KEYS = 8;
  private static final Key BY_ID = new Key(SortKey.ID, false, Mapping.Type.KEYWORD, true);

  /** OpenSearch's names for its cheapest order. Here that is by id, which no edit changes. */
  private static final List<String> ANY_ORDER = List.of("_doc", "_shard_doc");

  private static final List<Key> BY_SCORE =
      List.of(new Key(SortKey.SCORE, true, Mapping.Type.DOUBLE, true));

  /** One key. If it is not indexed, every document lacks it, and the shards are not told of it. */
  record Key(String field, boolean descending, Mapping.Type type, boolean indexed) {
    /** What the shards call it. */
    String indexedField() {
      return ANY_ORDER.contains(field) ? SortKey.ID : field;
    }
  }

  static Sorting parse(Mapping mapping, Parameters url, Options body) {
    var keys = new ArrayList<Key>();
    for (JsonNode node : body.nodes("sort")) {
      if (node.isTextual()) {
        keys.add(key(mapping, node.asText(), Options.empty("sort")));
      } else {
        Options fields = Options.of("sort", node);
        for (String field : fields.otherKeys()) {
          keys.add(key(mapping, field, order(fields.requiredNode(field))));
        }
      }
    }
    for (String spec : url.list("sort")) {
      String[] sides = spec.split(":", 2);
      Options order = sides.length == 1 ? Options.empty("sort") : order(TextNode.valueOf(sides[1]));
      keys.add(key(mapping, sides[0], order));
    }
    if (keys.size() > MAX_KEYS) {
      throw ApiException.badRequest("[sort] may have at most " + MAX_KEYS + " keys");
    }
    if (body.flag("track_scores", false)
        && !keys.isEmpty()
        && keys.stream().noneMatch(key -> key.field().equals(SortKey.SCORE))) {
      throw ApiException.badRequest("[track_scores] is not supported: add [_score] to the sort");
    }
    if (body.node("search_after") == null) {
      return keys.equals(BY_SCORE) ? NONE : new Sorting(keys, keys.size(), null, "");
    }
    return new Sorting(keys, keys.size(), null, "").startingAfter(body.nodes("search_after"));
  }

  /** The same order with no ties, after a hit with these values unless there are none. */
  Sorting forScroll(List<JsonNode> last) {
    var all = new ArrayList<>(keys.isEmpty() ? BY_SCORE : keys);
    if (!endsWithId()) {
      all.add(BY_ID);
    }
    var whole = new Sorting(all, shown, null, "");
    return last.isEmpty() ? whole : whole.startingAfter(last);
  }

  /** What the shards sort by. */
  List<SortKey> indexedKeys() {
    var indexed = new ArrayList<SortKey>(keys.size());
    for (Key key : keys) {
      if (key.indexed) {
        indexed.add(new SortKey(key.indexedField(), key.descending));
      }
    }
    return indexed.isEmpty() && !keys.isEmpty() ? List.of(new SortKey(SortKey.ID, false)) : indexed;
  }

  boolean followsPartial() {
    return suffix.startsWith(PARTIAL);
  }

  /** The {@link ScoreCursor} of the page before, which is empty if it had none. */
  String scoreCursor() {
    return cursors().substring(termsCursor().length());
  }

  /** The {@link TermsCursor} of the page before, which is empty if it had none. */
  String termsCursor() {
    return TermsCursor.atStartOf(cursors());
  }

  private String cursors() {
    return followsPartial() ? suffix.substring(PARTIAL.length()) : suffix;
  }

  /** Ties go by id anyway, so only a client that means to page names it. */
  boolean endsWithId() {
    return !keys.isEmpty() && keys.getLast().indexedField().equals(SortKey.ID);
  }

  /** Whether it names no order that a reader would want, as only an export does. */
  boolean isAnyOrder() {
    return !keys.isEmpty() && ANY_ORDER.contains(keys.getFirst().field());
  }

  /** Whether the first hit has the highest score. */
  boolean bestFirst() {
    return keys.isEmpty() || keys.getFirst().equals(BY_SCORE.getFirst());
  }

  /** Writes a hit's {@code sort} field, if it has one. */
  void writeShown(JsonGenerator json, List<Value> values, String nextSuffix) throws IOException {
    if (shown > 0) {
      json.writeFieldName("sort");
      writeValues(json, values, shown, shown == keys.size() ? nextSuffix : "");
    }
  }

  /** Writes the values of the first so many keys, as {@code search_after} takes them. */
  void writeValues(JsonGenerator json, List<Value> values, int count, String nextSuffix)
      throws IOException {
    json.writeStartArray();
    Iterator<Value> found = values.iterator();
    for (Key key : keys.subList(0, count)) {
      Mapping.Type type = key.type();
      switch (key.indexed ? found.next() : new Value.Missing()) {
        case Value.Score(float score) -> json.writeNumber(score);
        case Value.Text(String text) -> json.writeString(text);
        case Value.Numeric(long number) when number == lastNumber(key) ->
            json.writeString(spelledLast(key));
        case Value.Numeric(long number) -> writeNumber(json, type, number);
        case Value.Missing _ when type == Mapping.Type.KEYWORD -> json.writeNull();
        case Value.Missing _ -> writeNumber(json, type, lastNumber(key));
      }
    }
    if (!nextSuffix.isEmpty()) {
      json.writeString(nextSuffix);
    }
    json.writeEndArray();
  }

  /** Writes a date or number that is in the form that the mapping indexes. */
  static void writeNumber(JsonGenerator json, Mapping.Type type, long number) throws IOException {
    if (type == Mapping.Type.DOUBLE) {
      json.writeNumber(NumericUtils.sortableLongToDouble(number));
    } else {
      json.writeNumber(number);
    }
  }

  private static Options order(JsonNode node) {
    return Options.ofShorthand("sort", node, "order");
  }

  private static Key key(Mapping mapping, String name, Options options) {
    boolean score = name.equals(SortKey.SCORE);
    boolean descending =
        options.text("order") == null
            ? score
            : options.choice("order", "asc", "desc").equals("desc");
    var _ = options.choice("missing", "_last");
    var _ = options.choice("mode", descending ? "max" : "min");
    String unmappedType = options.text("unmapped_type");
    options.finish();
    Mapping.Field field = mapping.field(name);
    if (score || name.equals(SortKey.ID) || ANY_ORDER.contains(name)) {
      return new Key(name, descending, score ? Mapping.Type.DOUBLE : Mapping.Type.KEYWORD, true);
    }
    if (name.startsWith("_") || (field != null && field.type() == Mapping.Type.TEXT)) {
      throw ApiException.badRequest(
          "cannot sort by ["
              + name
              + "]: use a keyword, date or number field, _score, _id or _doc");
    }
    if (field != null) {
      return new Key(name, descending, field.type(), true);
    }
    if (unmappedType == null) {
      UnmappedFields.requireIgnored(mapping, name);
    }
    Mapping.Type type =
        switch (options.text("unmapped_type", "keyword")) {
          case "keyword" -> Mapping.Type.KEYWORD;
          case "date", "date_nanos", "long", "integer", "short", "byte", "boolean" ->
              Mapping.Type.LONG;
          case "double", "float" -> Mapping.Type.DOUBLE;
          default -> throw options.invalid("unmapped_type", "keyword, date or a number's type");
        };
    return new Key(name, descending, type, false);
  }

  private Sorting startingAfter(List<JsonNode> nodes) {
    boolean hasCursor = nodes.size() == keys.size() + 1 && !nodes.getLast().asText().isEmpty();
    if (keys.isEmpty() || (nodes.size() != keys.size() && !hasCursor)) {
      throw ApiException.badRequest("[search_after] needs a [sort], and one value for each key");
    }
    if (keys.stream().noneMatch(Key::indexed)) {
      throw ApiException.badRequest("[search_after] needs a [sort] by something that is indexed");
    }
    var values = new ArrayList<Value>();
    for (int i = 0; i < keys.size(); i++) {
      try {
        Value value = valueOf(keys.get(i), nodes.get(i));
        if (keys.get(i).indexed) {
          values.add(value);
        } else if (!(value instanceof Value.Missing)) {
          throw new InvalidValueException("no document has a value there");
        }
      } catch (InvalidValueException e) {
        throw ApiException.badRequest(
            "[search_after] for [" + keys.get(i).field() + "]: " + e.getMessage());
      }
    }
    return new Sorting(keys, shown, values, hasCursor ? nodes.getLast().asText() : "");
  }

  private static Value valueOf(Key key, JsonNode node) {
    if (node.isContainerNode()) {
      throw new InvalidValueException("a value cannot be an object or an array");
    }
    String text = node.asText();
    if (key.field().equals(SortKey.SCORE)) {
      return new Value.Score(Numbers.decimal(text).floatValue());
    }
    if (node.isNull()) {
      return new Value.Missing();
    }
    Mapping.Type type = key.type();
    if (type == Mapping.Type.KEYWORD) {
      return new Value.Text(text);
    }
    long number;
    if (type == Mapping.Type.DOUBLE) {
      number =
          text.matches("-?Infinity")
              ? NumericUtils.doubleToSortableLong(Double.parseDouble(text))
              : Numbers.sortable(text);
    } else if (type.isDate() && !node.isNumber() && !text.matches("-?\\d{5,}")) {
      Instant moment = Dates.parse(text, ZoneOffset.UTC, false);
      number = type == Mapping.Type.DATE ? moment.toEpochMilli() : Dates.nanosOf(moment);
    } else if (type == Mapping.Type.BOOLEAN && text.matches("true|false")) {
      number = Numbers.truth(text);
    } else {
      number = saturated(text);
    }
    return number == lastNumber(key) && !text.equals(spelledLast(key))
        ? new Value.Missing()
        : new Value.Numeric(number);
  }

  /** JavaScript rounds the long that stands for a missing value to one just out of range. */
  private static long saturated(String text) {
    BigInteger whole = Numbers.decimal(text).toBigInteger();
    return whole.bitLength() < Long.SIZE ? whole.longValue() : (long) whole.doubleValue();
  }

  private static String spelledLast(Key key) {
    return lastNumber(key) + ".0";
  }

  private static long lastNumber(Key key) {
    if (key.type() == Mapping.Type.DOUBLE) {
      return NumericUtils.doubleToSortableLong(
          key.descending() ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
    }
    return key.descending() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
