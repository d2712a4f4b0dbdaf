package quillstone.records.jobs;

import quillstone.http.ApiException;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;

/**
 * The heap for the queries of one kind of job. A job keeps its request for as long as it runs: as
 * bytes, as a tree, and parsed. Thread-safe.
 */
final class QueryRoom {
  /** The four kinds of job, and previews. */
  private static final int KINDS = 5;

  /** A shorter request is never refused, since the number of jobs bounds those. */
  private static final int SHORT_BYTES = 16 << 10;

  private final boolean ofTakedowns;
  private final Allowance heap;

  /** Takedowns are refused only for other takedowns, however short the node's reserve is. */
  QueryRoom(boolean ofTakedowns) {
    this(ofTakedowns, Allowance.of(HeapShare.JOB_QUERIES, HeapShare.JOB_QUERIES.bytes() / KINDS));
  }

  QueryRoom(boolean ofTakedowns, Allowance heap) {
    this.ofTakedowns = ofTakedowns;
    this.heap = heap;
  }

  /**
   * Takes room for a request whose body is so long and takes so much heap, or throws a 429. It
   * returns what gives that back.
   */
  Runnable take(int bodyBytes, long bytes) {
    if (bodyBytes <= SHORT_BYTES || (ofTakedowns && heap.heldBytes() < heap.limitBytes())) {
      heap.take(bytes);
    } else if (!heap.tryTake(bytes, 0)) {
      throw ApiException.overloaded(
          "this node has no room for another task with so long a query: wait for one to end, or send a shorter query");
    }
    return () -> heap.release(bytes);
  }
}
