package quillstone.search.highlight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.search.highlight.ByteLanes.equalTo;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.search.account.SearchAccount;

/**
 * Reads some fields' texts out of one valid source after another. The usual text is one string
 * under a key of the outermost object, and one pass finds all of those. One pass of a {@link
 * SourceParser} reads any others.
 */
final class FieldReader {
  private static final int UNUSUAL = -1;
  private static final int ABSENT = -2;

  /** For each byte of a string, the parser holds a char, a builder's byte and a string's. */
  private static final int PARSER_BYTES = 4;

  private final Mapping mapping;
  private final List<Mapping.Field> fields;
  private final SearchAccount account;

  /** For each field, the place of its key among {@link #starts}, unless it is unusual. */
  private final int[] places;

  private final Map<BytesRef, Integer> keys = new HashMap<>();
  private @Nullable SourceParser parser;

  // Of the source at hand.
  private byte[] source = {};
  private final int[] starts;
  private @Nullable Map<String, List<String>> parsed;

  FieldReader(Mapping mapping, List<Mapping.Field> fields, SearchAccount account) {
    this.mapping = mapping;
    this.fields = fields;
    this.account = account;
    var copiedTo = new HashSet<String>();
    mapping.fields().forEach(field -> copiedTo.addAll(field.copyTo()));
    mapping.unindexed().forEach(field -> copiedTo.addAll(field.copyTo()));
    places = new int[fields.size()];
    for (int i = 0; i < places.length; i++) {
      Mapping.Field field = fields.get(i);
      boolean usual =
          field.type() == Mapping.Type.TEXT
              && field.path().indexOf('.') < 0
              && !copiedTo.contains(field.path());
      places[i] =
          usual
              ? keys.computeIfAbsent(new BytesRef(field.path().getBytes(UTF_8)), _ -> keys.size())
              : UNUSUAL;
    }
    starts = new int[keys.size()];
  }

  /** Turns to a source. */
  void open(byte[] next) {
    source = next;
    findKeys();
  }

  /** Gives the text that of the field at this place, and says whether it has any. */
  boolean read(int field, FieldText text) {
    text.clear();
    int start = places[field] == UNUSUAL ? UNUSUAL : starts[places[field]];
    if (start >= 0 && source[start] == '"') {
      text.addJsonValue(source, start + 1);
    } else if (start != ABSENT) {
      parsed().getOrDefault(fields.get(field).name(), List.of()).forEach(text::addValue);
    }
    return text.length() > 0;
  }

  /** Lets go of the source. */
  void close() {
    account.refund(parsed == null ? 0 : (long) PARSER_BYTES * source.length);
    parsed = null;
    source = new byte[0];
  }

  /** Notes where the values of the keys start. A key with an escape may be any of them. */
  private void findKeys() {
    Arrays.fill(starts, ABSENT);
    var key = new BytesRef(source);
    int depth = 0;
    for (int at = 0, left = starts.length; left > 0 && at < source.length; at++) {
      switch (source[at]) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        case '"' -> {
          key.offset = at + 1;
          boolean escaped = false;
          for (at = nextSign(at + 1); source[at] != '"'; at = nextSign(at + 2)) {
            escaped = true;
          }
          key.length = at - key.offset;
          int colon = afterSpace(at + 1);
          if (depth == 1 && source[colon] == ':') {
            if (escaped) {
              Arrays.setAll(starts, i -> starts[i] == ABSENT ? UNUSUAL : starts[i]);
              return;
            }
            Integer place = keys.get(key);
            if (place != null) {
              starts[place] = afterSpace(colon + 1);
              left--;
            }
          }
        }
        default -> {}
      }
    }
  }

  /** The next quote or backslash. */
  private int nextSign(int from) {
    int at = from;
    for (; at + Long.BYTES <= source.length; at += Long.BYTES) {
      long eight = ByteLanes.read(source, at);
      long signs = (equalTo(eight, '"') | equalTo(eight, '\\')) & ~eight;
      if (signs != 0) {
        return at + ByteLanes.first(signs);
      }
    }
    while (source[at] != '"' && source[at] != '\\') {
      at++;
    }
    return at;
  }

  private int afterSpace(int from) {
    int at = from;
    while (source[at] <= ' ') {
      at++;
    }
    return at;
  }

  private Map<String, List<String>> parsed() {
    if (parsed != null) {
      return parsed;
    }
    if (parser == null) {
      Set<String> names = new HashSet<>(fields.stream().map(Mapping.Field::name).toList());
      parser = new SourceParser(mapping, field -> names.contains(field.name()));
    }
    account.charge((long) PARSER_BYTES * source.length);
    var values = new HashMap<String, List<String>>();
    parsed = values;
    parser.parseStored(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field of, String value) {
            account.poll(value.length());
            values.computeIfAbsent(of.name(), _ -> new ArrayList<>(1)).add(value);
          }

          @Override
          public void keyword(Mapping.Field of, String written, String term) {
            text(of, of.analyzer() == null ? term : written);
          }

          @Override
          public void number(Mapping.Field of, long value) {}
        });
    return values;
  }
}
