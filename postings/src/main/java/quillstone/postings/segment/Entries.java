package quillstone.postings.segment;

import java.util.stream.IntStream;

/**
 * The 32 bits of a list entry: 16 for the document, 6 for the impact and 10 for the signature.
 *
 * <p>A signature is a Bloom filter of the dense terms that stand just before or just after any of
 * the term's occurrences. Other neighbours are left out, since their own lists are short enough to
 * intersect. Most entries are then for no more than two neighbours, which three bits each tell
 * apart well.
 */
final class Entries {
  /** Stands for any neighbour that signatures leave out. */
  static final int NOT_DENSE = -1;

  static final int DOCUMENT_SHIFT = 16;
  static final int IMPACT_MASK = 0xFC00;

  private static final int SIGNATURE_BITS = 10;
  private static final int SIGNATURE_MASK = (1 << SIGNATURE_BITS) - 1;
  private static final int[] CODES =
      IntStream.rangeClosed(0, SIGNATURE_MASK)
          .filter(code -> Integer.bitCount(code) == 3)
          .toArray();

  private Entries() {}

  static int of(int document, int impact, int signature) {
    return document << DOCUMENT_SHIFT | impactBits(impact) | signature;
  }

  static int document(int entry) {
    return entry >>> DOCUMENT_SHIFT;
  }

  /** The greatest impact that has the entry's six bits. */
  static int impact(int entry) {
    return ((entry >>> 8) & 0xFF) | 3;
  }

  static int impactBits(int impact) {
    return impact << 8 & IMPACT_MASK;
  }

  /** The signature of having this dense term just before, or 0 for {@link #NOT_DENSE}. */
  static int before(int term) {
    return code(term, 0x9E3779B9);
  }

  /** The signature of having this dense term just after, or 0 for {@link #NOT_DENSE}. */
  static int after(int term) {
    return code(term, 0x85EBCA6B);
  }

  private static int code(int term, int multiplier) {
    int hash = ((term + 1) * multiplier) >>> 16;
    return CODES[(hash * CODES.length) >>> 16] & ~(term >> 31);
  }
}
