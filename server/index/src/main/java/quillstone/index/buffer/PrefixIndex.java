package quillstone.index.buffer;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * The terms in buckets by their first two bytes, so that a prefix query need not read them all. One
 * thread adds, and others may read meanwhile.
 */
final class PrefixIndex {
  private static final int BUCKET_BYTES = 2;

  /** A prime, which spreads pairs of letters. */
  private static final int BUCKETS = 1021;

  /**
   * For each term, oldest first: its number plus one, and its next four bytes. The rest of a bucket
   * is 0, and an entry never changes once it is set.
   */
  private final AtomicReferenceArray<int @Nullable []> buckets =
      new AtomicReferenceArray<>(BUCKETS);

  private final int[] filled = new int[BUCKETS];
  private long heapBytes = 2L * Integer.BYTES * BUCKETS;

  void add(int term, BytesRef text) {
    int bucket = bucketOf(text);
    int[] entries = buckets.get(bucket);
    if (entries == null || filled[bucket] == entries.length) {
      heapBytes += entries == null ? RamUsageEstimator.NUM_BYTES_ARRAY_HEADER : 0;
      entries = entries == null ? new int[4] : Arrays.copyOf(entries, 2 * entries.length);
      buckets.set(bucket, entries);
      heapBytes += (long) Integer.BYTES * (entries.length - filled[bucket]);
    }
    entries[filled[bucket]++] = term + 1;
    entries[filled[bucket]++] = nextBytes(text);
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Among the first so many terms, at least those that lie between these bounds. */
  int[] candidates(BytesRef from, @Nullable BytesRef to, int termCount) {
    if (to == null || firstBytes(from) != firstBytes(to)) {
      return IntStream.range(0, termCount).toArray();
    }
    var terms = new IntArrayList();
    int[] entries = buckets.get(bucketOf(from));
    int least = nextBytes(from);
    int span = nextBytes(to) - least;
    for (int i = 0; entries != null && i < entries.length; i += 2) {
      if (entries[i] == 0 || entries[i] > termCount) {
        break;
      } else if (Integer.compareUnsigned(entries[i + 1] - least, span) <= 0) {
        terms.add(entries[i] - 1);
      }
    }
    return terms.toArray();
  }

  private static int bucketOf(BytesRef text) {
    return firstBytes(text) % BUCKETS;
  }

  private static int firstBytes(BytesRef text) {
    return bytes(text, 0, BUCKET_BYTES);
  }

  private static int nextBytes(BytesRef text) {
    return bytes(text, BUCKET_BYTES, BUCKET_BYTES + Integer.BYTES);
  }

  /** As a number, the first byte highest, with zeros past the end of the text. */
  private static int bytes(BytesRef text, int from, int to) {
    int value = 0;
    for (int i = from; i < to; i++) {
      value =
          value << Byte.SIZE
              | (i < text.length ? Byte.toUnsignedInt(text.bytes[text.offset + i]) : 0);
    }
    return value;
  }
}
