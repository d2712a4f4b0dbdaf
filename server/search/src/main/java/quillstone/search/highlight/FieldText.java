package quillstone.search.highlight;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quillstone.search.highlight.ByteLanes.beyondAscii;
import static quillstone.search.highlight.ByteLanes.equalTo;
import static quillstone.search.highlight.ByteLanes.first;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BitUtil;
import quillstone.analysis.FoldingAnalyzer;
import quillstone.analysis.WordAnalyzer;

/**
 * The values of one field of a source, with {@link #BETWEEN_VALUES} between them. It has a byte for
 * each char, so that eight can be tested at once: ASCII as it is, and otherwise the char's {@link
 * #narrowed} form, with the char itself in a second array. So is a NUL of the text's own. Owned by
 * one thread, and reused.
 */
final class FieldText {
  /** As a byte. As a char, it may be the text's own. */
  static final char BETWEEN_VALUES = '\0';

  /** Two longs may be read from any place in the text. */
  private static final int PADDING = 2 * Long.BYTES;

  private static final int CASE_BIT = 0x20;

  /**
   * A char that folding drops, expands or joins to another, so that the bytes around it do not show
   * the term. No other negative byte has the bit of case.
   */
  private static final byte IRREGULAR = (byte) (0x80 | CASE_BIT);

  /** Filled as chars are met, by threads that all write the same. */
  private static final byte[] NARROWED = new byte[Character.MAX_VALUE + 1];

  private final LongConsumer charge;
  private byte[] bytes = new byte[PADDING];

  /** Defined only where the byte is negative. */
  private char[] wide = new char[0];

  private int length;
  private boolean hasValue;
  private boolean isAscii = true;
  private boolean isLatin = true;
  private boolean hasIrregular;

  /** A text for short sources, which belongs to its thread and to no search. */
  FieldText() {
    this(_ -> {});
  }

  /** A text that tells {@code charge} of the heap that it is about to take. */
  FieldText(LongConsumer charge) {
    this.charge = charge;
  }

  /**
   * The byte of a char. Beyond ASCII it is negative, and has the low bits of the char that it is
   * folded to, or else is {@link #IRREGULAR}.
   */
  static byte narrowed(char each) {
    if (isNarrow(each)) {
      return (byte) each;
    }
    byte known = NARROWED[each];
    if (known == 0) {
      int folded = FoldingAnalyzer.foldAlone(each);
      known =
          folded == FoldingAnalyzer.IRREGULAR ? IRREGULAR : (byte) ((folded & ~CASE_BIT) | 0x80);
      NARROWED[each] = known;
    }
    return known;
  }

  private static boolean isNarrow(char each) {
    return each != BETWEEN_VALUES && each < 0x80;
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
    isLatin = true;
    hasIrregular = false;
  }

  int length() {
    return length;
  }

  /** All that it has charged. */
  long grownBytes() {
    return bytes.length - PADDING + (long) Character.BYTES * wide.length;
  }

  /** What each char takes in a string of some of the text, at most. */
  int bytesPerChar() {
    return isAscii ? 1 : Character.BYTES;
  }

  boolean isBetweenValues(int index) {
    return bytes[index] == BETWEEN_VALUES;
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

  /** The last place that may end a sentence, from the earliest up to another, or else -1. */
  int previousStop(int earliest, int before) {
    for (int end = before; end > earliest; end -= Long.BYTES) {
      int start = Math.max(earliest, end - Long.BYTES);
      long stops =
          stopsIn(ByteLanes.read(bytes, start)) << (Byte.SIZE * (start + Long.BYTES - end));
      if (stops != 0) {
        return end - 1 - Long.numberOfLeadingZeros(stops) / Byte.SIZE;
      }
    }
    return -1;
  }

  /** The first such place before the limit, or else the limit. */
  int nextStop(int from, int limit) {
    for (int at = from; at < limit; at += Long.BYTES) {
      long stops = stopsIn(ByteLanes.read(bytes, at));
      if (stops != 0) {
        return Math.min(at + first(stops), limit);
      }
    }
    return limit;
  }

  boolean isLatin() {
    return isLatin;
  }

  boolean hasIrregular() {
    return hasIrregular;
  }

  /** The first {@link #IRREGULAR} char before the limit, or else the limit. */
  int nextIrregular(int from, int limit) {
    for (int at = from; hasIrregular && at < limit; at += Long.BYTES) {
      long eight = ByteLanes.read(bytes, at);
      long irregular = beyondAscii(eight & (eight << 2));
      if (irregular != 0) {
        return Math.min(at + first(irregular), limit);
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
      at = json[at] == '\\' ? addEscape(json, at + 1) : addUtf8(json, at);
      for (; json[at] == ' ' && isBroken(); at++) {
        add(' ');
      }
      at = copyAscii(json, at);
    }
    bytes[length] = 0;
  }

  private static long stopsIn(long eight) {
    return beyondAscii(eight)
        | equalTo(eight, BETWEEN_VALUES)
        | equalTo(eight, '.')
        | equalTo(eight, '!')
        | equalTo(eight, '?');
  }

  private void startValue(int maxChars) {
    int needed = length + 1 + maxChars + PADDING;
    if (needed > bytes.length) {
      int grown = Math.max(needed, bytes.length + bytes.length / 2);
      charge.accept(grown - bytes.length);
      bytes = Arrays.copyOf(bytes, grown);
    }
    if (hasValue) {
      bytes[length++] = BETWEEN_VALUES;
    }
    hasValue = true;
  }

  private void add(char each) {
    byte narrowed = isBroken() && FoldingAnalyzer.isBlank(each) ? IRREGULAR : narrowed(each);
    if (narrowed < 0) {
      if (length >= wide.length) {
        charge.accept((long) Character.BYTES * (bytes.length - wide.length));
        wide = Arrays.copyOf(wide, bytes.length);
      }
      wide[length] = each;
      isAscii = false;
      isLatin &= WordAnalyzer.isLatin(each);
      hasIrregular |= narrowed == IRREGULAR;
    }
    bytes[length++] = narrowed;
  }

  /** Whether only blanks follow a soft hyphen. A folded word may span those. */
  private boolean isBroken() {
    return length > 0
        && bytes[length - 1] == IRREGULAR
        && (wide[length - 1] == FoldingAnalyzer.SOFT_HYPHEN
            || FoldingAnalyzer.isBlank(wide[length - 1]));
  }

  /** Copies up to the next quote, escape or byte beyond ASCII, and returns its place. */
  private int copyAscii(byte[] json, int from) {
    if (json[from] < 0) {
      return from;
    }
    int at = from;
    int shift = length - from;
    for (byte[] copy = bytes; at + Long.BYTES <= json.length; at += Long.BYTES) {
      long eight = ByteLanes.read(json, at);
      BitUtil.VH_LE_LONG.set(copy, at + shift, eight);
      long ends = beyondAscii(eight) | equalTo(eight, '"') | equalTo(eight, '\\');
      if (ends != 0) {
        at += first(ends);
        break;
      }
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
