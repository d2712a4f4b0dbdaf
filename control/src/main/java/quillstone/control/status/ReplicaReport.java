package quillstone.control.status;

import quillstone.model.cluster.ShardSet;

/**
 * What a data node says of its replicas.
 *
 * @param serving recovered, and counting in quorums
 * @param recovering held or being copied, but not counting yet
 */
public record ReplicaReport(ShardSet serving, ShardSet recovering) {
  public static final ReplicaReport NONE = new ReplicaReport(ShardSet.EMPTY, ShardSet.EMPTY);
}
