package quillstone.model.freshness;

import quillstone.model.cluster.ShardSet;

/** Decides which of a node's replicas may answer a batch. Call it on the replica's loop. */
public interface Prover {
  /**
   * Hears of each shard exactly once, on the replica's loop, possibly before {@code prove} returns.
   */
  interface Verdict {
    /** A search started inside this call sees every write acknowledged before the batch began. */
    void fresh(ShardSet shards);

    void unproven(ShardSet shards);
  }

  /**
   * Decides at once where it can, and waits at most {@code patienceNanos} for a peer or a cursor.
   */
  void prove(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict);

  /** Hears that batches with this evidence may come, and begins the proof that they will need. */
  default void expect(Evidence.ByPeer evidence) {}

  /**
   * As {@link #prove}, but fresh only once this replica has also taken all that both its peers had
   * when it was called, acknowledged or not.
   */
  default void proveLevel(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict) {
    verdict.unproven(shards);
  }
}
