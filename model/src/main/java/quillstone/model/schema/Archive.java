package quillstone.model.schema;

import quillstone.model.cluster.ShardSet;

/** The one collection that a cluster serves. Fixed when the cluster is created. */
public record Archive(String name, int shardCount, Mapping mapping) {
  public Archive {
    if (shardCount < 1 || shardCount > ShardSet.MAX_SHARDS) {
      throw new IllegalArgumentException(
          "the shard count must be from 1 to " + ShardSet.MAX_SHARDS + ", not " + shardCount);
    }
  }
}
