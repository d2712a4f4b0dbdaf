package quillstone.search.highlight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.search.account.SearchAccount;

/**
 * Reads one field's text out of valid sources. The usual text is one string under a key of the
 * outermost object, which is found by skipping the members before it. A {@link SourceParser} reads
 * any other.
 */
final class FieldReader {
  private static final int UNUSUAL = -1;

  /** For each byte of a string, the parser holds a char, a builder's byte and a string's. */
  private static final int PARSER_BYTES = 4;

  private final Mapping mapping;
  private final Mapping.Field field;

  /** The field's key, or null if only the parser can read it. */
  private final byte @Nullable [] key;

  private @Nullable SourceParser parser;

  FieldReader(Mapping mapping, Mapping.Field field) {
    this.mapping = mapping;
    this.field = field;
    boolean usual =
        field.type() == Mapping.Type.TEXT
            && field.path().indexOf('.') < 0
            && !isCopiedTo(mapping.fields(), field)
            && !isCopiedTo(mapping.unindexed(), field);
    key = usual ? field.path().getBytes(UTF_8) : null;
  }

  private static boolean isCopiedTo(List<Mapping.Field> sources, Mapping.Field target) {
    for (Mapping.Field source : sources) {
      if (source.copyTo().contains(target.path())) {
        return true;
      }
    }
    return false;
  }

  void read(byte[] source, FieldText text, SearchAccount account) {
    text.clear();
    int start = key == null ? UNUSUAL : valueOf(key, source);
    if (start != UNUSUAL && source[start] == '"') {
      text.addJsonValue(source, start + 1);
    } else {
      account.charge((long) PARSER_BYTES * source.length);
      parse(source, text);
      account.refund((long) PARSER_BYTES * source.length);
    }
  }

  /** Where the value of an outermost key starts, if the key is there and spelled with no escape. */
  private static int valueOf(byte[] key, byte[] source) {
    int depth = 0;
    for (int at = 0; at < source.length; at++) {
      switch (source[at]) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        case '"' -> {
          int start = at + 1;
          boolean escaped = false;
          for (at = start; source[at] != '"'; at++) {
            if (source[at] == '\\') {
              escaped = true;
              at++;
            }
          }
          if (depth == 1 && !escaped && Arrays.equals(key, 0, key.length, source, start, at)) {
            int colon = afterSpace(source, at + 1);
            if (source[colon] == ':') {
              return afterSpace(source, colon + 1);
            }
          }
        }
        default -> {}
      }
    }
    return UNUSUAL;
  }

  private static int afterSpace(byte[] source, int from) {
    int at = from;
    while (source[at] <= ' ') {
      at++;
    }
    return at;
  }

  private void parse(byte[] source, FieldText text) {
    if (parser == null) {
      parser = new SourceParser(mapping, field::equals);
    }
    parser.parseStored(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field of, String value) {
            text.addValue(value);
          }

          @Override
          public void keyword(Mapping.Field of, String written, String term) {
            text.addValue(of.analyzer() == null ? term : written);
          }

          @Override
          public void number(Mapping.Field of, long value) {}
        });
  }
}
