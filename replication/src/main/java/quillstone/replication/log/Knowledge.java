package quillstone.replication.log;

import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

/**
 * What a node can say of its own copies.
 *
 * @param cursors each says: this disk durably holds all that the other node held at that position
 * @param recovered the shards that have recovered in this boot
 */
public record Knowledge(Cursors cursors, ShardSet recovered) {
  public static final Knowledge NONE = new Knowledge(Cursors.NONE, ShardSet.EMPTY);

  /**
   * The cursors, with the node's own log among them.
   *
   * <p>Positions of a boot count only for shards that have recovered in it. Otherwise a node that
   * was wiped, copied a little and crashed again would seem to be past every mark of its old life.
   */
  public Cursors vouchedAt(NodeId self, LogPosition logEnd) {
    return cursors.raised(self, recovered, logEnd);
  }

  public Knowledge with(Cursors newCursors) {
    return new Knowledge(newCursors, recovered);
  }

  public Knowledge withRecovered(ShardSet shards) {
    return new Knowledge(cursors, recovered.union(shards));
  }

  public Knowledge without(ShardSet shards) {
    return new Knowledge(cursors.without(shards, _ -> true), recovered.minus(shards));
  }
}
