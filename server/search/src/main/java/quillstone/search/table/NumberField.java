package quillstone.search.table;

import java.util.Arrays;

/**
 * A date or number field. Its values fall into buckets that had about as many each when the table
 * was built. A bucket is a key, and a document's byte names its bucket.
 */
public final class NumberField extends TableField {
  /** The byte of a document with several values. One with none has 0. */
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
    int start = memory.allocate((SEVERAL + 1L) * KeyTable.PAIR_SLOT_INTS);
    slots = start + start % 2;
  }

  /** From 1 up, in the order of the values. */
  public int bucketOf(long value) {
    int found = Arrays.binarySearch(edges, value);
    return found >= 0 ? found + 2 : -found;
  }

  public int handleOf(int bucket) {
    return slots + 2 * bucket;
  }

  /** The address of the documents' bytes. */
  public int buckets() {
    return bytes;
  }

  public int bucketCount() {
    return edges.length + 1;
  }

  /** Whether the document has a value from min to max, both included. */
  public boolean hasValueIn(int doc, long min, long max) {
    int row = row(doc);
    for (int at = row, end = row + lengthOf(row); at < end; at += 2) {
      long value = valueAt(at);
      if (min <= value && value <= max) {
        return true;
      }
    }
    return false;
  }

  long valueAt(int address) {
    return ((long) memory.get(address) << Integer.SIZE)
        | Integer.toUnsignedLong(memory.get(address + 1));
  }
}
