package quillstone.replication.replica;

import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * What a data node's replicas are doing.
 *
 * @param serving recovered, and counting in quorums
 * @param recovering held or being copied, but not counting yet
 * @param waits what it is waiting for, in sentences for an operator
 * @param alarms likewise, for what makes it refuse writes or searches
 * @param silentPeers the other replicas of its shards that have left it waiting for seconds
 */
public record ReplicaStatus(
    ShardSet serving,
    ShardSet recovering,
    List<String> waits,
    List<String> alarms,
    List<NodeId> silentPeers) {}
