package quillstone.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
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

  /** Each included key with its quotes, or null if the filter is more than a list of plain keys. */
  private final byte @Nullable [][] quotedKeys;

  private final byte[] scratch = new byte[MAX_BYTES + 1];

  public Summary(SourceFilter filter) {
    this.filter = filter;
    boolean keysOnly =
        filter.excludes().isEmpty() && filter.includes().stream().allMatch(Summary::isPlain);
    quotedKeys =
        keysOnly
            ? filter.includes().stream()
                .map(key -> ('"' + key + '"').getBytes(UTF_8))
                .toArray(byte[][]::new)
            : null;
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
    var in = new ByteArrayDataInput(bytes);
    boolean filtered = quotedKeys != null;
    int size = 0;
    while (!in.eof()) {
      int header = in.readVInt();
      int kind = header & ((1 << KIND_BITS) - 1);
      int length = header >>> KIND_BITS;
      int start = in.getPosition();
      in.skipBytes(length);
      if (kind == OMITTED) {
        if (mayKeep(new String(bytes, start, length, UTF_8))) {
          return null;
        }
      } else if (kind == NESTED || mayKeep(bytes, start, length)) {
        filtered &= kind == SIMPLE;
        scratch[size++] = ',';
        System.arraycopy(bytes, start, scratch, size, length);
        size += length;
      }
    }
    byte[] json = Arrays.copyOf(scratch, Math.max(size, 1) + 1);
    json[0] = '{';
    json[json.length - 1] = '}';
    return filtered ? json : filter.apply(json);
  }

  private boolean mayKeep(byte[] bytes, int start, int length) {
    if (quotedKeys == null) {
      return true;
    }
    for (byte[] key : quotedKeys) {
      if (Arrays.equals(key, 0, key.length, bytes, start, start + Math.min(length, key.length))) {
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
