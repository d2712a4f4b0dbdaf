package quillstone.index.search;

import org.jspecify.annotations.Nullable;

/** A search, as the {@link Scheduler} sees it. */
interface Work {
  /** How a turn ended. */
  enum Progress {
    UNFINISHED,
    ANSWERED,
    DROPPED
  }

  Kind kind();

  /** Until its answer is of no use. */
  long remainingNanos();

  /** Runs until it is over or has had this much processor time. */
  Progress runFor(long nanos);

  /** Gives part of what is left to new work, if it can be divided. */
  @Nullable Work split();

  /** Leaves its shards to other replicas. */
  void giveUp();

  /** Ends the whole query, since other replicas have the same flood to deal with. */
  void refuse();
}
