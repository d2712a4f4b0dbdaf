package quillstone.postings.segment;

import java.util.stream.IntStream;

/**
 * The 32 bits of a list entry: 16 for the document, 10 for the signature and 6 for the impact. In a
 * segment whose documents need more bits, they take them from the signature.
 *
 * <p>A signature is a Bloom filter of the terms that stand just before or just after any of the
 * term's occurrences. Rare neighbours are left out: their own lists are short enough to intersect,
 * and the filter would only fill up.
 */
final class Entries {
  /** Stands for any neighbour that signatures leave out. */
  static final int UNSIGNED = -1;

  static final int IMPACT_MASK = 0x3F;

  private static final int MAX_DOCUMENT_SHIFT = 16;
  private static final int SIGNING_SHARE = 256;
  private static final int[] CODES =
      IntStream.range(0, 1 << MAX_DOCUMENT_SHIFT)
          .filter(code -> Integer.bitCount(code) == 3 && (code & IMPACT_MASK) == 0)
          .toArray();

  private Entries() {}

  /** Whether a term in so many of a segment's documents goes into its neighbours' signatures. */
  static boolean signs(int count, int segmentSize) {
    return count > segmentSize / SIGNING_SHARE;
  }

  /** How many bits lie below the document in a segment of this size. */
  static int documentShift(int segmentSize) {
    return Math.min(MAX_DOCUMENT_SHIFT, Integer.numberOfLeadingZeros(Math.max(1, segmentSize - 1)));
  }

  static int of(int document, int shift, int impact, int signature) {
    return document << shift | fitted(signature, shift) | impactBits(impact);
  }

  /** The bits of a signature that there is room for. */
  static int fitted(int signature, int shift) {
    return signature & ((1 << shift) - 1);
  }

  /** The greatest impact that has the entry's six bits. */
  static int impact(int entry) {
    return (entry & IMPACT_MASK) << 2 | 3;
  }

  static int impactBits(int impact) {
    return impact >>> 2;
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
