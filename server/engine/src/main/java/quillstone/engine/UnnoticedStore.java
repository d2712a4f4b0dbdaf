package quillstone.engine;

import quillstone.index.io.BlockPool;
import quillstone.index.io.Lease;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.search.table.YoungTier;
import quillstone.store.SegmentStore;
import quillstone.store.Snapshot;
import quillstone.store.SnapshotSource;

/**
 * One collection's documents, for searches that no client has asked for. They earn no merge and no
 * young table, and no upkeep yields to them. It counts its shards from 0. Thread-safe.
 */
public final class UnnoticedStore implements SnapshotSource {
  /** With less of its budget free, the pool may not have every block. */
  private static final int FREE_ONE_IN = 8;

  private final CollectionSpec spec;
  private final SegmentStore store;

  UnnoticedStore(CollectionIndex index) {
    spec = index.spec();
    store = index.store();
  }

  public CollectionSpec collection() {
    return spec.startingAt(0).with(store.mapping());
  }

  public ShardSet shards() {
    return store.shards();
  }

  /** Whether it is small enough for a young table. */
  public boolean mayGetTable() {
    return store.size().documents() <= YoungTier.MAX_DOCS;
  }

  /** Otherwise a search would change which blocks are kept. */
  public boolean fitsInMemory() {
    BlockPool pool = store.feed().pool();
    return pool.hasRoomFor(pool.budgetBytes() / FREE_ONE_IN);
  }

  @Override
  public Snapshot pin() {
    return store.feed().pin();
  }

  @Override
  public void suspect(ShardSet shards) {
    store.suspect(shards);
  }

  @Override
  public Lease lease() {
    return store.lease();
  }
}
