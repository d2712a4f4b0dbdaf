package quillstone.search.facet;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import quillstone.index.segment.Column;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;

/** Counts in a write buffer. */
final class HashCounter implements SegmentCounter {
  /** A bucket's place in the hash table, and what sorting it will take. */
  private static final int BYTES_PER_BUCKET = 80;

  /** Takes the count of a bucket that it knows, which then needs no sorting and no merging. */
  interface KnownBuckets {
    boolean take(BytesRef key, int count);
  }

  private record Bucket(byte[] key, int count) {}

  private final HistogramSteps steps;
  private final Column column;
  private final boolean numeric;
  private final KnownBuckets known;
  private final LongConsumer reserve;

  /** By the bucket's key, or by its ordinal for a keyword. */
  private final LongIntHashMap counts = new LongIntHashMap();

  HashCounter(
      Facet facet, Column column, boolean numeric, KnownBuckets known, LongConsumer reserve) {
    this.known = known;
    this.reserve = reserve;
    steps = HistogramSteps.of(facet);
    this.column = column;
    this.numeric = numeric;
  }

  @Override
  public void count(int[] docs, int size) {
    for (int i = 0; i < size; i++) {
      int start = column.start(docs[i]);
      int end = column.start(docs[i] + 1);
      long previous = 0;
      // A document's numbers ascend, so those of one bucket are neighbours.
      for (int at = start; at < end; at++) {
        int ordinal = column.ordinal(at);
        long bucket = numeric ? steps.bucketOf(column.number(ordinal)) : ordinal;
        if ((at == start || bucket != previous) && counts.addTo(bucket, 1) == 1) {
          reserve.accept(FacetCounts.BUCKET_BYTES);
        }
        previous = bucket;
      }
    }
  }

  @Override
  public long heapBytes() {
    return (long) counts.size() * BYTES_PER_BUCKET;
  }

  @Override
  public FacetCounts finish() {
    var buckets = new ArrayList<Bucket>();
    IntFunction<BytesRef> keywords = column.keywordReader();
    for (LongIntCursor each : counts) {
      BytesRef key = numeric ? BucketCodes.keyOf(each.key) : keywords.apply((int) each.key);
      if (!known.take(key, each.value)) {
        reserve.accept(key.length);
        buckets.add(new Bucket(BytesRef.deepCopyOf(key).bytes, each.value));
      }
    }
    buckets.sort((a, b) -> Arrays.compareUnsigned(a.key, b.key));
    var builder = new FacetCounts.Builder(numeric, buckets.size());
    buckets.forEach(bucket -> builder.add(bucket.key, bucket.count));
    return builder.build();
  }
}
