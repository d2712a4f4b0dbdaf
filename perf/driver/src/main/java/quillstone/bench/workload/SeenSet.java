package quillstone.bench.workload;

/**
 * A blocked Bloom filter of 64 MB. It never calls a fingerprint new twice, and after 45 million (30
 * minutes at 25,000 a second) it mistakes about one new one in a hundred for seen.
 */
final class SeenSet {
  private static final int INDEX_BITS = 23;

  private final long[] blocks = new long[1 << INDEX_BITS];

  /** Adds the fingerprint, and returns whether it is new. */
  boolean add(long fingerprint) {
    long hash = Dice.hash(0, fingerprint);
    int block = (int) (hash >>> (Long.SIZE - INDEX_BITS));
    long mask = 0;
    for (int shift = 0; shift < 30; shift += 6) {
      mask |= 1L << (hash >>> shift);
    }
    boolean isNew = (blocks[block] & mask) != mask;
    blocks[block] |= mask;
    return isNew;
  }
}
