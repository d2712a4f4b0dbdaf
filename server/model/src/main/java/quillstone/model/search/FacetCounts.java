package quillstone.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import quillstone.model.wire.Added;

/**
 * The buckets of one facet that have a match, in the order of their keys. The keys stay bytes, so
 * that sending and merging thousands of buckets makes no object for any. Nobody changes the arrays.
 *
 * @param numeric whether the keys are dates or numbers, rather than text
 * @param keys all of them, one after another, in bytes that sort as their values do
 * @param keyEnds where each bucket's key ends
 * @param details one for each bucket, or else none
 */
public record FacetCounts(
    boolean numeric,
    byte[] keys,
    int[] keyEnds,
    long[] counts,
    @Added(1) List<BucketDetail> details) {
  public static final FacetCounts EMPTY = new Builder(false, 0).build();

  /** The heap that a bucket takes beside its key. */
  public static final int BUCKET_BYTES = Integer.BYTES + Long.BYTES;

  private static final VarHandle HEAD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Buckets with no details. */
  public FacetCounts(boolean numeric, byte[] keys, int[] keyEnds, long[] counts) {
    this(numeric, keys, keyEnds, counts, List.of());
  }

  /** The counts of a facet that has only one bucket, whose key is empty. */
  public static FacetCounts whole(long count, BucketDetail... detail) {
    return count == 0
        ? EMPTY
        : new FacetCounts(false, EMPTY.keys, new int[1], new long[] {count}, List.of(detail));
  }

  public FacetCounts withDetails(List<BucketDetail> each) {
    return new FacetCounts(numeric, keys, keyEnds, counts, each);
  }

  /** The inner counts of a {@link Facet.Nested} for the bucket with this key. */
  public FacetCounts within(byte[] key) {
    int found = search(0, new FacetCounts(numeric, key, new int[] {key.length}, new long[1]), 0);
    if (found < 0) {
      return EMPTY;
    }
    return details.get(found) instanceof NumberSummary summary
        ? summary.asCounts()
        : ((BucketDetail.Inner) details.get(found)).counts();
  }

  /** Takes buckets in the order of their keys. */
  public static final class Builder {
    private final boolean numeric;
    private final int[] keyEnds;
    private final long[] counts;
    private byte[] keys;
    private int keyBytes;
    private int size;

    public Builder(boolean numeric, int maxBuckets) {
      this(numeric, maxBuckets, maxBuckets * Long.BYTES);
    }

    private Builder(boolean numeric, int maxBuckets, int expectedKeyBytes) {
      this.numeric = numeric;
      keyEnds = new int[maxBuckets];
      counts = new long[maxBuckets];
      keys = new byte[expectedKeyBytes];
    }

    /** The key is one from {@link FacetCounts#keyOf}. */
    public void add(byte[] key, long count) {
      add(key, 0, key.length, count);
    }

    /** The same with a key that is part of an array. */
    public void add(byte[] bytes, int from, int to, long count) {
      if (keyBytes + to - from > keys.length) {
        // The keys to come are probably like those so far.
        long expected = Math.ceilDiv(keyBytes + to - from, size + 1L) * keyEnds.length;
        keys = ArrayUtil.grow(keys, (int) Math.min(expected, 2L * (keyBytes + to - from)));
      }
      if (to - from <= Long.BYTES
          && from + Long.BYTES <= bytes.length
          && keyBytes + Long.BYTES <= keys.length) {
        // One move, whose excess the next key covers, is far quicker than a copy of any length.
        HEAD.set(keys, keyBytes, (long) HEAD.get(bytes, from));
      } else {
        System.arraycopy(bytes, from, keys, keyBytes, to - from);
      }
      keyBytes += to - from;
      keyEnds[size] = keyBytes;
      counts[size++] = count;
    }

    public FacetCounts build() {
      return new FacetCounts(
          numeric,
          keyBytes == keys.length ? keys : Arrays.copyOf(keys, keyBytes),
          size == keyEnds.length ? keyEnds : Arrays.copyOf(keyEnds, size),
          size == counts.length ? counts : Arrays.copyOf(counts, size));
    }

    /** Copies a run of buckets, for whose keys there must be room. */
    private void addAll(FacetCounts source, int from, int to) {
      int start = source.keyStart(from);
      int length = source.keyStart(to) - start;
      System.arraycopy(source.keys, start, keys, keyBytes, length);
      for (int i = from; i < to; i++) {
        keyEnds[size] = source.keyEnds[i] - start + keyBytes;
        counts[size++] = source.counts[i];
      }
      keyBytes += length;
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

  public BytesRef keyBytes(int bucket) {
    return new BytesRef(keys, keyStart(bucket), keyEnds[bucket] - keyStart(bucket));
  }

  public long count(int bucket) {
    return counts[bucket];
  }

  public long heapBytes() {
    long bytes = keys.length + (long) size() * BUCKET_BYTES;
    for (int i = 0; i < details.size(); i++) {
      bytes += details.get(i).heapBytes();
    }
    return bytes;
  }

  /** The counts of two disjoint sets of documents together. */
  public FacetCounts plus(FacetCounts other) {
    if (size() == 0 || other.size() == 0) {
      return size() == 0 ? other : this;
    }
    if (size() < other.size()) {
      return other.plus(this);
    }
    int[] places = new int[other.size()];
    int newBuckets = 0;
    int newKeyBytes = 0;
    for (int mine = 0, theirs = 0; theirs < places.length; theirs++) {
      int found = search(mine, other, theirs);
      places[theirs] = found;
      mine = found < 0 ? ~found : found + 1;
      if (found < 0) {
        newBuckets++;
        newKeyBytes += other.keyEnds[theirs] - other.keyStart(theirs);
      }
    }
    long[] sums = counts.clone();
    for (int theirs = 0; theirs < places.length; theirs++) {
      if (places[theirs] >= 0) {
        sums[places[theirs]] += other.counts[theirs];
      }
    }
    var shared = new FacetCounts(numeric, keys, keyEnds, sums);
    FacetCounts sum =
        newBuckets == 0 ? shared : shared.withNew(other, places, newBuckets, newKeyBytes);
    return details.isEmpty() ? sum : sum.withDetails(detailsWith(other, places));
  }

  private List<BucketDetail> detailsWith(FacetCounts other, int[] places) {
    var all = new ArrayList<BucketDetail>(size());
    int mine = 0;
    for (int theirs = 0; theirs < places.length; theirs++) {
      int place = places[theirs];
      while (mine < (place < 0 ? ~place : place)) {
        all.add(details.get(mine++));
      }
      BucketDetail detail = other.details.get(theirs);
      all.add(place < 0 ? detail : details.get(mine++).plus(detail));
    }
    all.addAll(details.subList(mine, size()));
    return all;
  }

  /** Inserts those of the other's buckets whose places are the complement of where they belong. */
  private FacetCounts withNew(FacetCounts other, int[] places, int buckets, int keyBytes) {
    var sum = new Builder(numeric, size() + buckets, keys.length + keyBytes);
    int mine = 0;
    for (int theirs = 0; theirs < places.length; theirs++) {
      if (places[theirs] < 0) {
        sum.addAll(this, mine, ~places[theirs]);
        mine = ~places[theirs];
        sum.addAll(other, theirs, theirs + 1);
      }
    }
    sum.addAll(this, mine, size());
    return sum.build();
  }

  /** The buckets whose index passes a test, without their details. */
  public FacetCounts filter(IntPredicate keep) {
    var indexes = new BitSet(size());
    for (int i = 0; i < size(); i++) {
      if (keep.test(i)) {
        indexes.set(i);
      }
    }
    return select(indexes);
  }

  /** The buckets with these indexes, without their details. */
  public FacetCounts select(BitSet indexes) {
    int size = indexes.cardinality();
    if (size == size()) {
      return this;
    }
    int[] chosen = new int[size];
    int keyBytes = 0;
    for (int i = 0, bucket = -1; i < size; i++) {
      bucket = indexes.nextSetBit(bucket + 1);
      chosen[i] = bucket;
      keyBytes += keyEnds[bucket] - keyStart(bucket);
    }
    var kept = new Builder(numeric, size, keyBytes);
    for (int bucket : chosen) {
      kept.add(keys, keyStart(bucket), keyEnds[bucket], counts[bucket]);
    }
    return kept.build();
  }

  /** No more than so many buckets, with their details. */
  public FacetCounts first(int most) {
    return size() <= most
        ? this
        : new FacetCounts(
            numeric,
            Arrays.copyOf(keys, keyStart(most)),
            Arrays.copyOf(keyEnds, most),
            Arrays.copyOf(counts, most),
            details.isEmpty() ? details : List.copyOf(details.subList(0, most)));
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
    return other instanceof FacetCounts those
        && toMap().equals(those.toMap())
        && details.equals(those.details);
  }

  @Override
  public int hashCode() {
    return toMap().hashCode();
  }

  @Override
  public String toString() {
    return details.isEmpty() ? toMap().toString() : toMap() + " " + details;
  }

  private int keyStart(int bucket) {
    return bucket == 0 ? 0 : keyEnds[bucket - 1];
  }

  /**
   * The bucket, from this one on, with the key of the other's, or else the complement of where it
   * would stand. It gallops, so a few buckets are merged into many without comparing them all.
   */
  private int search(int from, FacetCounts other, int theirs) {
    int low = from;
    int high = size();
    for (int step = 1; low < high; step = Math.min(2 * step, size())) {
      int probe = Math.min(low + step - 1, (low + high) >>> 1);
      int order = compareKey(probe, other, theirs);
      if (order == 0) {
        return probe;
      } else if (order < 0) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return ~low;
  }

  /** Most keys are short, or differ within their first eight bytes. */
  private int compareKey(int mine, FacetCounts other, int theirs) {
    int start = keyStart(mine);
    int otherStart = other.keyStart(theirs);
    int length = keyEnds[mine] - start;
    int otherLength = other.keyEnds[theirs] - otherStart;
    int common = Math.min(length, otherLength);
    if (common > 0
        && start + Long.BYTES <= keys.length
        && otherStart + Long.BYTES <= other.keys.length) {
      int unused = Byte.SIZE * Math.max(0, Long.BYTES - common);
      long head = (long) HEAD.get(keys, start) >>> unused;
      long otherHead = (long) HEAD.get(other.keys, otherStart) >>> unused;
      if (head != otherHead) {
        return Long.compareUnsigned(head, otherHead);
      } else if (common <= Long.BYTES) {
        return length - otherLength;
      }
    }
    return Arrays.compareUnsigned(
        keys, start, start + length, other.keys, otherStart, otherStart + otherLength);
  }
}
