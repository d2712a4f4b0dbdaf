package quillstone.control.status;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * The cluster as the controllers see it.
 *
 * @param leader the controllers' leader, or null while there is none or they have only just started
 * @param nodes in order of name
 * @param waits what the cluster is waiting for, in sentences for an operator
 * @param problems what keeps health from green, apart from replicas that do not serve
 */
public record ClusterStatus(
    @Nullable NodeId leader,
    List<NodeStatus> nodes,
    List<String> waits,
    List<HealthProblem> problems) {
  /**
   * One node.
   *
   * @param silentMillis since its last heartbeat, or since the controller started
   * @param replicas say nothing of the present unless it is alive
   */
  public record NodeStatus(
      Member member, boolean alive, long silentMillis, boolean draining, ReplicaReport replicas) {}

  public Set<NodeId> alive() {
    return nodes.stream()
        .filter(NodeStatus::alive)
        .map(node -> node.member().id())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The shards that at least so many live nodes serve: 1 to search, 2 to write, 3 when whole. */
  public ShardSet servedBy(int replicas) {
    int[] counts = new int[ShardSet.MAX_SHARDS];
    var enough = new BitSet();
    nodes.stream()
        .filter(NodeStatus::alive)
        .flatMapToInt(node -> node.replicas().serving().stream())
        .forEach(shard -> enough.set(shard, ++counts[shard] >= replicas));
    return ShardSet.copyOf(enough);
  }
}
