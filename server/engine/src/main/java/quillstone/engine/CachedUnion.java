package quillstone.engine;

import java.util.List;
import java.util.function.Function;
import quillstone.model.cluster.ShardSet;
import quillstone.store.SegmentStore;

/**
 * Some shards of every open store, by their numbers in the cluster. Replication asks for them with
 * every write, and they seldom change.
 */
final class CachedUnion {
  private final OpenCollections open;
  private final Function<SegmentStore, ShardSet> ofStore;
  private List<CollectionIndex> indexes = List.of();
  private ShardSet[] parts = {};
  private ShardSet union = ShardSet.EMPTY;

  CachedUnion(OpenCollections open, Function<SegmentStore, ShardSet> ofStore) {
    this.open = open;
    this.ofStore = ofStore;
  }

  @SuppressWarnings("ReferenceEquality") // The list is replaced whenever it changes.
  synchronized ShardSet get() {
    List<CollectionIndex> now = open.all();
    boolean same = now == indexes;
    indexes = now;
    parts = same ? parts : new ShardSet[now.size()];
    for (int i = 0; i < parts.length; i++) {
      ShardSet part = ofStore.apply(now.get(i).store());
      same &= part.equals(parts[i]);
      parts[i] = part;
    }
    if (!same) {
      union = ShardSet.EMPTY;
      for (int i = 0; i < parts.length; i++) {
        union = union.union(now.get(i).outward(parts[i]));
      }
    }
    return union;
  }
}
