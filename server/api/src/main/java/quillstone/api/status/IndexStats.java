package quillstone.api.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.ClusterStatus.Snapshot;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.StoreSize;

/**
 * The state and size of one index.
 *
 * @param reporting how many of its replicas are in the total
 * @param total null if no replica reports, or the caller sees the index through a filter
 * @param documents null unless a search has counted them all
 */
record IndexStats(
    CollectionEntry entry,
    Health.Colour health,
    int reporting,
    @Nullable StoreSize total,
    @Nullable Long documents) {
  static final int COPIES = 3;

  static IndexStats of(
      Index index, Snapshot cluster, Map<NodeId, NodeUsage> usages, @Nullable Long documents) {
    CollectionEntry entry = index.entry();
    int reporting = 0;
    StoreSize total = StoreSize.NONE;
    for (Node node : cluster.nodes()) {
      NodeUsage usage = usages.get(node.id());
      int replicas = node.assigned().intersect(entry.shards()).size();
      if (usage != null && replicas > 0) {
        reporting += replicas;
        total = total.plus(usage.sizeOf(entry));
      }
    }
    return new IndexStats(
        entry,
        new Health(cluster, List.of(entry)).colour(),
        reporting,
        reporting > 0 && index.filter().isEmpty() ? total : null,
        documents);
  }

  int shards() {
    return entry.spec().shardCount();
  }

  /** No replica is a primary, so this is the mean size of one copy of every shard. */
  @Nullable StoreSize primaries() {
    return total == null ? null : total.times(shards() / (double) reporting);
  }
}
