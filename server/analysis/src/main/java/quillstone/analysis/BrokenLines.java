package quillstone.analysis;

import static quillstone.analysis.FoldingAnalyzer.SOFT_HYPHEN;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;

/**
 * A word that a soft hyphen breaks goes on at the next line, whatever margins stand between. This
 * puts soft hyphens in place of that <em>gap</em>, which keeps every offset.
 */
final class BrokenLines {
  /** The gap counts towards the 255 chars of a word. */
  private static final int MAX_GAP_CHARS = 200;

  private static final String LINE_ENDS = "\n\r\u000B\u0085\u2028";

  /** What was read past the caller's buffer to see the end of a gap. */
  private final StringBuilder ahead = new StringBuilder(0);

  private final Reader input;

  BrokenLines(Reader input) {
    this.input = input;
  }

  static boolean isBlank(char each) {
    return Character.isWhitespace(each) || Character.isSpaceChar(each) || each == '\u0085';
  }

  /** As {@link Reader#read}. The caller must then {@link #closeGap} after each soft hyphen. */
  int read(char[] chars, int from, int length) throws IOException {
    int count = Math.min(length, ahead.length());
    if (count > 0) {
      ahead.getChars(0, count, chars, from);
      ahead.delete(0, count);
    }
    if (count < length) {
      int more = input.read(chars, from + count, length - count);
      if (more < 0 && count == 0) {
        return more;
      }
      count += Math.max(0, more);
    }
    return count;
  }

  void closeGap(char[] chars, int from, int end) throws IOException {
    var gap = new StringBuilder();
    while (gap.length() <= MAX_GAP_CHARS) {
      int at = from + gap.length();
      int each = at < end ? chars[at] : peek(at - end);
      if (each < 0 || !isBlank((char) each)) {
        break;
      }
      gap.append((char) each);
    }
    if (gap.length() <= MAX_GAP_CHARS && endsOneLine(gap.toString())) {
      int to = from + gap.length();
      Arrays.fill(chars, from, Math.min(to, end), SOFT_HYPHEN);
      for (int at = end; at < to; at++) {
        ahead.setCharAt(at - end, SOFT_HYPHEN);
      }
    }
  }

  private int peek(int index) throws IOException {
    if (index == ahead.length()) {
      int each = input.read();
      if (each < 0) {
        return each;
      }
      ahead.append((char) each);
    }
    return ahead.charAt(index);
  }

  /** After an empty line comes a footnote or a heading more often than the rest of the word. */
  private static boolean endsOneLine(String gap) {
    long ends = gap.replace("\r\n", "\n").chars().filter(it -> LINE_ENDS.indexOf(it) >= 0).count();
    return ends == 1 || (ends == 0 && gap.contains("\f"));
  }
}
