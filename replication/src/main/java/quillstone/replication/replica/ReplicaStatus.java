package quillstone.replication.replica;

import java.util.List;
import quillstone.model.cluster.ShardSet;

/**
 * What a data node's replicas are doing.
 *
 * @param serving recovered, and counting in quorums
 * @param recovering held or being copied, but not counting yet
 * @param waits what it is waiting for, in sentences for an operator
 */
public record ReplicaStatus(ShardSet serving, ShardSet recovering, List<String> waits) {}
