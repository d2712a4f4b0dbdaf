package quillstone.model.freshness;

import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * Says that a node misses something in these shards that both its peers' logs hold by these
 * positions.
 */
public record Mark(
    ShardSet shards,
    NodeId against,
    NodeId first,
    LogPosition inFirst,
    NodeId second,
    LogPosition inSecond) {
  public Mark about(ShardSet wanted) {
    return new Mark(shards.intersect(wanted), against, first, inFirst, second, inSecond);
  }
}
