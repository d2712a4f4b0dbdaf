package quillstone.control.status;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * A data node's own word on whether its replicas can do their part. Its heartbeat alone shows only
 * that its process runs.
 *
 * @param diskFails whether its disk is stalled or refuses writes
 * @param silentPeers the other replicas of its shards that have left it waiting for seconds
 */
public record Fitness(boolean diskFails, List<NodeId> silentPeers) {
  public static final Fitness SOUND = new Fitness(false, List.of());
}
