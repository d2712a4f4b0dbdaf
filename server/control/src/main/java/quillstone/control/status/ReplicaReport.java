package quillstone.control.status;

import quillstone.model.cluster.ShardSet;

/**
 * The replicas that a node should hold.
 *
 * @param serving recovered since the node last started, and counting in quorums
 * @param recovering the rest of its own, and those on their way to it
 */
public record ReplicaReport(ShardSet serving, ShardSet recovering) {
  public static final ReplicaReport NONE = new ReplicaReport(ShardSet.EMPTY, ShardSet.EMPTY);

  public ReplicaReport plus(ReplicaReport other) {
    return new ReplicaReport(serving.union(other.serving), recovering.union(other.recovering));
  }
}
