package quillstone.store;

import org.jspecify.annotations.Nullable;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Lease;
import quillstone.model.cluster.ShardSet;

/** The store as searches see it. Thread-safe. */
public interface SnapshotSource {
  /**
   * The latest snapshot, which the caller must close. It also has flushes and merges yield to
   * searches for a while. It never blocks and reads no file.
   */
  Snapshot pin();

  /**
   * The shards with a document that their index lacks. Ask before a {@link #pin} and after it: a
   * shard is named before a snapshot has such a document, and until a later one has replaced it.
   */
  default ShardSet unsearchable() {
    return ShardSet.EMPTY;
  }

  /** Notes searches of all segments, which earn merges. Each job counts as a look-up. */
  default void countSearches(int rankings, int lookUps) {}

  /** Null if nothing can follow it. */
  default IndexFollower.@Nullable Feed feed() {
    return null;
  }

  /** Names the one action that ends each pass of erasure. No search then reads what was erased. */
  default void afterErasure(Runnable action) {}

  /** Has these shards' files verified soon, after a failure that damage could have caused. */
  void suspect(ShardSet shards);

  /** A search must hold one while it reads a snapshot's postings. It never blocks. */
  default Lease lease() {
    return BlockPool.ofProcess().lease();
  }
}
