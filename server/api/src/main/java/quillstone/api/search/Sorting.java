package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.OpenNames;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.schema.Mapping;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * A search's {@code sort} and {@code search_after}.
 *
 * @param keys as the client gave them, with any that are not indexed
 * @param shown how many of them a hit shows: a scroll adds its own
 * @param after a value for each key that is indexed, and then any id of the {@link PlaceCursor}
 * @param suffix what follows the values of {@code search_after}: {@link #PARTIAL}, a {@link
 *     PlaceCursor}, a {@link TermsCursor} and a {@link ScoreCursor}, each of which may be absent
 */
record Sorting(List<SortedField> keys, int shown, @Nullable List<Value> after, String suffix) {
  /** Marks the hits of a partial page, so that no walk goes on from it unawares. */
  static final String PARTIAL = "partial.";

  static final Sorting NONE = new Sorting(List.of(), 0, null, "");

  private static final int MAX_KEYS = 8;
  private static final SortedField BY_ID = SortedField.builtIn(SortKey.ID, false);
  private static final List<SortedField> BY_SCORE =
      List.of(SortedField.builtIn(SortKey.SCORE, true));

  /**
   * @param searched the fields of all the indices that the request names
   */
  static Sorting parse(
      Mapping mapping, Mapping searched, Parameters url, Options body, long nowMillis) {
    var keys = new ArrayList<SortedField>();
    for (JsonNode node : body.nodes("sort")) {
      if (node.isTextual()) {
        keys.add(key(mapping, searched, node.asText(), Options.empty("sort")));
      } else {
        Options fields = Options.of("sort", node);
        for (String field : fields.otherKeys()) {
          keys.add(key(mapping, searched, field, order(fields.requiredNode(field))));
        }
      }
    }
    for (String spec : url.list("sort")) {
      String[] sides = spec.split(":", 2);
      Options order = sides.length == 1 ? Options.empty("sort") : order(TextNode.valueOf(sides[1]));
      keys.add(key(mapping, searched, sides[0], order));
    }
    if (keys.size() > MAX_KEYS) {
      throw ApiException.badRequest("[sort] may have at most " + MAX_KEYS + " keys");
    }
    if (body.flag("track_scores", false)
        && !keys.isEmpty()
        && keys.stream().noneMatch(key -> key.name().equals(SortKey.SCORE))) {
      throw ApiException.badRequest("[track_scores] is not supported: add [_score] to the sort");
    }
    if (body.node("search_after") == null) {
      return keys.equals(BY_SCORE) ? NONE : new Sorting(keys, keys.size(), null, "");
    }
    return new Sorting(keys, keys.size(), null, "")
        .startingAfter(body.nodes("search_after"), nowMillis);
  }

  /** The same order with no ties, after a hit with these values unless there are none. */
  Sorting forScroll(List<JsonNode> last, long nowMillis) {
    var all = new ArrayList<>(keys.isEmpty() ? BY_SCORE : keys);
    if (!endsWithId()) {
      all.add(BY_ID);
    }
    var whole = new Sorting(all, shown, null, "");
    return last.isEmpty() ? whole : whole.startingAfter(last, nowMillis);
  }

  /** What the shards sort by. */
  List<SortKey> indexedKeys() {
    var indexed = new ArrayList<SortKey>(keys.size());
    for (SortedField key : keys) {
      if (key.indexed()) {
        indexed.add(
            new SortKey(
                key.indexedName(),
                key.descending(),
                key.byLastValue(),
                key.missingFirst(),
                key.blend()));
      }
    }
    if ((indexed.isEmpty() && !keys.isEmpty())
        || (after != null && after.size() > indexed.size())) {
      indexed.add(new SortKey(SortKey.ID, false));
    }
    return indexed;
  }

  /** Whether two hits with these values show the same ones. */
  boolean tie(List<Value> some, List<Value> others) {
    int place = 0;
    for (SortedField key : keys) {
      if (key.indexed() && !some.get(place).equals(others.get(place++))) {
        return false;
      }
    }
    return true;
  }

  /** Whether two hits of so many indices can show the same values. */
  boolean mayTie(int indices) {
    return indices > 1 || keys.stream().noneMatch(key -> key.indexedName().equals(SortKey.ID));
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

  /** That of the last hit of the page before. */
  PlaceCursor placeCursor() {
    return suffix.isEmpty() ? PlaceCursor.NONE : PlaceCursor.atStartOf(unmarked(suffix));
  }

  private String cursors() {
    return PlaceCursor.restOf(unmarked(suffix));
  }

  private static String unmarked(String suffix) {
    return suffix.startsWith(PARTIAL) ? suffix.substring(PARTIAL.length()) : suffix;
  }

  /** Ties go by id anyway, so only a client that means to page names it. */
  boolean endsWithId() {
    return !keys.isEmpty() && keys.getLast().indexedName().equals(SortKey.ID);
  }

  /** Whether it names no order that a reader would want, as only an export does. */
  boolean isAnyOrder() {
    return !keys.isEmpty() && SortedField.ANY_ORDER.contains(keys.getFirst().name());
  }

  /** Whether the first hit has the highest score. */
  boolean bestFirst() {
    return keys.isEmpty() || keys.getFirst().equals(BY_SCORE.getFirst());
  }

  /** Gives {@link PlaceCursor#exact} for a hit's values. See {@link SortedField#exactTexts}. */
  Function<List<Value>, List<String>> exactTexts(boolean throughClient) {
    List<Function<Value, String>> byKey =
        keys.stream().map(key -> key.exactTexts(throughClient)).toList();
    return values -> {
      var texts = new ArrayList<String>(keys.size());
      Iterator<Value> found = values.iterator();
      for (int i = 0; i < keys.size(); i++) {
        texts.add(keys.get(i).indexed() ? byKey.get(i).apply(found.next()) : "");
      }
      return texts.stream().allMatch(String::isEmpty) ? List.of() : texts;
    };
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
    for (SortedField key : keys.subList(0, count)) {
      key.write(json, key.indexed() ? found.next() : new Value.Missing());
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

  private static SortedField key(Mapping mapping, Mapping searched, String name, Options options) {
    if (name.equals("_script") || name.equals("_geo_distance")) {
      throw ApiException.badRequest(
          "a sort by [" + name + "] is not supported: index the value as a field");
    }
    boolean score = name.equals(SortKey.SCORE);
    boolean descending =
        options.text("order") == null
            ? score
            : options.choice("order", "asc", "desc").equals("desc");
    boolean missingFirst = options.choice("missing", "_last", "_first").equals("_first");
    String usual = descending ? "max" : "min";
    String other = descending ? "min" : "max";
    String mode = options.choice("mode", usual, other, "sum", "avg", "median");
    SortKey.Blend blend =
        mode.equals(usual) || mode.equals(other)
            ? null
            : SortKey.Blend.valueOf(mode.toUpperCase(Locale.ROOT));
    String unmappedType = options.text("unmapped_type");
    options.finish();
    Mapping.Field own = mapping.field(name);
    Mapping.Field elsewhere = own == null && mapping.ignores(name) ? searched.field(name) : null;
    // Its shards then find every value missing, so their hits compare with the other indices'.
    Mapping.Field field = elsewhere == null ? own : MappingUnions.borrowed(name, elsewhere);
    if (score || name.equals(SortKey.ID) || SortedField.ANY_ORDER.contains(name)) {
      return SortedField.builtIn(name, descending);
    }
    if (name.startsWith("_") || (field != null && field.type() == Mapping.Type.TEXT)) {
      throw ApiException.badRequest(
          "cannot sort by ["
              + name
              + "]: use a keyword, date or number field, _score, _id or _doc");
    }
    if (blend != null && field != null && field.type().isTextual()) {
      throw ApiException.badRequest(
          "the [mode] [%s] needs a date or number field, not [%s]".formatted(mode, name));
    }
    if (field == null) {
      if (unmappedType == null) {
        UnmappedFields.requireIgnored(mapping, name);
      }
      OpenNames.note(name);
    }
    Mapping.Type type =
        switch (options.text("unmapped_type", "keyword")) {
          case "keyword" -> Mapping.Type.KEYWORD;
          case "date", "date_nanos", "long", "integer", "short", "byte", "boolean" ->
              Mapping.Type.LONG;
          case "double", "float" -> Mapping.Type.DOUBLE;
          default -> {
            if (field == null) {
              throw options.invalid("unmapped_type", "keyword, date or a number's type");
            }
            yield Mapping.Type.KEYWORD;
          }
        };
    return new SortedField(
        field == null ? Mapping.Field.of(name, type) : field,
        descending,
        mode.equals(other),
        missingFirst,
        blend,
        type,
        field != null,
        elsewhere != null);
  }

  private Sorting startingAfter(List<JsonNode> nodes, long nowMillis) {
    boolean hasCursor = nodes.size() == keys.size() + 1 && !nodes.getLast().asText().isEmpty();
    if (keys.isEmpty() || (nodes.size() != keys.size() && !hasCursor)) {
      throw ApiException.badRequest("[search_after] needs a [sort], and one value for each key");
    }
    String given = hasCursor ? nodes.getLast().asText() : "";
    PlaceCursor place = PlaceCursor.atStartOf(unmarked(given));
    var values = new ArrayList<Value>();
    for (int i = 0; i < keys.size(); i++) {
      try {
        Value value = keys.get(i).read(nodes.get(i), place.exactAt(i), nowMillis);
        if (keys.get(i).indexed()) {
          values.add(value);
        } else if (!(value instanceof Value.Missing)) {
          throw new InvalidValueException("no document has a value there");
        }
      } catch (InvalidValueException e) {
        throw ApiException.badRequest(
            "[search_after] for [" + keys.get(i).name() + "]: " + e.getMessage());
      }
    }
    if (!place.id().isEmpty() && !endsWithId()) {
      values.add(new Value.Text(place.id()));
    }
    if (values.isEmpty()) {
      throw ApiException.badRequest("[search_after] needs a [sort] by something that is indexed");
    }
    return new Sorting(keys, shown, values, given);
  }
}
