package quillstone.search;

import java.util.List;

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

  /**
   * Whether its steps keep overrunning their turns. From then on it may keep a thread for any
   * length of time.
   */
  default boolean hasLongSteps() {
    return false;
  }

  /** Whether {@link #split} could ever give parts. Only then is a trial turn of any use. */
  boolean isDivisible();

  /**
   * Ends this work, and returns up to so many parts that start again and together replace it. If
   * that would gain nothing, it returns none and can go on.
   */
  default List<ScheduledWork> split(int parts) {
    return List.of();
  }

  /** Whether it came from {@link #split}, so that its search has been let in already. */
  default boolean isPart() {
    return false;
  }

  /** Leaves its shards to other replicas. */
  void giveUp();

  /** Ends the whole query, since other replicas have the same flood to deal with. */
  void refuse();
}
