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

  public Mark movedTo(NodeId successor) {
    return new Mark(shards, successor, first, inFirst, second, inSecond);
  }

  /** Whether a replica that has all that {@code holder} held at {@code reached} misses nothing. */
  public boolean isMetBy(NodeId holder, LogPosition reached) {
    return (holder.equals(first) && !reached.isBefore(inFirst))
        || (holder.equals(second) && !reached.isBefore(inSecond));
  }

  /**
   * One mark that covers both. If the newer names another holder, that node has replaced the old
   * one, and has recovered all that it held.
   */
  public Mark merge(Mark newer) {
    return new Mark(
        shards.union(newer.shards),
        against,
        newer.first,
        furthest(newer.first, newer.inFirst),
        newer.second,
        furthest(newer.second, newer.inSecond));
  }

  private LogPosition furthest(NodeId holder, LogPosition position) {
    if (holder.equals(first)) {
      return position.max(inFirst);
    }
    return holder.equals(second) ? position.max(inSecond) : position;
  }
}
