package quillstone.model.store;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;

/** Runs tasks on a node's shards. Any thread may call it, and no call blocks. */
public interface ShardSearcher {
  /** One task, and the way back to whoever asked. Its methods may be called on any thread. */
  interface Job {
    /** Once the job is abandoned, it may be any task. */
    Task task();

    ShardSet shards();

    /**
     * True once the answer is no longer wanted: cancelled, or out of time. Cheap enough to poll.
     */
    boolean abandoned();

    /** How long the answer is still wanted. */
    default long remainingNanos() {
      return Long.MAX_VALUE;
    }

    /** Whether its query has stood in some queue already, so that it should pass this one. */
    default boolean urgent() {
      return false;
    }

    /** Hears every few milliseconds, while a long job runs, of the processor time used since. */
    default void computed(long nanos) {}

    /** Hears how long a thread worked on these shards, before they are answered. */
    default void spent(ShardSet searched, long nanos) {}

    /** Gives the finding for exactly these shards, each searched in full. */
    void answer(ShardSet covered, Finding finding);

    /** Gives up on these shards: they are not held, the job was abandoned, or the search failed. */
    void decline(ShardSet shards);
  }

  /**
   * Answers or declines each shard of each job exactly once, in one piece or several.
   *
   * <p>Invariant: a finding reflects every {@link ShardStore#apply} that completed before this
   * call, and holds at most one version of an id. A shard dropped after this call is declined or
   * answered from what it held, even if it has been created again. Freshness proofs rest on both.
   */
  void search(List<? extends Job> jobs);

  /** How many jobs it can work on at once. */
  default int parallelism() {
    return 1;
  }
}
