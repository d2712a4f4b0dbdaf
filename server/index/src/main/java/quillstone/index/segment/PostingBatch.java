package quillstone.index.segment;

/** Ascending documents, with an impact for each. Owned by one thread, and reused. */
public class PostingBatch {
  public static final int CAPACITY = 512;

  /** Its arrays have room for a whole vector that starts within the capacity. */
  public static final int LENGTH = CAPACITY + 16;

  public final int[] docs;
  public final int[] impacts = new int[LENGTH];
  public int size;

  public PostingBatch(int[] docs) {
    this.docs = docs;
  }

  /** Whether 64 more documents fit. */
  public final boolean hasRoom() {
    return size <= CAPACITY - Long.SIZE;
  }
}
