package quillstone.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Json;
import quillstone.model.schema.SourceFilter;

/**
 * The short members of a source, kept uncompressed so that fetching a title never unpacks a body.
 * It is a list of pieces, one for each member: a length and a kind in one number, then the bytes.
 * An instance applies one filter to summaries, for one thread.
 */
public final class Summary {
  /** A member with a single value and a plain key, copied byte for byte. */
  private static final int SIMPLE = 0;

  /** Any other short member, copied byte for byte. */
  private static final int NESTED = 1;

  /** The key of a long member. */
  private static final int OMITTED = 2;

  static final int KIND_BITS = 2;
  private static final int MAX_HEADER_BYTES = 2;
  private static final int MAX_MEMBER_BYTES = 400;

  /** A longer member that is most of its source would have a short document stored twice. */
  private static final int MAX_MAIN_BYTES = 100;

  /** Past this, even short members are omitted. */
  private static final int FULL_BYTES = 768;

  static final int MAX_BYTES = 1024;

  private final SourceFilter filter;

  /** Each included key, or null if the filter is more than a list of plain keys. */
  private final byte @Nullable [][] plainKeys;

  public Summary(SourceFilter filter) {
    this.filter = filter;
    boolean keysOnly = filter.excludes().isEmpty();
    var keys = new byte[filter.includes().size()][];
    for (int i = 0; i < keys.length; i++) {
      keysOnly &= isPlain(filter.includes().get(i));
      keys[i] = filter.includes().get(i).getBytes(UTF_8);
    }
    plainKeys = keysOnly ? keys : null;
  }

  /** A number of a summary, packed or not: a vInt of one or two bytes. */
  static int numberAt(byte[] bytes, int at) {
    return bytes[at] >= 0 ? bytes[at] : (bytes[at] & 0x7F) | bytes[at + 1] << 7;
  }

  static int bytesOfNumber(int number) {
    return number < 0x80 ? 1 : 2;
  }

  /** Returns the place after it. */
  static int putNumber(int number, byte[] bytes, int at) {
    if (number < 0x80) {
      bytes[at] = (byte) number;
      return at + 1;
    }
    bytes[at] = (byte) (number | 0x80);
    bytes[at + 1] = (byte) (number >>> 7);
    return at + 2;
  }

  /** The summary of a valid source, or no bytes if it has too many members to have one. */
  public static byte[] of(byte[] source) throws IOException {
    byte[] pieces = new byte[MAX_BYTES];
    var out = new ByteArrayDataOutput(pieces);
    try (JsonParser json = Json.FACTORY.createParser(source)) {
      json.nextToken();
      json.nextToken();
      while (json.currentToken() == JsonToken.FIELD_NAME) {
        String key = json.currentName();
        int start = tokenStart(json);
        boolean simple = json.nextToken().isScalarValue() && isSpelledPlainly(key, source, start);
        json.skipChildren();
        json.nextToken();
        int length = endOfValueBefore(source, tokenStart(json)) - start;
        boolean mainText = length > MAX_MAIN_BYTES && length > source.length / 2;
        if (length <= MAX_MEMBER_BYTES && !mainText && out.getPosition() + length <= FULL_BYTES) {
          out.writeVInt(length << KIND_BITS | (simple ? SIMPLE : NESTED));
          out.writeBytes(source, start, length);
        } else {
          byte[] name = key.getBytes(UTF_8);
          if (out.getPosition() + MAX_HEADER_BYTES + name.length > MAX_BYTES) {
            return new byte[0];
          }
          out.writeVInt(name.length << KIND_BITS | OMITTED);
          out.writeBytes(name, name.length);
        }
      }
    }
    return Arrays.copyOf(pieces, out.getPosition());
  }

  /**
   * What the filter keeps of the source that has this summary, or null if the summary may not hold
   * all of that.
   */
  public byte @Nullable [] filter(byte[] bytes) {
    // With no filter the source comes back byte for byte, white space and all.
    if (bytes.length == 0 || (filter.includes().isEmpty() && filter.excludes().isEmpty())) {
      return null;
    }
    boolean filtered = plainKeys != null;
    byte[] kept = new byte[bytes.length];
    int size = 0;
    for (int at = 0, length; at < bytes.length; at += length) {
      int header = numberAt(bytes, at);
      at += bytesOfNumber(header);
      int kind = header & ((1 << KIND_BITS) - 1);
      length = header >>> KIND_BITS;
      if (kind == OMITTED) {
        if (plainKeys == null
            ? mayKeep(new String(bytes, at, length, UTF_8))
            : hasKey(plainKeys, bytes, at, at + length, '.')) {
          return null;
        }
      } else if (kind == NESTED
          || plainKeys == null
          || hasKey(plainKeys, bytes, at + 1, at + length, '"')) {
        filtered &= kind == SIMPLE;
        kept[size++] = ',';
        System.arraycopy(bytes, at, kept, size, length);
        size += length;
      }
    }
    byte[] json = Arrays.copyOf(kept, Math.max(size, 1) + 1);
    json[0] = '{';
    json[json.length - 1] = '}';
    return filtered ? json : filter.apply(json);
  }

  /** Whether the bytes are one of the keys, or start with one and then the closing character. */
  private static boolean hasKey(byte[][] keys, byte[] bytes, int from, int to, char closing) {
    for (byte[] key : keys) {
      int end = from + key.length;
      if ((end == to || (end < to && bytes[end] == closing))
          && Arrays.equals(key, 0, key.length, bytes, from, end)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayKeep(String key) {
    if (filter.excludes().contains(key)) {
      return false;
    }
    for (String pattern : filter.includes()) {
      int star = pattern.indexOf('*');
      String start = star < 0 ? pattern : pattern.substring(0, star);
      if (start.startsWith(key) || key.startsWith(start)) {
        return true;
      }
    }
    return filter.includes().isEmpty();
  }

  private static boolean isPlain(String key) {
    for (int i = 0; i < key.length(); i++) {
      char each = key.charAt(i);
      if (each < ' ' || each > '~' || "\"\\.*".indexOf(each) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** An escape is longer than the character that it stands for. */
  private static boolean isSpelledPlainly(String key, byte[] source, int start) {
    return isPlain(key) && source[start + 1 + key.length()] == '"';
  }

  private static int tokenStart(JsonParser json) {
    return (int) json.currentTokenLocation().getByteOffset();
  }

  /** Steps back over the comma and white space, which spares decoding a long string. */
  private static int endOfValueBefore(byte[] source, int nextToken) {
    int end = nextToken;
    while (source[end - 1] == ',' || Character.isWhitespace(source[end - 1] & 0xFF)) {
      end--;
    }
    return end;
  }
}
