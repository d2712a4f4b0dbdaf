package quillstone.postings.segment;

/** Some documents of one segment in rising order, each with a value. Reused by one thread. */
public final class Batch {
  /** Enough to spread the cost of a virtual call and a cache miss, and small enough for L1. */
  static final int TARGET = 256;

  /** The misses of a probe of this many overlap well enough with one another. */
  static final int OVERLAPPING = 24;

  /** A scan stops after the vector that reaches the target, and no vector has over 64 lanes. */
  public static final int CAPACITY = TARGET + Long.SIZE;

  public final int[] documents = new int[CAPACITY];
  public final int[] values = new int[CAPACITY];
  public int size;

  /** Drops the documents whose value is below the least, with no branch to mispredict. */
  public void keepAtLeast(int least) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int value = values[i];
      documents[kept] = documents[i];
      values[kept] = value;
      kept += (least - 1 - value) >>> 31;
    }
    size = kept;
  }

  void add(int document, int value) {
    documents[size] = document;
    values[size++] = value;
  }

  boolean hasRoom() {
    return size < TARGET;
  }

  /** Bits for the first lanes of a vector, or for all of them if more than that remain. */
  static long firstLanes(int remaining) {
    return -1L >>> Math.max(0, Long.SIZE - remaining);
  }
}
