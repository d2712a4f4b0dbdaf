package quillstone.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;

/**
 * The buckets of one facet that have a match, in the order of their keys. The keys stay bytes, so
 * that sending and merging thousands of buckets makes no object for any. Nobody changes the arrays.
 *
 * @param numeric whether the keys are dates or numbers, rather than text
 * @param keys all of them, one after another, in bytes that sort as their values do
 * @param keyEnds where each bucket's key ends
 */
public record FacetCounts(boolean numeric, byte[] keys, int[] keyEnds, long[] counts) {
  public static final FacetCounts EMPTY = new Builder(false, 0).build();

  /** The heap that a bucket takes beside its key. */
  public static final int BUCKET_BYTES = Integer.BYTES + Long.BYTES;

  /** Takes buckets in the order of their keys. */
  public static final class Builder {
    private final boolean numeric;
    private final int[] keyEnds;
    private final long[] counts;
    private byte[] keys;
    private int keyBytes;
    private int size;

    public Builder(boolean numeric, int maxBuckets) {
      this.numeric = numeric;
      keyEnds = new int[maxBuckets];
      counts = new long[maxBuckets];
      keys = new byte[maxBuckets * Long.BYTES];
    }

    /** The key is one from {@link FacetCounts#keyOf}. */
    public void add(byte[] key, long count) {
      add(key, 0, key.length, count);
    }

    public FacetCounts build() {
      return new FacetCounts(
          numeric,
          Arrays.copyOf(keys, keyBytes),
          size == keyEnds.length ? keyEnds : Arrays.copyOf(keyEnds, size),
          size == counts.length ? counts : Arrays.copyOf(counts, size));
    }

    private void add(byte[] bytes, int from, int to, long count) {
      keys = ArrayUtil.grow(keys, keyBytes + to - from);
      System.arraycopy(bytes, from, keys, keyBytes, to - from);
      keyBytes += to - from;
      keyEnds[size] = keyBytes;
      counts[size++] = count;
    }
  }

  /** The keys must be all text, or all numeric. */
  public static FacetCounts of(Map<Value, Long> buckets) {
    boolean numeric = buckets.keySet().stream().anyMatch(key -> key instanceof Value.Numeric);
    var builder = new Builder(numeric, buckets.size());
    buckets.entrySet().stream()
        .sorted(Map.Entry.comparingByKey((a, b) -> HitOrder.compareValue(a, b, false)))
        .forEachOrdered(bucket -> builder.add(keyOf(bucket.getKey()), bucket.getValue()));
    return builder.build();
  }

  /** The bytes that stand for a text or a number. */
  public static byte[] keyOf(Value value) {
    return value instanceof Value.Numeric(long number)
        ? ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array()
        : ((Value.Text) value).value().getBytes(UTF_8);
  }

  public int size() {
    return counts.length;
  }

  public Value key(int bucket) {
    int start = keyStart(bucket);
    return numeric
        ? new Value.Numeric(ByteBuffer.wrap(keys).getLong(start) ^ Long.MIN_VALUE)
        : new Value.Text(new String(keys, start, keyEnds[bucket] - start, UTF_8));
  }

  public long count(int bucket) {
    return counts[bucket];
  }

  public long heapBytes() {
    return keys.length + (long) size() * BUCKET_BYTES;
  }

  /** The counts of two disjoint sets of documents together. */
  public FacetCounts plus(FacetCounts other) {
    if (size() == 0 || other.size() == 0) {
      return size() == 0 ? other : this;
    }
    var sum = new Builder(numeric, size() + other.size());
    for (int i = 0, j = 0; i < size() || j < other.size(); ) {
      int order = i == size() ? 1 : j == other.size() ? -1 : compareKey(i, other, j);
      if (order > 0) {
        sum.add(other.keys, other.keyStart(j), other.keyEnds[j], other.counts[j]);
      } else {
        sum.add(keys, keyStart(i), keyEnds[i], counts[i] + (order == 0 ? other.counts[j] : 0));
      }
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return sum.build();
  }

  public Map<Value, Long> toMap() {
    var buckets = new LinkedHashMap<Value, Long>();
    for (int i = 0; i < size(); i++) {
      buckets.put(key(i), counts[i]);
    }
    return buckets;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FacetCounts those && toMap().equals(those.toMap());
  }

  @Override
  public int hashCode() {
    return toMap().hashCode();
  }

  @Override
  public String toString() {
    return toMap().toString();
  }

  private int keyStart(int bucket) {
    return bucket == 0 ? 0 : keyEnds[bucket - 1];
  }

  private int compareKey(int mine, FacetCounts other, int theirs) {
    return Arrays.compareUnsigned(
        keys,
        keyStart(mine),
        keyEnds[mine],
        other.keys,
        other.keyStart(theirs),
        other.keyEnds[theirs]);
  }
}
