package quillstone.search.facet;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.Value;

/**
 * Counts in a written segment with too many buckets for a {@link BucketTable}. Ordinals are in the
 * order of their values, so the keys are read in one pass at the end, and never sorted.
 */
final class OrdinalCounter implements SegmentCounter {
  /** Sorting a listed ordinal costs as much as clearing and scanning this many counts. */
  private static final int COUNTS_PER_LISTED = 32;

  private final HistogramSteps steps;
  private final Column column;
  private final boolean numeric;
  private final boolean histogram;
  private final LongConsumer reserve;

  /** Is told of a large array before it is made, and throws if there is no room. */
  private final LongConsumer grow;

  /** The ordinals that were met, while they are few. */
  private final IntArrayList listed = new IntArrayList();

  private int @Nullable [] byOrdinal;

  /** How many of those counts are not 0. */
  private int filled;

  OrdinalCounter(
      Facet facet, Column column, boolean numeric, LongConsumer reserve, LongConsumer grow) {
    this.grow = grow;
    steps = HistogramSteps.of(facet);
    this.column = column;
    this.numeric = numeric;
    histogram = !(facet instanceof Facet.ByValue);
    this.reserve = reserve;
  }

  @Override
  public void count(int[] docs, int size) {
    int filledBefore = filled;
    if (byOrdinal == null && listed.size() + size > column.valueCount() / COUNTS_PER_LISTED) {
      grow.accept((long) column.valueCount() * Integer.BYTES);
      byOrdinal = new int[column.valueCount()];
      for (int i = 0; i < listed.size(); i++) {
        filled += byOrdinal[listed.get(i)]++ == 0 ? 1 : 0;
      }
      listed.release();
    }
    int[] counts = byOrdinal;
    for (int i = 0; i < size; i++) {
      for (int start = column.start(docs[i]), end = column.start(docs[i] + 1), at = start;
          at < end;
          at++) {
        int ordinal = column.ordinal(at);
        // A document's numbers ascend, so those of one bucket are neighbours.
        if (numeric && at > start && bucketOf(ordinal) == bucketOf(column.ordinal(at - 1))) {
          continue;
        }
        if (counts == null) {
          listed.add(ordinal);
        } else {
          filled += counts[ordinal]++ == 0 ? 1 : 0;
        }
      }
    }
    reserveValues(filled - filledBefore);
  }

  @Override
  public long heapBytes() {
    return (long) Integer.BYTES * (byOrdinal == null ? listed.buffer.length : byOrdinal.length);
  }

  @Override
  public FacetCounts finish() {
    int size = 0;
    int[] counts;
    int[] ordinals;
    if (byOrdinal == null) {
      ordinals = listed.buffer;
      counts = new int[listed.size()];
      Arrays.sort(ordinals, 0, listed.size());
      for (int i = 0; i < listed.size(); i++) {
        size += size > 0 && ordinals[i] == ordinals[size - 1] ? 0 : 1;
        ordinals[size - 1] = ordinals[i];
        counts[size - 1]++;
      }
      reserveValues(size);
    } else {
      counts = byOrdinal;
      grow.accept((long) filled * Integer.BYTES);
      ordinals = new int[filled];
      for (int ordinal = 0; size < filled; ordinal++) {
        int count = counts[ordinal];
        ordinals[size] = ordinal;
        counts[size] = count;
        size += Integer.signum(count);
      }
    }
    return numeric ? numbers(ordinals, counts, size) : keywords(ordinals, counts, size);
  }

  /** So too many values are refused while they are counted. A histogram may yet join them. */
  private void reserveValues(int values) {
    reserve.accept(histogram ? 0 : (long) values * FacetCounts.BUCKET_BYTES);
  }

  private FacetCounts keywords(int[] ordinals, int[] counts, int size) {
    var builder = new FacetCounts.Builder(false, size);
    IntFunction<BytesRef> reader = column.keywordReader();
    for (int i = 0; i < size; i++) {
      BytesRef key = reader.apply(ordinals[i]);
      reserve.accept(key.length);
      builder.add(key.bytes, key.offset, key.offset + key.length, counts[i]);
    }
    return builder.build();
  }

  /** Neighbours that share a histogram's bucket are joined first. */
  private FacetCounts numbers(int[] ordinals, int[] counts, int size) {
    int buckets = 0;
    long last = 0;
    for (int i = 0; i < size; i++) {
      long bucket = bucketOf(ordinals[i]);
      if (i > 0 && bucket == last) {
        counts[buckets - 1] += counts[i];
      } else {
        reserve.accept(Long.BYTES + (histogram ? FacetCounts.BUCKET_BYTES : 0));
        ordinals[buckets] = ordinals[i];
        counts[buckets++] = counts[i];
      }
      last = bucket;
    }
    var builder = new FacetCounts.Builder(true, buckets);
    for (int i = 0; i < buckets; i++) {
      builder.add(FacetCounts.keyOf(new Value.Numeric(bucketOf(ordinals[i]))), counts[i]);
    }
    return builder.build();
  }

  private long bucketOf(int ordinal) {
    return steps.bucketOf(column.number(ordinal));
  }
}
