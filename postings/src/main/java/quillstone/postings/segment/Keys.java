package quillstone.postings.segment;

import java.util.function.IntPredicate;

/**
 * Each document's shard, and a hash table from shard and id to document. The ids themselves are in
 * the labels. One thread adds and finds. Others may read the shards of the documents shown to them.
 */
public final class Keys {
  public static final int ABSENT = -1;

  private static final int DOCUMENT_MASK = Segment.MAX_DOCUMENTS - 1;

  /** Open addressing. A used slot has its top bit set, then some of the hash and a document. */
  private final int[] slots;

  private final char[] shards;
  private int size;

  public Keys(int capacity) {
    slots = new int[Integer.highestOneBit(Math.max(1, capacity - 1)) * 4];
    shards = new char[capacity];
  }

  /** Names the next document. */
  public void add(Label label) {
    int hash = label.keyHash();
    int at = hash & (slots.length - 1);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = tag(hash) | size;
    shards[size++] = (char) label.shard();
  }

  /** Leaves the next document without a name. */
  void skip(int shard) {
    shards[size++] = (char) shard;
  }

  /** A document whose key may have this hash and that passes the test, or {@link #ABSENT}. */
  public int find(int hash, IntPredicate test) {
    for (int at = hash & (slots.length - 1); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      if ((slots[at] & ~DOCUMENT_MASK) == tag(hash) && test.test(slots[at] & DOCUMENT_MASK)) {
        return slots[at] & DOCUMENT_MASK;
      }
    }
    return ABSENT;
  }

  public int shard(int document) {
    return shards[document];
  }

  long bytesUsed() {
    return 4L * slots.length + 2L * shards.length;
  }

  private static int tag(int hash) {
    return (hash & ~DOCUMENT_MASK) | Integer.MIN_VALUE;
  }
}
