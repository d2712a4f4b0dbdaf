package quillstone.postings.segment;

import java.util.stream.IntStream;

/**
 * The 32 bits of a list entry: 16 for the document, 6 for the impact and 10 for the signature.
 *
 * <p>A signature is a Bloom filter of the terms that stand just before or just after any of the
 * term's occurrences. Rare neighbours are left out: their own lists are short enough to intersect,
 * and the filter would only fill up.
 */
final class Entries {
  /** Stands for any neighbour that signatures leave out. */
  static final int UNSIGNED = -1;

  static final int DOCUMENT_SHIFT = 16;
  static final int IMPACT_MASK = 0xFC00;

  private static final int SIGNING_SHARE = 256;
  private static final int SIGNATURE_BITS = 10;
  private static final int SIGNATURE_MASK = (1 << SIGNATURE_BITS) - 1;
  private static final int[] CODES =
      IntStream.rangeClosed(0, SIGNATURE_MASK)
          .filter(code -> Integer.bitCount(code) == 3)
          .toArray();

  private Entries() {}

  /** Whether a term in so many of a segment's documents goes into its neighbours' signatures. */
  static boolean signs(int count, int segmentSize) {
    return count > segmentSize / SIGNING_SHARE;
  }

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

  /** The signature of having this term just before, or 0 for {@link #UNSIGNED}. */
  static int before(int term) {
    return code(term, 0x9E3779B9);
  }

  /** The signature of having this term just after, or 0 for {@link #UNSIGNED}. */
  static int after(int term) {
    return code(term, 0x85EBCA6B);
  }

  private static int code(int term, int multiplier) {
    int hash = ((term + 1) * multiplier) >>> 16;
    return CODES[(hash * CODES.length) >>> 16] & ~(term >> 31);
  }
}
