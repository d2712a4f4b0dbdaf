package quillstone.postings.segment;

/**
 * Hashes two dense terms in a row to one of a segment's buckets, each of which has a list. Pairs
 * that share a bucket only nominate a few more documents. Each field has its own buckets, so that a
 * list has at most one entry for a document.
 */
final class Pairs {
  /** About a quarter of tokens start a pair, so a rare pair shares with some 16 entries. */
  private static final int TOKENS_PER_BUCKET = 64;

  private final int[] firstBuckets;

  Pairs(Totals totals) {
    firstBuckets = new int[totals.tokens().length + 1];
    for (int field = 0; field < totals.tokens().length; field++) {
      int buckets = (int) (totals.tokens()[field] / TOKENS_PER_BUCKET) + 1;
      firstBuckets[field + 1] = firstBuckets[field] + buckets;
    }
  }

  int buckets() {
    return firstBuckets[firstBuckets.length - 1];
  }

  int bucket(int field, int firstTerm, int secondTerm) {
    long mixed = ((long) firstTerm << 32 | secondTerm) * 0x9E3779B97F4A7C15L;
    long hash = ((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32;
    long buckets = (long) firstBuckets[field + 1] - firstBuckets[field];
    return firstBuckets[field] + (int) ((hash * buckets) >>> 32);
  }
}
