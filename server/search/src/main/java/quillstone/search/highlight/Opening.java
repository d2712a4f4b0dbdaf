package quillstone.search.highlight;

import static quillstone.search.highlight.ByteLanes.ONES;
import static quillstone.search.highlight.ByteLanes.read;
import static quillstone.search.highlight.FieldText.isPlain;

import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.jspecify.annotations.Nullable;

/**
 * How a match of a clause begins, as far as that shows in a text without analyzing it. It may fit
 * where there is no match, and never fails to where there is one.
 */
final class Opening {
  /** The bits that a byte shares with its other case, and with a narrowed char such as "İ". */
  private static final byte COMPARED = 0x5F;

  /** The analyzer may cut a term after so many chars: one early, to keep a surrogate pair whole. */
  static final int CUT_CHARS = StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH - 1;

  final int clause;
  private final int length;

  // The compared bits of the first eight characters.
  private final long head;
  private final long headMask;

  /** The last of those that is compared. */
  private final int last;

  /** Whether no letter or digit can follow it. */
  private final boolean endsRun;

  private final @Nullable Opening next;

  /**
   * An opening of some text, which is not empty.
   *
   * @param whole whether the text is all of a term
   * @param next the term that stands directly after this one, in a phrase
   */
  Opening(String text, boolean whole, @Nullable Opening next, int clause) {
    this.clause = clause;
    length = text.length();
    long bytes = 0;
    long mask = 0;
    for (int i = 0; i < Math.min(length, Long.BYTES); i++) {
      // A folded apostrophe may be a grave accent in the text.
      if (i > 0 && text.charAt(i) == '\'') {
        continue;
      }
      bytes |= (long) (FieldText.narrowed(text.charAt(i)) & COMPARED) << (Byte.SIZE * i);
      mask |= (long) COMPARED << (Byte.SIZE * i);
    }
    head = bytes;
    headMask = mask;
    last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(mask)) / Byte.SIZE;
    endsRun = whole && isPlain(text.charAt(length - 1));
    this.next = endsRun ? next : null;
  }

  /**
   * The first place where it fits, or else {@code to}. It looks first for two of its characters.
   */
  int find(FieldText text, int from, int to) {
    byte[] bytes = text.bytes();
    long firsts = (head & COMPARED) * ONES;
    long lasts = (head >>> (Byte.SIZE * last)) * ONES;
    for (int chunk = from; chunk < to; chunk += Long.BYTES) {
      long differences = (read(bytes, chunk) ^ firsts) | (read(bytes, chunk + last) ^ lasts);
      long likely = ByteLanes.equalTo(differences & (COMPARED * ONES), '\0');
      for (; likely != 0; likely &= likely - 1) {
        int at = chunk + ByteLanes.first(likely);
        if (fits(text, at) && mayStartTerm(bytes, at)) {
          return Math.min(at, to);
        }
      }
    }
    return to;
  }

  /** Within a run of letters and digits, a term starts only where the analyzer cuts a long one. */
  private static boolean mayStartTerm(byte[] text, int at) {
    if (at == 0 || !isPlain(text[at - 1]) || !isPlain(text[at])) {
      return true;
    }
    int start = at;
    while (start > 0 && at - start < CUT_CHARS && !MatchFinder.endsStretch(text[start - 1])) {
      start--;
    }
    return at - start == CUT_CHARS;
  }

  private boolean fits(FieldText text, int at) {
    byte[] bytes = text.bytes();
    int end = at + length;
    if (end > text.length() || (read(bytes, at) & headMask) != head) {
      return false;
    }
    if (endsRun && isPlain(bytes[end])) {
      // An ideograph may be folded to a digit, and is still a term by itself.
      return bytes[end - 1] < 0;
    }
    if (next == null) {
      return true;
    }
    while (bytes[end] == ' ') {
      end++;
    }
    // Only the analyzer knows what else may stand between two terms.
    return !isPlain(bytes[end]) || next.fits(text, end) || isIrregularStretch(text, end);
  }

  /** Whether the term that starts here may be another than its bytes show. */
  private static boolean isIrregularStretch(FieldText text, int start) {
    int end = start;
    while (text.hasIrregular() && !MatchFinder.endsStretch(text.bytes()[end])) {
      if (++end - start > CUT_CHARS) {
        return true;
      }
    }
    return text.nextIrregular(start, end) < end;
  }
}
