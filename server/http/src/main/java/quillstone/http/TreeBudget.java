package quillstone.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * Bounds the long bodies that are JSON trees at once, over all lanes. A tree can take 30 times the
 * room that its bytes were given, and a handler may keep it until its answer, to parse it again.
 * Thread-safe.
 */
final class TreeBudget {
  /** Up to this size the number of workers is bound enough. A longer body is always a worker's. */
  private static final int FREE_BYTES = 128 << 10;

  /** With bulks at a sixteenth of the heap, this keeps trees under a quarter of it. */
  private static final int DIVISOR = 8;

  private static final long MOST_PER_BYTE = 30;
  private static final long USUAL_PER_BYTE = 4;
  private static final long USUAL_PER_VALUE = 80;

  /** What any search holds beside its tree. */
  private static final long SEARCH_BYTES = 4 << 10;

  /** Searches with no larger a tree have room of their own, which longer ones cannot fill. */
  private static final long PLAIN_TREE_BYTES = 16 << 10;

  private final Allowance plainSearches = Allowance.of(HeapShare.PLAIN_SEARCHES);
  private final Allowance heap = Allowance.of(HeapShare.TREES);
  private final int capacity;
  private final Semaphore room;

  TreeBudget(long roomOfBulks) {
    this.capacity = Math.toIntExact(roomOfBulks / DIVISOR);
    this.room = new Semaphore(capacity, /* fair= */ true);
  }

  static long estimate(byte[] json) {
    long values = 0;
    for (byte each : json) {
      values += each == ',' ? 1 : 0;
    }
    return USUAL_PER_BYTE * json.length + USUAL_PER_VALUE * values;
  }

  /** As {@link #parse}, and it then counts a long body's tree until the handler has its answer. */
  CompletableFuture<Response> run(
      Route route, byte[] body, Supplier<CompletableFuture<Response>> handler) {
    if (body.length <= Limits.SMALL_REQUEST_BYTES && route.lane() == Lane.SEARCHES) {
      return runSmallSearch(estimate(body), handler);
    }
    if (body.length <= Limits.SMALL_REQUEST_BYTES
        || route.maxBodyBytes() > Limits.DEFINITION_BYTES) {
      return handler.get();
    }
    CompletableFuture<Response> answer = parse(route, body.length, handler);
    long keptBytes = estimate(body);
    heap.take(keptBytes);
    return answer.whenComplete((_, _) -> heap.release(keptBytes));
  }

  /** No lane bounds these, and while shards are slow each may wait for minutes. */
  private CompletableFuture<Response> runSmallSearch(
      long treeBytes, Supplier<CompletableFuture<Response>> handler) {
    Allowance kept = treeBytes <= PLAIN_TREE_BYTES ? plainSearches : heap;
    long bytes = SEARCH_BYTES + treeBytes;
    if (!kept.tryTake(bytes, 0)) {
      throw ApiException.overloaded("too many searches are waiting: try again shortly");
    }
    try {
      return handler.get().whenComplete((_, _) -> kept.release(bytes));
    } catch (RuntimeException | StackOverflowError e) {
      kept.release(bytes);
      throw e;
    }
  }

  /**
   * Runs the handler, after a wait for others to end if its body is a very long one. It throws a
   * 429 if the heap then has no room for the tree, unless that removes documents.
   */
  private <T> T parse(Route route, int bodyBytes, Supplier<T> handler) {
    if (bodyBytes <= FREE_BYTES) {
      return handler.get();
    }
    int bytes = Math.min(bodyBytes, capacity);
    room.acquireUninterruptibly(bytes);
    try {
      return withHeap(route.lane(), MOST_PER_BYTE * bodyBytes, handler);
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
