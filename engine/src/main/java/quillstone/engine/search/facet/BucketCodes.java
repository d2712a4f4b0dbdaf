package quillstone.engine.search.facet;

import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import quillstone.model.search.FacetCounts;

/**
 * Numbers the buckets of one facet across a node's segments, so that a search counts them all in
 * one array and merges nothing. A bucket keeps its <em>code</em> for good. Thread-safe.
 */
final class BucketCodes {
  /** The codes below this stand for no bucket. */
  static final int FIRST = 2;

  static final int MAX_BUCKETS = Character.MAX_VALUE - FIRST;
  static final int FULL = -1;

  private static final int MAX_KEY_BYTES = 2 << 20;

  /** The heap that a bucket takes beside two copies of its key. */
  private static final int BUCKET_BYTES = 100;

  /** The buckets in the order of their keys. Each one's count is its code. */
  private volatile FacetCounts sorted = FacetCounts.EMPTY;

  private final boolean numeric;
  private final Map<BytesRef, Integer> codes = new HashMap<>();
  private int keyBytes;

  BucketCodes(boolean numeric) {
    this.numeric = numeric;
  }

  boolean isNumeric() {
    return numeric;
  }

  /** The code of a bucket, which counts only after {@link #publish}, or else {@link #FULL}. */
  synchronized int codeOf(BytesRef key) {
    Integer code = codes.get(key);
    if (code != null) {
      return code;
    }
    if (codes.size() == MAX_BUCKETS || keyBytes + key.length > MAX_KEY_BYTES) {
      return FULL;
    }
    keyBytes += key.length;
    codes.put(BytesRef.deepCopyOf(key), FIRST + codes.size());
    return FIRST + codes.size() - 1;
  }

  /** Returns a number above every code so far. */
  synchronized int publish() {
    if (sorted.size() < codes.size()) {
      var added = new FacetCounts.Builder(numeric, codes.size() - sorted.size());
      codes.entrySet().stream()
          .filter(bucket -> bucket.getValue() >= FIRST + sorted.size())
          .sorted(Map.Entry.comparingByKey())
          .forEachOrdered(bucket -> added.add(bucket.getKey().bytes, bucket.getValue()));
      sorted = sorted.plus(added.build());
    }
    return FIRST + codes.size();
  }

  synchronized int heapBytes() {
    return 2 * keyBytes + codes.size() * BUCKET_BYTES;
  }

  /** The buckets that have a count. Those with later codes than the array has have none. */
  FacetCounts withCounts(int[] byCode) {
    FacetCounts all = sorted;
    long[] counts = new long[all.size()];
    for (int i = 0; i < counts.length; i++) {
      int code = (int) all.count(i);
      counts[i] = code < byCode.length ? byCode[code] : 0;
    }
    return new FacetCounts(numeric, all.keys(), all.keyEnds(), counts).filter(i -> counts[i] > 0);
  }
}
