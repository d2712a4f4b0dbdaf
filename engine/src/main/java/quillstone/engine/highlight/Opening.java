package quillstone.engine.highlight;

import static quillstone.engine.highlight.FieldText.isPlain;
import static quillstone.engine.segment.Vectors.BYTES;

import jdk.incubator.vector.ByteVector;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * How a match of a clause begins, as far as that shows in a text without analyzing it. It may fit
 * where there is no match, and never fails to where there is one.
 */
final class Opening {
  /** The bits that a byte shares with its other case, and with a narrowed char such as "İ". */
  private static final byte COMPARED = 0x5F;

  final int clause;
  private final int length;

  // The compared bits of the first eight characters.
  private final long head;
  private final long headMask;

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
      bytes |= (long) (FieldText.narrowed(text.charAt(i)) & COMPARED) << (Byte.SIZE * i);
      mask |= (long) COMPARED << (Byte.SIZE * i);
    }
    head = bytes;
    headMask = mask;
    endsRun = whole && isPlain(text.charAt(length - 1));
    this.next = endsRun ? next : null;
  }

  /** The first place where it fits, or else {@code to}. Vectors compare two of its characters. */
  int find(FieldText text, int from, int to) {
    byte[] bytes = text.bytes();
    int last = Math.min(length, Long.BYTES) - 1;
    byte firstByte = (byte) head;
    byte lastByte = (byte) (head >>> (Byte.SIZE * last));
    for (int chunk = from; chunk < to; chunk += BYTES.length()) {
      long likely =
          ByteVector.fromArray(BYTES, bytes, chunk)
              .and(COMPARED)
              .eq(firstByte)
              .and(ByteVector.fromArray(BYTES, bytes, chunk + last).and(COMPARED).eq(lastByte))
              .toLong();
      for (; likely != 0; likely &= likely - 1) {
        int at = chunk + Long.numberOfTrailingZeros(likely);
        // No term starts within a run of letters and digits.
        boolean mayStart = at == 0 || !isPlain(bytes[at - 1]) || !isPlain(bytes[at]);
        if (mayStart && fits(bytes, at, text.length())) {
          return Math.min(at, to);
        }
      }
    }
    return to;
  }

  private boolean fits(byte[] text, int at, int textEnd) {
    int end = at + length;
    if (end > textEnd
        || ((long) BitUtil.VH_LE_LONG.get(text, at) & headMask) != head
        || (endsRun && isPlain(text[end]))) {
      return false;
    }
    if (next == null) {
      return true;
    }
    while (text[end] == ' ') {
      end++;
    }
    // Only the analyzer knows what else may stand between two terms.
    return !isPlain(text[end]) || next.fits(text, end, textEnd);
  }
}
