package quillstone.model.cluster;

import java.util.List;

/**
 * Where every shard's replicas live. The copysets hold each shard exactly once.
 *
 * @param revision rises with every change of members or views, and not with marks
 */
public record ShardMap(long revision, List<Member> members, List<Copyset> copysets) {
  /** The shards that live on the same three nodes. */
  public record Copyset(List<NodeId> nodes, ShardSet shards) {}

  public ShardSet allShards() {
    return ShardSet.unionOf(copysets, Copyset::shards);
  }
}
