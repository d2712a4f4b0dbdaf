package quillstone.engine.search;

/** A search, as the {@link SearchScheduler} sees it. */
interface ScheduledWork {
  /** How a turn ended. */
  enum Progress {
    UNFINISHED,
    ANSWERED,
    DROPPED
  }

  SearchKind kind();

  /** Whether it is a hedge, or otherwise asked for again. */
  default boolean urgent() {
    return false;
  }

  /** Until its answer is of no use. */
  long remainingNanos();

  /** Runs until it is over or has had this much processor time. */
  Progress runFor(long nanos);

  /** Leaves its shards to other replicas. */
  void giveUp();

  /** Ends the whole query, since other replicas have the same flood to deal with. */
  void refuse();
}
