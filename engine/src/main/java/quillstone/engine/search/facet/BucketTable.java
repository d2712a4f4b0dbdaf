package quillstone.engine.search.facet;

import static quillstone.engine.search.facet.SegmentCounter.BLOCK_DOCS;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Column;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/**
 * Each document's bucket for one facet of a written segment, so that counting a match is one read
 * and one addition. Searches fill it in as they meet the documents. Thread-safe: those that race
 * write the same code, and one that misses a code works it out again.
 */
final class BucketTable {
  /** The code of a document that has not been met, or that is in several buckets. */
  private static final char UNKNOWN = 0;

  private static final char NO_VALUE = 1;
  private static final int FIRST_BUCKET = 2;
  private static final int MAX_BUCKETS = Character.MAX_VALUE - FIRST_BUCKET;

  /** The counts of blocks then take at most a byte for each document. */
  private static final int MAX_BLOCK_BUCKETS = BLOCK_DOCS / Integer.BYTES;

  private static final int MAX_KEPT_KEY_BYTES = 100;

  private final Facet facet;
  private final Column column;

  /** The first ordinal of each bucket of a histogram. Otherwise a bucket is an ordinal. */
  private final int @Nullable [] firstOrdinals;

  private final char[] codes;
  private final AtomicReferenceArray<byte @Nullable []> keys;

  /** The counts by code of each whole block, if there are few enough buckets to keep them. */
  private final AtomicReferenceArray<int @Nullable []> blocks;

  private BucketTable(Facet facet, Column column, int documents, int @Nullable [] firstOrdinals) {
    this.facet = facet;
    this.column = column;
    this.firstOrdinals = firstOrdinals;
    codes = new char[documents];
    keys =
        new AtomicReferenceArray<>(
            firstOrdinals == null ? column.valueCount() : firstOrdinals.length);
    blocks =
        new AtomicReferenceArray<>(keys.length() > MAX_BLOCK_BUCKETS ? 0 : documents / BLOCK_DOCS);
  }

  /** Null if the column, which must be ordered, has too many buckets. */
  static @Nullable BucketTable of(Facet facet, Column column, int documents) {
    if (facet instanceof Facet.ByValue) {
      return column.valueCount() > MAX_BUCKETS
          ? null
          : new BucketTable(facet, column, documents, null);
    }
    var firsts = new IntArrayList();
    for (int first = 0; first < column.valueCount(); first = endOfBucket(facet, column, first)) {
      if (firsts.size() == MAX_BUCKETS) {
        return null;
      }
      firsts.add(first);
    }
    return new BucketTable(facet, column, documents, firsts.toArray());
  }

  int heapBytes() {
    return codes.length * Character.BYTES
        + keys.length() * (MAX_KEPT_KEY_BYTES + blocks.length() * Integer.BYTES);
  }

  SegmentCounter newCounter(boolean numeric, LongConsumer reserve) {
    return new Counter(numeric, reserve);
  }

  /** Gallops, since a bucket may have one ordinal or a million. */
  private static int endOfBucket(Facet facet, Column column, int first) {
    long bucket = Histograms.bucketOf(facet, column.number(first));
    int last = first;
    for (int step = 1; step > 0; ) {
      boolean inside =
          last + step < column.valueCount()
              && Histograms.bucketOf(facet, column.number(last + step)) == bucket;
      last += inside ? step : 0;
      step = inside ? 2 * step : step / 2;
    }
    return last + 1;
  }

  private int[] countsOfBlock(int block) {
    int[] counts = blocks.get(block);
    if (counts == null) {
      counts = new int[FIRST_BUCKET + keys.length()];
      int[] docs = IntStream.range(block * BLOCK_DOCS, (block + 1) * BLOCK_DOCS).toArray();
      add(docs, docs.length, 1, counts);
      blocks.set(block, counts);
    }
    return counts;
  }

  /** Adds the amount to the counts of each document's buckets. */
  private void add(int[] docs, int size, int amount, int[] counts) {
    char[] known = codes;
    for (int i = 0; i < size; i++) {
      char code = known[docs[i]];
      if (code == UNKNOWN) {
        addFromColumn(docs[i], amount, counts);
      } else {
        counts[code] += amount;
      }
    }
  }

  /** A document's numbers ascend, so those of one bucket are neighbours. */
  private void addFromColumn(int doc, int amount, int[] counts) {
    int buckets = 0;
    int last = NO_VALUE;
    for (int i = column.start(doc), end = column.start(doc + 1); i < end; i++) {
      int code = codeOf(column.ordinal(i));
      if (code != last) {
        counts[code] += amount;
        buckets++;
        last = code;
      }
    }
    if (buckets <= 1) {
      codes[doc] = (char) last;
    }
  }

  private int codeOf(int ordinal) {
    int found = firstOrdinals == null ? ordinal : Arrays.binarySearch(firstOrdinals, ordinal);
    return FIRST_BUCKET + (found >= 0 ? found : -found - 2);
  }

  private byte[] key(int bucket) {
    byte[] key = keys.get(bucket);
    if (key == null) {
      key =
          FacetCounts.keyOf(
              firstOrdinals == null
                  ? column.value(bucket)
                  : new Value.Numeric(
                      Histograms.bucketOf(facet, column.number(firstOrdinals[bucket]))));
      keys.set(bucket, key.length <= MAX_KEPT_KEY_BYTES ? key : null);
    }
    return key;
  }

  private final class Counter implements SegmentCounter {
    private final boolean numeric;
    private final LongConsumer reserve;
    private final int[] byCode = new int[FIRST_BUCKET + keys.length()];

    Counter(boolean numeric, LongConsumer reserve) {
      this.reserve = reserve;
      this.numeric = numeric;
    }

    @Override
    public void count(int[] docs, int size) {
      add(docs, size, 1, byCode);
    }

    @Override
    public boolean knowsBlocks() {
      return blocks.length() > 0;
    }

    @Override
    public void countAllBut(int block, int[] docs, int size) {
      int[] whole = countsOfBlock(block);
      for (int code = 0; code < byCode.length; code++) {
        byCode[code] += whole[code];
      }
      add(docs, size, -1, byCode);
    }

    @Override
    public long heapBytes() {
      return (long) byCode.length * Integer.BYTES;
    }

    @Override
    public FacetCounts finish() {
      int filled = 0;
      for (int code = FIRST_BUCKET; code < byCode.length; code++) {
        filled += Integer.signum(byCode[code]);
      }
      var builder = new FacetCounts.Builder(numeric, filled);
      for (int code = FIRST_BUCKET; code < byCode.length; code++) {
        if (byCode[code] > 0) {
          byte[] key = key(code - FIRST_BUCKET);
          reserve.accept(key.length + FacetCounts.BUCKET_BYTES);
          builder.add(key, byCode[code]);
        }
      }
      return builder.build();
    }
  }
}
