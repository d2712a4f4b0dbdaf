package quillstone.scatter.dispatch;

import quillstone.model.freshness.Evidence;

/**
 * The evidence that a query's attempts carry. A later attempt may get better evidence than the
 * first. Owned by the asker's loop.
 */
public interface QueryEvidence {
  /** Invariant: its gathering began after the query arrived. */
  Evidence current();

  /** Hears that shards were declined, perhaps for want of better evidence. */
  default void declined() {}
}
