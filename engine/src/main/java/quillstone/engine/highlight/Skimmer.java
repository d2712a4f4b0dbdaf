package quillstone.engine.highlight;

import static quillstone.engine.highlight.FieldText.isPlain;
import static quillstone.engine.segment.Vectors.BYTES;

import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the places in a text at which a match may begin, in one pass however many words are sought.
 * Vectors find where words start, and a table of their first two characters rules out most. It may
 * name a place that has no match, and never misses one.
 */
final class Skimmer {
  /**
   * How a match of a clause begins.
   *
   * @param whole whether the text is all of a term
   * @param next the term that stands directly after this one, in a phrase
   */
  record Opening(String text, boolean whole, @Nullable Opening next, int clause) {}

  /** The bits that a byte shares with its other case, and with a narrowed char such as "İ". */
  private static final long COMPARED = 0x5F5F5F5F5F5F5F5FL;

  private static final int SLOT_BITS = 5;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** An opening, of which the first eight characters are compared. */
  private record Pattern(
      long bytes, long mask, int length, boolean endsRun, @Nullable Pattern next) {
    static Pattern of(Opening opening) {
      String text = opening.text;
      long bytes = 0;
      int compared = Math.min(text.length(), Long.BYTES);
      for (int i = 0; i < compared; i++) {
        bytes |= (FieldText.narrowed(text.charAt(i)) & 0xFFL) << (Byte.SIZE * i);
      }
      long mask = COMPARED >>> (Long.SIZE - Byte.SIZE * compared);
      boolean endsRun = opening.whole && isPlain(text.charAt(text.length() - 1));
      Opening next = opening.next;
      Pattern follower = endsRun && next != null && canStartWord(next.text) ? of(next) : null;
      return new Pattern(bytes & mask, mask, text.length(), endsRun, follower);
    }

    boolean fits(byte[] text, int at, int textEnd) {
      int end = at + length;
      if (((long) BitUtil.VH_LE_LONG.get(text, at) & mask) != bytes
          || end > textEnd
          || (endsRun && isPlain(text[end]))) {
        return false;
      }
      if (next == null) {
        return true;
      }
      while (end < textEnd && text[end] == ' ') {
        end++;
      }
      // Only the analyzer knows what else may stand between two terms.
      return !isPlain(text[end]) || next.fits(text, end, textEnd);
    }
  }

  private record Entry(Pattern pattern, int clause, @Nullable Entry others) {}

  private final @Nullable Entry[] slots = new Entry[1 << (2 * SLOT_BITS)];

  private Skimmer(List<Opening> openings) {
    for (Opening opening : openings) {
      var pattern = Pattern.of(opening);
      int first = slotOf(pattern.bytes);
      for (int second = 0; second < (pattern.length == 1 ? 1 << SLOT_BITS : 1); second++) {
        slots[first + second] = new Entry(pattern, opening.clause, slots[first + second]);
      }
    }
  }

  /** Null if a match could begin anywhere. */
  static @Nullable Skimmer of(List<Opening> openings) {
    for (Opening opening : openings) {
      if (!canStartWord(opening.text)) {
        return null;
      }
    }
    return new Skimmer(openings);
  }

  /** The first place at which a clause that lacks matches may have one, or else {@code to}. */
  int next(FieldText text, int from, int to, Matches matches) {
    byte[] bytes = text.bytes();
    for (int chunk = from; chunk < to; chunk += BYTES.length()) {
      for (long starts = text.wordStarts(chunk); starts != 0; starts &= starts - 1) {
        int at = chunk + Long.numberOfTrailingZeros(starts);
        Entry entry = slots[slotOf((short) BitUtil.VH_LE_SHORT.get(bytes, at))];
        for (; entry != null; entry = entry.others) {
          if (entry.pattern.fits(bytes, at, text.length()) && !matches.hasEnough(entry.clause)) {
            return Math.min(at, to);
          }
        }
      }
    }
    return to;
  }

  private static boolean canStartWord(String text) {
    return !text.isEmpty()
        && (text.charAt(0) >= 0x80 || text.charAt(0) == '_' || isPlain(text.charAt(0)));
  }

  private static int slotOf(long bytes) {
    return ((int) bytes & SLOT_MASK) << SLOT_BITS | ((int) bytes >> Byte.SIZE & SLOT_MASK);
  }
}
