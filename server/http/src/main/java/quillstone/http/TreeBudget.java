package quillstone.http;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * Bounds the long bodies that are JSON trees at once, over all lanes. A tree can take 30 times the
 * room that its bytes were given, and lasts only while its handler runs. Thread-safe.
 */
final class TreeBudget {
  /** Up to this size the number of workers is bound enough. A longer body is always a worker's. */
  private static final int FREE_BYTES = 128 << 10;

  /** With bulks at a sixteenth of the heap, this keeps trees under a quarter of it. */
  private static final int DIVISOR = 8;

  private final Allowance heap = Allowance.of(HeapShare.TREES);
  private final int capacity;
  private final Semaphore room;

  TreeBudget(long roomOfBulks) {
    this.capacity = Math.toIntExact(roomOfBulks / DIVISOR);
    this.room = new Semaphore(capacity, /* fair= */ true);
  }

  /**
   * Runs the handler, after a wait for others to end if its body is a long one of this kind. It
   * throws a 429 if the heap then has no room for the tree, unless that removes documents.
   */
  <T> T parse(Route route, int bodyBytes, Supplier<T> handler) {
    if (bodyBytes <= FREE_BYTES || route.maxBodyBytes() > Limits.DEFINITION_BYTES) {
      return handler.get();
    }
    int bytes = Math.min(bodyBytes, capacity);
    room.acquireUninterruptibly(bytes);
    try {
      return withHeap(route.lane(), Limits.TREE_BYTES_PER_BYTE * bodyBytes, handler);
    } finally {
      room.release(bytes);
    }
  }

  private <T> T withHeap(Lane lane, long treeBytes, Supplier<T> handler) {
    if (lane == Lane.TAKEDOWNS || lane == Lane.REMOVALS) {
      heap.take(treeBytes);
    } else if (!heap.tryBorrow(treeBytes, 0)) {
      throw ApiException.overloaded(
          "this node's heap has no room for so long a request now: try again shortly");
    }
    try {
      return handler.get();
    } finally {
      heap.release(treeBytes);
    }
  }
}
