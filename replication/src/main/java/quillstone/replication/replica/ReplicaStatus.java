package quillstone.replication.replica;

import java.util.List;
import quillstone.model.cluster.ShardSet;

/**
 * What a data node's replicas are doing.
 *
 * @param serving recovered, and counting in quorums
 * @param recovering held or being copied, but not counting yet
 * @param waits what it is waiting for, in sentences for an operator
 * @param alarms likewise, for what makes it refuse writes
 */
public record ReplicaStatus(
    ShardSet serving, ShardSet recovering, List<String> waits, List<String> alarms) {}
