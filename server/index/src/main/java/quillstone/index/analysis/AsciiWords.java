package quillstone.index.analysis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quillstone.analysis.FoldingAnalyzer.GRAVE;

import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import quillstone.analysis.FoldingAnalyzer;

/**
 * Cuts plain ASCII into the terms of the standard or the folded analyzer, many times as fast. No
 * term spans a space, so any stretch between spaces that is not plain can be left to Lucene itself.
 *
 * <p>A processor cannot predict where a word ends. So this looks at eight characters in one long,
 * gathers a bit for each of 64, and finds the words' edges in those bits.
 */
final class AsciiWords {
  private static final long ONES = 0x0101010101010101L;
  private static final long TOPS = ONES << 7;

  /** Multiplied by this, the top bits of a long's bytes meet in its top byte. */
  private static final long TOPS_TO_BYTE = 0x0002040810204081L;

  /** Lucene cuts a term of about this length in pieces. */
  private static final int LONG_TERM = 250;

  /** A long term sends its whole piece to Lucene. */
  private static final int PIECE_CHARS = 4096;

  private AsciiWords() {}

  /** Adds a text's terms in order, and gives {@code rest} each stretch for Lucene to add. */
  static void cut(String text, boolean folded, TokenList tokens, Consumer<String> rest) {
    if (!text.isEmpty() && Character.isHighSurrogate(text.charAt(text.length() - 1))) {
      // Lucene then drops whatever its last buffer holds, and only it knows how much that is.
      rest.accept(text);
      return;
    }
    int start = tokens.appendText(narrowed(text), 0, text.length());
    int end = start + text.length();
    for (int at = folded ? text.indexOf(GRAVE) : -1; at >= 0; at = text.indexOf(GRAVE, at + 1)) {
      tokens.bytes[start + at] = '\'';
    }
    for (int from = start, to; from < end; from = to) {
      to = endOfPlain(tokens.bytes, from, end);
      if (to == from || !cutPlain(tokens, from, to)) {
        to = to == from ? endOfRest(tokens.bytes, from, end) : to;
        rest.accept(text.substring(from - start, to - start));
      }
    }
  }

  /** A byte for each character, which is negative if that is not ASCII. */
  private static byte[] narrowed(String text) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    if (!text.equals(new String(bytes, ISO_8859_1))) {
      bytes = new byte[text.length()];
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) Math.min(text.charAt(i), 0xFF);
      }
    }
    return bytes;
  }

  /** Where a piece of plain words ends: after a space, at the text's end, or at once. */
  private static int endOfPlain(byte[] text, int from, int textEnd) {
    int limit = Math.min(textEnd, from + PIECE_CHARS);
    int end = from;
    while (end + Long.BYTES <= limit && arePlain((long) BitUtil.VH_LE_LONG.get(text, end))) {
      end += Long.BYTES;
    }
    while (end < limit && isPlain(text[end])) {
      end++;
    }
    while (end > from && end < textEnd && !isSpace(text[end - 1])) {
      end--;
    }
    return end;
  }

  /** Where the next plain word begins, after the word that begins here. */
  private static int endOfRest(byte[] text, int from, int textEnd) {
    int wordStart = from;
    boolean plain = false;
    for (int at = from; at < textEnd; at++) {
      if (!isSpace(text[at])) {
        plain &= isPlain(text[at]);
        // A folded word may span the blanks after a soft hyphen.
        at = text[at] == (byte) FoldingAnalyzer.SOFT_HYPHEN ? lastBlank(text, at, textEnd) : at;
      } else if (plain && at > wordStart) {
        return wordStart;
      } else {
        wordStart = at + 1;
        plain = true;
      }
    }
    return textEnd;
  }

  /** The last place before the next visible char of ASCII. Any other may be a blank. */
  private static int lastBlank(byte[] text, int from, int textEnd) {
    int at = from;
    while (at + 1 < textEnd && text[at + 1] <= ' ') {
      at++;
    }
    return at;
  }

  /** Adds nothing and returns false if a term is long. */
  private static boolean cutPlain(TokenList tokens, int from, int to) {
    int edge = 2 * tokens.size;
    long before = 0;
    for (int at = from; at <= to; at += Long.SIZE) {
      long inTerms = lowerAndFindTerms(tokens.bytes, at, from, to);
      long edges = inTerms ^ ((inTerms << 1) | before);
      int[] bounds = tokens.boundsWithRoom(edge + Long.SIZE, (to - at) / 2);
      for (; edges != 0; edges &= edges - 1) {
        bounds[edge++] = at + Long.numberOfTrailingZeros(edges);
      }
      before = inTerms >>> (Long.SIZE - 1);
    }
    return tokens.acceptUpTo(edge / 2, LONG_TERM);
  }

  /** A bit for each of the next 64 characters of a piece that is part of a term. */
  private static long lowerAndFindTerms(byte[] text, int start, int from, int to) {
    int count = Math.min(Long.SIZE, to - start);
    long inTerms = 0;
    long marks = 0;
    for (int i = 0; i < count; i += Long.BYTES) {
      // What lies past the piece may not be ASCII, but it can carry only into later bytes.
      long eight = (long) BitUtil.VH_LE_LONG.get(text, start + i);
      long letters = within((eight | (0x20 * ONES)) & ~TOPS, 'a', 'z') & ~eight;
      long digits = within(eight, '0', '9');
      BitUtil.VH_LE_LONG.set(text, start + i, eight | (letters >>> 2));
      inTerms |= gathered(letters | digits) << i;
      marks |= gathered(within(eight, '\'', ';') & ~digits) << i;
    }
    long wanted = count == Long.SIZE ? -1 : (1L << count) - 1;
    for (marks &= wanted; marks != 0; marks &= marks - 1) {
      int at = start + Long.numberOfTrailingZeros(marks);
      if (at > from && at + 1 < to && joins(text[at - 1], text[at], text[at + 1])) {
        inTerms |= Long.lowestOneBit(marks);
      }
    }
    return inTerms & wanted;
  }

  /** Unicode's word boundaries keep "u.s", "it's", "a:b", "3.14" and "1,000" whole. */
  private static boolean joins(byte before, byte mark, byte after) {
    boolean letters = isLetter(after) && isLetter(before);
    boolean digits = isDigit(after) && isDigit(before);
    return (letters && (mark == '.' || mark == '\'' || mark == ':'))
        || (digits && (mark == '.' || mark == '\'' || mark == ',' || mark == ';'));
  }

  /** The top bit of each ASCII byte that lies in the range. */
  private static long within(long eight, char least, char most) {
    return (eight + (0x80 - least) * ONES) & ~(eight + (0x7F - most) * ONES) & TOPS;
  }

  private static long gathered(long tops) {
    return (tops * TOPS_TO_BYTE) >>> (Long.SIZE - Byte.SIZE);
  }

  private static boolean arePlain(long eight) {
    return ((eight & TOPS) | within(eight, '_', '_')) == 0;
  }

  private static boolean isPlain(byte each) {
    return each >= 0 && each != '_';
  }

  private static boolean isSpace(byte each) {
    return each == ' ' || each == '\n';
  }

  private static boolean isLetter(byte each) {
    return (char) ((each | 0x20) - 'a') <= 'z' - 'a';
  }

  private static boolean isDigit(byte each) {
    return (char) (each - '0') <= 9;
  }
}
