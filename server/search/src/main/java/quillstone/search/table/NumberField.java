package quillstone.search.table;

import java.util.Arrays;

/**
 * A date or number field. Its values fall into buckets that had about as many each when the table
 * was built. A bucket is a key, and a document's byte names its bucket.
 */
public final class NumberField extends TableField {
  /** The byte of a document in several buckets. One with none has 0. */
  public static final int SEVERAL = 255;

  /** Where each bucket but the first starts. */
  private final long[] edges;

  private final int slots;

  NumberField(IntMemory memory, int capacity, long[] sortedSample) {
    super(memory, capacity);
    long[] picked = new long[sortedSample.length == 0 ? 0 : SEVERAL - 2];
    Arrays.setAll(
        picked, i -> sortedSample[(int) ((long) i * sortedSample.length / picked.length)]);
    edges = Arrays.stream(picked).distinct().toArray();
    slots = memory.allocateLines(2L * (SEVERAL + 1));
  }

  /** From 1 up, in the order of the values. */
  public int bucketOf(long value) {
    int found = Arrays.binarySearch(edges, value);
    return found >= 0 ? found + 2 : -found;
  }

  public int handleOf(int bucket) {
    return slots + 2 * bucket;
  }
}
