package quillstone.search.facet;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import quillstone.model.search.DistinctValues;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/**
 * Numbers the buckets of one facet across a node's segments, so that a search counts them all in
 * one array and merges nothing. A bucket keeps its <em>code</em> for good. Thread-safe.
 */
final class BucketCodes {
  /** The codes below this stand for no bucket. */
  static final int FIRST = 2;

  static final int MAX_BUCKETS = Character.MAX_VALUE - FIRST;
  static final int FULL = -1;

  private static final int[] ZEROS = new int[32];
  private static final int MAX_KEY_BYTES = 2 << 20;

  /** The heap that a bucket takes beside two copies of its key. */
  private static final int BUCKET_BYTES = 108;

  /**
   * The buckets that count.
   *
   * @param sorted each one's count is its code
   * @param places where the bucket of each code is among them
   * @param hashes of the key of each code
   */
  private record Published(FacetCounts sorted, int[] places, long[] hashes) {}

  private final boolean numeric;
  private final Map<BytesRef, Integer> codes = new ConcurrentHashMap<>();
  private volatile Published published = new Published(FacetCounts.EMPTY, new int[0], new long[0]);
  private int keyBytes;

  BucketCodes(boolean numeric) {
    this.numeric = numeric;
  }

  static BytesRef keyOf(long number) {
    return new BytesRef(FacetCounts.keyOf(new Value.Numeric(number)));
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

  /** The code of a bucket, or else a number above all codes. */
  int find(BytesRef key) {
    return codes.getOrDefault(key, Integer.MAX_VALUE);
  }

  /** The key of a published code. */
  BytesRef keyOfCode(int code) {
    Published all = published;
    return all.sorted.keyBytes(all.places[code]);
  }

  long hashOfCode(int code) {
    return published.hashes[code];
  }

  /** For each published code, a number that sorts as its key does. */
  int[] places() {
    return published.places;
  }

  /** Returns a number above every code so far. */
  synchronized int publish() {
    int known = published.sorted.size();
    if (known < codes.size()) {
      var added = new FacetCounts.Builder(numeric, codes.size() - known);
      codes.entrySet().stream()
          .filter(bucket -> bucket.getValue() >= FIRST + known)
          .sorted(Map.Entry.comparingByKey())
          .forEachOrdered(bucket -> added.add(bucket.getKey().bytes, bucket.getValue()));
      FacetCounts sorted = published.sorted.plus(added.build());
      int[] places = new int[FIRST + sorted.size()];
      long[] hashes = Arrays.copyOf(published.hashes, places.length);
      for (int place = 0; place < sorted.size(); place++) {
        int code = (int) sorted.count(place);
        places[code] = place;
        if (code >= FIRST + known) {
          hashes[code] = DistinctValues.numberOf(sorted.keyBytes(place));
        }
      }
      published = new Published(sorted, places, hashes);
    }
    return FIRST + codes.size();
  }

  synchronized int heapBytes() {
    return 2 * keyBytes + codes.size() * BUCKET_BYTES;
  }

  /** The buckets that have a count. */
  FacetCounts withCounts(int[] byCode) {
    Published all = published;
    long[] filled = new long[Math.ceilDiv(all.sorted.size(), Long.SIZE)];
    for (int from = FIRST; from < byCode.length; ) {
      int to = Math.min(byCode.length, from + ZEROS.length);
      if (!Arrays.equals(byCode, from, to, ZEROS, 0, to - from)) {
        for (int code = from; code < to; code++) {
          int place = all.places[code];
          filled[place >> 6] |= (long) Integer.signum(byCode[code]) << place;
        }
      }
      from = to;
    }
    FacetCounts kept = all.sorted.select(BitSet.valueOf(filled));
    long[] counts = new long[kept.size()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = byCode[(int) kept.count(i)];
    }
    return new FacetCounts(numeric, kept.keys(), kept.keyEnds(), counts);
  }
}
