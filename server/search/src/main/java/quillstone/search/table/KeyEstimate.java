package quillstone.search.table;

import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;

/**
 * About how many different keys there will be, since slots cannot move later. It counts those whose
 * hash falls in a small share.
 */
final class KeyEstimate {
  private static final int MIN_SLOTS = 1 << 12;
  private static final double LOAD_AT_CAPACITY = 0.78;
  private static final int SAMPLED = 1 << 16;

  private final LongHashSet sampled = new LongHashSet();
  private final int oneIn;

  /** For the keys of about so many words. */
  KeyEstimate(long words) {
    oneIn = Integer.highestOneBit((int) (1 + words / SAMPLED));
  }

  /** Enough for so many times the keys. */
  int slots(double growth) {
    return (int) (MIN_SLOTS + growth * sampled.size() * oneIn / LOAD_AT_CAPACITY);
  }

  void addPair(int first, int second) {
    add(TextKeys.hash(first, second));
  }

  /** Counts its pieces too. */
  void addWord(int field, BytesRef text, boolean withPrefixes) {
    long hash = field;
    for (int length = 1; length <= text.length; length++) {
      hash = TextKeys.hash(hash, text.bytes[text.offset + length - 1]);
      if (withPrefixes && length >= TextKeys.MIN_PREFIX && length <= TextKeys.MAX_PREFIX) {
        add(hash);
      }
      if (length % TextKeys.PIECE_BYTES == 0 && length < text.length) {
        add(~hash);
      }
    }
    add(TextKeys.hash(hash, Integer.MAX_VALUE));
  }

  private void add(long hash) {
    if (((hash >>> Integer.SIZE) & (oneIn - 1)) == 0) {
      sampled.add(hash);
    }
  }
}
