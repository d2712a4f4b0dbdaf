package quillstone.engine.search.facet;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import quillstone.engine.segment.Column;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** Counts in a write buffer. */
final class HashCounter implements SegmentCounter {
  /** A bucket's place in the hash table, and what sorting it will take. */
  private static final int BYTES_PER_BUCKET = 80;

  private record Bucket(byte[] key, int count) {}

  private final Facet facet;
  private final Column column;
  private final boolean numeric;
  private final LongConsumer reserve;

  /** By the bucket's key, or by its ordinal for a keyword. */
  private final LongIntHashMap counts = new LongIntHashMap();

  HashCounter(Facet facet, Column column, boolean numeric, LongConsumer reserve) {
    this.reserve = reserve;
    this.facet = facet;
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
        long bucket = numeric ? Histograms.bucketOf(facet, column.number(ordinal)) : ordinal;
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
    var buckets = new ArrayList<Bucket>(counts.size());
    for (LongIntCursor each : counts) {
      byte[] key =
          FacetCounts.keyOf(numeric ? new Value.Numeric(each.key) : column.value((int) each.key));
      reserve.accept(key.length);
      buckets.add(new Bucket(key, each.value));
    }
    buckets.sort((a, b) -> Arrays.compareUnsigned(a.key, b.key));
    var builder = new FacetCounts.Builder(numeric, buckets.size());
    buckets.forEach(bucket -> builder.add(bucket.key, bucket.count));
    return builder.build();
  }
}
