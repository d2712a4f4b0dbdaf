package quillstone.model.search;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;

/**
 * Which words a census counts, and how it divides them. A word's first two bytes decide its
 * <i>slice</i>, so that a sorted dictionary gives one slice's words without reading the others.
 */
public final class WordSlices {
  public static final int COUNT = 64;

  /** A longer word is never counted. */
  public static final int MAX_WORD_BYTES = 64;

  /** Each field makes counting dearer, and the table larger. */
  private static final int MAX_FIELDS = 4;

  private static final int PREFIXES = 1 << Short.SIZE;

  private WordSlices() {}

  /** The fields whose words are counted. */
  public static List<String> fieldsOf(Mapping mapping) {
    return mapping.fields().stream()
        .filter(field -> field.type() == Mapping.Type.TEXT)
        .limit(MAX_FIELDS)
        .map(Mapping.Field::name)
        .toList();
  }

  public static int of(BytesRef word) {
    return sliceOf(prefixOf(word));
  }

  /** Where the slice goes on after a word of another, or null if it does not. */
  public static @Nullable BytesRef resume(int slice, BytesRef word) {
    for (int prefix = prefixOf(word) + 1; prefix < PREFIXES; prefix++) {
      if (sliceOf(prefix) == slice) {
        byte[] bytes = {(byte) (prefix >> Byte.SIZE), (byte) prefix};
        return new BytesRef(bytes, 0, bytes[1] == 0 ? 1 : 2);
      }
    }
    return null;
  }

  /** A word's first two bytes, as a number. A word of one byte has 0 for a second. */
  private static int prefixOf(BytesRef word) {
    int first = word.length > 0 ? Byte.toUnsignedInt(word.bytes[word.offset]) : 0;
    int second = word.length > 1 ? Byte.toUnsignedInt(word.bytes[word.offset + 1]) : 0;
    return first << Byte.SIZE | second;
  }

  /** Any two letters of one alphabet are about equally likely to fall into each slice. */
  private static int sliceOf(int prefix) {
    return (27 * (prefix >> Byte.SIZE) + (prefix & 0xFF)) % COUNT;
  }
}
