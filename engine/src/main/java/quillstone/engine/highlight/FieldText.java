package quillstone.engine.highlight;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quillstone.engine.segment.Vectors.BYTES;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The values of one field of a source, with {@link #BETWEEN_VALUES} between them. It has a byte for
 * each char, so that vectors can search it: ASCII as it is, and otherwise the char's {@link
 * #narrowed} form, with the char itself in a second array. Owned by one thread, and reused.
 */
final class FieldText {
  static final char BETWEEN_VALUES = '\0';

  /** A vector or a long may be read from any place in the text. */
  private static final int PADDING = 2 * Long.SIZE;

  private static final boolean[] STOPS = new boolean[1 << Byte.SIZE];

  static {
    for (int each = 0; each < STOPS.length; each++) {
      STOPS[each] = (byte) each <= 0 || ".!?".indexOf(each) >= 0;
    }
  }

  private byte[] bytes = new byte[PADDING];

  /** Defined only where the byte is negative. */
  private char[] wide = new char[0];

  private int length;
  private boolean hasValue;
  private boolean isAscii = true;

  /** The byte of a char. Beyond ASCII it is negative, and has the low bits of the lower case. */
  static byte narrowed(char each) {
    if (each < 0x80) {
      return (byte) each;
    }
    return (byte) (Character.isSurrogate(each) ? 0x80 : Character.toLowerCase(each) | 0x80);
  }

  /** Whether it is a letter or digit of ASCII. */
  static boolean isPlain(int each) {
    return (char) ((each | 0x20) - 'a') < 26 || (char) (each - '0') < 10;
  }

  void clear() {
    length = 0;
    bytes[0] = 0;
    hasValue = false;
    isAscii = true;
  }

  int length() {
    return length;
  }

  /** A zero follows the text, and then padding of any content. */
  byte[] bytes() {
    return bytes;
  }

  char charAt(int index) {
    return bytes[index] >= 0 ? (char) bytes[index] : wide[index];
  }

  String substring(int from, int to) {
    if (isAscii) {
      return new String(bytes, from, to - from, ISO_8859_1);
    }
    char[] chars = new char[to - from];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = charAt(from + i);
    }
    return new String(chars);
  }

  /** The start of the value that holds this place. */
  int valueStart(int index) {
    int start = index;
    while (start > 0 && bytes[start - 1] != BETWEEN_VALUES) {
      start--;
    }
    return start;
  }

  int valueEnd(int index) {
    int end = index;
    while (bytes[end] != BETWEEN_VALUES) {
      end++;
    }
    return end;
  }

  /** Whether the char here may end a sentence. */
  boolean isStop(int index) {
    return STOPS[bytes[index] & 0xFF];
  }

  /** The first such place before the limit, or else the limit. */
  int nextStop(int from, int limit) {
    for (int at = from; at < limit; at += BYTES.length()) {
      var some = ByteVector.fromArray(BYTES, bytes, at);
      int first =
          some.compare(VectorOperators.LE, (byte) 0)
              .or(some.eq((byte) '.'))
              .or(some.eq((byte) '!'))
              .or(some.eq((byte) '?'))
              .firstTrue();
      if (first < BYTES.length()) {
        return Math.min(at + first, limit);
      }
    }
    return limit;
  }

  void addValue(String value) {
    startValue(value.length());
    for (int i = 0; i < value.length(); i++) {
      add(value.charAt(i));
    }
    bytes[length] = 0;
  }

  /** Adds the valid JSON string whose content starts here. */
  void addJsonValue(byte[] json, int from) {
    startValue(json.length - from);
    int at = copyAscii(json, from);
    while (json[at] != '"') {
      at = copyAscii(json, json[at] == '\\' ? addEscape(json, at + 1) : addUtf8(json, at));
    }
    bytes[length] = 0;
  }

  private void startValue(int maxChars) {
    int needed = length + 1 + maxChars + PADDING;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, bytes.length + bytes.length / 2));
    }
    if (hasValue) {
      add(BETWEEN_VALUES);
    }
    hasValue = true;
  }

  private void add(char each) {
    if (each >= 0x80) {
      wide = length < wide.length ? wide : Arrays.copyOf(wide, bytes.length);
      wide[length] = each;
      isAscii = false;
    }
    bytes[length++] = narrowed(each);
  }

  /** Copies up to the next quote, escape or byte beyond ASCII, and returns its place. */
  private int copyAscii(byte[] json, int from) {
    if (json[from] < 0) {
      return from;
    }
    int at = from;
    int shift = length - from;
    for (int run = BYTES.length(); run == BYTES.length() && at + run <= json.length; at += run) {
      var some = ByteVector.fromArray(BYTES, json, at);
      some.intoArray(bytes, at + shift);
      run = some.lt((byte) 0).or(some.eq((byte) '"')).or(some.eq((byte) '\\')).firstTrue();
    }
    for (; json[at] >= 0 && json[at] != '"' && json[at] != '\\'; at++) {
      bytes[at + shift] = json[at];
    }
    length = at + shift;
    return at;
  }

  private int addEscape(byte[] json, int at) {
    if (json[at] == 'u') {
      int unit = 0;
      for (int i = 1; i <= 4; i++) {
        unit = unit << 4 | Character.digit(json[at + i], 16);
      }
      add((char) unit);
      return at + 5;
    }
    add(
        switch (json[at]) {
          case 'n' -> '\n';
          case 't' -> '\t';
          case 'r' -> '\r';
          case 'b' -> '\b';
          case 'f' -> '\f';
          default -> (char) json[at];
        });
    return at + 1;
  }

  private int addUtf8(byte[] json, int at) {
    int count = Integer.numberOfLeadingZeros(~json[at] << 24);
    int point = json[at] & (0x7F >> count);
    for (int i = 1; i < count; i++) {
      point = point << 6 | (json[at + i] & 0x3F);
    }
    if (Character.isBmpCodePoint(point)) {
      add((char) point);
    } else {
      add(Character.highSurrogate(point));
      add(Character.lowSurrogate(point));
    }
    return at + count;
  }
}
