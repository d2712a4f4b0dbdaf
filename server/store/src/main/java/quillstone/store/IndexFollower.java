package quillstone.store;

import java.util.List;
import quillstone.index.format.DocOrder;
import quillstone.index.io.BlockPool;
import quillstone.index.segment.Segment;

/**
 * Keeps something in memory that it derives from a store's documents. The calls from {@link
 * #review} on come one at a time, on a thread that may compute for seconds.
 */
public interface IndexFollower {
  /** The store as its follower sees it. Thread-safe. */
  interface Feed {
    /** The latest snapshot, which the caller must close. It does not count as a search. */
    Snapshot pin();

    /** How many changes have been kept since the node started. */
    long changeCount();

    /** It rises whenever there is more to erase. */
    long removalCount();

    /** The memory that the follower shares with the segments. */
    BlockPool pool();

    /** Names the one follower. */
    void attach(IndexFollower follower);

    /** Has {@link IndexFollower#review} called soon, and now and then from there on. */
    void requestReview();

    /** Whether the store is closing, and waits for the follower's work to end. */
    boolean isClosed();
  }

  /**
   * Says where a flush or a merge has put documents, before any snapshot shows its result. Writes
   * wait meanwhile.
   */
  void rewritten(List<Segment> sources, DocOrder order, Segment result);

  /** How many searches there have been of the kinds that it can answer. */
  long searchCount();

  /** It now answers those for the smallest segments, up to so many live documents. */
  long coveredDocuments();

  /** Does whatever upkeep is due. */
  void review();

  /** Returns once it holds nothing of any document that has been taken down or dropped. */
  void forgetDead();

  /** Lets go of everything. */
  void close();
}
