package quillstone.model.search;

import quillstone.model.cluster.ShardSet;

/** The shards that a proven replica searched in full. */
public record Coverage(int shardCount, ShardSet covered) {
  public ShardSet missing() {
    return ShardSet.range(0, shardCount).minus(covered);
  }

  public boolean partial() {
    return covered.size() < shardCount;
  }
}
