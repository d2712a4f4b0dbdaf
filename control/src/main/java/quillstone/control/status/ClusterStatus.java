package quillstone.control.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;

/**
 * The cluster as one controller sees it.
 *
 * @param leader the controllers' leader, or null while there is none
 * @param nodes in order of name
 * @param waits what the cluster is waiting for, in sentences for an operator
 */
public record ClusterStatus(@Nullable NodeId leader, List<NodeStatus> nodes, List<String> waits) {
  /**
   * One node.
   *
   * @param silentMillis since its last heartbeat, or since the controller started
   * @param replicas its last report, which says nothing of the present unless it is alive
   */
  public record NodeStatus(
      Member member, boolean alive, long silentMillis, boolean draining, ReplicaReport replicas) {}
}
