package quillstone.search.table;

import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/** Bounds the arrays that making a table keeps on the heap. Text that needs more gets no table. */
final class TableHeap implements AutoCloseable {
  private static final long MAX_BYTES = Math.min(64 << 20, HeapShare.TABLE_BUILDS.bytes() / 4);

  /** The most words in one field of one document. Each takes up to 32 bytes on its way in. */
  static final int MAX_ROW_WORDS = (int) (MAX_BYTES / 32);

  private final Allowance held;

  /** For one build. A node has one at a time. */
  TableHeap() {
    this(4 * MAX_BYTES);
  }

  TableHeap(long bytes) {
    held = Allowance.of(HeapShare.TABLE_BUILDS, bytes);
  }

  /** For what a build keeps of each field of each segment, until it ends. */
  void hold(long bytes) {
    if (!held.tryFit(bytes, held.heldBytes())) {
      throw new TableFullException();
    }
  }

  @Override
  public void close() {
    held.release(held.heldBytes());
  }

  /** For one field's terms in a segment, or its keys in a document. */
  static void requireRoomFor(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new TableFullException();
    }
  }
}
