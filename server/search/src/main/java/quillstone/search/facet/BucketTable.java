package quillstone.search.facet;

import static quillstone.search.facet.SegmentCounter.BLOCK_DOCS;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;

/**
 * Each document's bucket for one facet of a written segment, so that counting a match is one read
 * and one addition. Searches fill it in as they meet the documents. Thread-safe: those that race
 * write the same code, and one that misses a code works it out again.
 */
final class BucketTable {
  /** The code of a document that has not been met, or that is in several buckets. */
  private static final char UNKNOWN = 0;

  private static final char NO_VALUE = 1;

  /** The counts of blocks then take at most a byte for each document. */
  private static final int MAX_BLOCK_BUCKETS = BLOCK_DOCS / Integer.BYTES;

  private final Column column;

  /** The first ordinal of each bucket of a histogram. Otherwise a bucket is an ordinal. */
  private final int @Nullable [] firstOrdinals;

  private final char[] bucketCodes;
  private final int codeLimit;
  private final char[] codes;

  /** The counts by code of each whole block, if there are few enough buckets to keep them. */
  private final AtomicReferenceArray<int @Nullable []> blocks;

  private BucketTable(
      Column column,
      int documents,
      int @Nullable [] firstOrdinals,
      char[] bucketCodes,
      int codeLimit) {
    this.column = column;
    this.firstOrdinals = firstOrdinals;
    this.bucketCodes = bucketCodes;
    this.codeLimit = codeLimit;
    codes = new char[documents];
    blocks = new AtomicReferenceArray<>(codeLimit > MAX_BLOCK_BUCKETS ? 0 : documents / BLOCK_DOCS);
  }

  /** Null if there are too many buckets. The column must be ordered. */
  static @Nullable BucketTable of(Facet facet, Column column, int documents, BucketCodes all) {
    HistogramSteps steps = HistogramSteps.of(facet);
    int[] firsts = facet instanceof Facet.ByValue ? null : firstOrdinals(steps, column);
    int buckets = firsts == null ? column.valueCount() : firsts.length;
    if (buckets > BucketCodes.MAX_BUCKETS) {
      return null;
    }
    IntFunction<BytesRef> keys =
        all.isNumeric()
            ? bucket ->
                BucketCodes.keyOf(
                    steps.bucketOf(column.number(firsts == null ? bucket : firsts[bucket])))
            : column.keywordReader();
    char[] bucketCodes = new char[buckets];
    for (int bucket = 0; bucket < buckets; bucket++) {
      int code = all.codeOf(keys.apply(bucket));
      if (code == BucketCodes.FULL) {
        return null;
      }
      bucketCodes[bucket] = (char) code;
    }
    return new BucketTable(column, documents, firsts, bucketCodes, all.publish());
  }

  long heapBytes() {
    return (long) codes.length * Character.BYTES
        + (long) (bucketCodes.length * 2 + codeLimit * blocks.length()) * Integer.BYTES;
  }

  /** A number above all of its codes. */
  int codeLimit() {
    return codeLimit;
  }

  /**
   * The code of a document's bucket, or one below all buckets' unless it is known to have just one.
   */
  int onlyCodeOf(int doc) {
    return codes[doc];
  }

  /** A counter that adds to these counts by code, and has none of its own. */
  SegmentCounter newCounter(int[] byCode) {
    return new Counter(byCode);
  }

  /** It stops once there are too many. */
  private static int[] firstOrdinals(HistogramSteps steps, Column column) {
    var firsts = new IntArrayList();
    for (int first = 0;
        first < column.valueCount() && firsts.size() <= BucketCodes.MAX_BUCKETS;
        first = endOfBucket(steps, column, first)) {
      firsts.add(first);
    }
    return firsts.toArray();
  }

  /** Gallops, since a bucket may have one ordinal or a million. */
  private static int endOfBucket(HistogramSteps steps, Column column, int first) {
    long bucket = steps.bucketOf(column.number(first));
    int last = first;
    for (int step = 1; step > 0; ) {
      boolean inside =
          last + step < column.valueCount() && steps.bucketOf(column.number(last + step)) == bucket;
      last += inside ? step : 0;
      step = inside ? 2 * step : step / 2;
    }
    return last + 1;
  }

  private int[] countsOfBlock(int block) {
    int[] counts = blocks.get(block);
    if (counts == null) {
      counts = new int[codeLimit];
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

  int codeOf(int ordinal) {
    int found = firstOrdinals == null ? ordinal : Arrays.binarySearch(firstOrdinals, ordinal);
    return bucketCodes[found >= 0 ? found : -found - 2];
  }

  private final class Counter implements SegmentCounter {
    private final int[] byCode;

    Counter(int[] byCode) {
      this.byCode = byCode;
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
      for (int code = 0; code < whole.length; code++) {
        byCode[code] += whole[code];
      }
      add(docs, size, -1, byCode);
    }

    @Override
    public long heapBytes() {
      return 0;
    }

    @Override
    public FacetCounts finish() {
      return FacetCounts.EMPTY;
    }
  }
}
