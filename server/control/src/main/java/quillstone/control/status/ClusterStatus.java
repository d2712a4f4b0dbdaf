package quillstone.control.status;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.Hold;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;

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
    List<HealthProblem> problems,
    @Added(1) List<Hold> holds) {
  /** One with no holds. */
  public ClusterStatus(
      @Nullable NodeId leader,
      List<NodeStatus> nodes,
      List<String> waits,
      List<HealthProblem> problems) {
    this(leader, nodes, waits, problems, List.of());
  }

  /**
   * One node.
   *
   * @param silentMillis since its last heartbeat, or since the controller started
   * @param replicas say nothing of the present unless it is alive
   * @param unexamined null unless it is a data node that is up and has yet to say what its disk
   *     has. Then the shards that it once purged, since that disk may be an old one
   * @param leaving the shards whose replicas are moving off it, or null if there are none
   * @param process see {@link Vitals}
   * @param unready whether it has yet to do the whole part of one of its roles
   * @param unfitness null while it is sound. Use {@link #fitness}
   * @param unreached the nodes that are up, but that its coordinator or controller does not hear
   */
  public record NodeStatus(
      Member member,
      boolean alive,
      long silentMillis,
      boolean draining,
      ReplicaReport replicas,
      @Added(1) @Nullable ShardSet unexamined,
      @Added(2) @Nullable ShardSet leaving,
      @Added(3) long process,
      @Added(4) boolean unready,
      @Added(5) @Nullable Fitness unfitness,
      @Added(6) List<NodeId> unreached) {
    public Fitness fitness() {
      return requireNonNullElse(unfitness, Fitness.SOUND);
    }
  }

  /** The shards whose text a starting node may have, though it is no former holder of them yet. */
  public ShardSet unexamined() {
    return ShardSet.unionOf(nodes, node -> requireNonNullElse(node.unexamined, ShardSet.EMPTY));
  }

  public Set<NodeId> alive() {
    return nodes.stream()
        .filter(NodeStatus::alive)
        .map(node -> node.member().id())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The shards that at least so many live nodes serve: 1 to search, 2 to write, 3 when whole. */
  public ShardSet servedBy(int replicas) {
    // At each place, the shards that at least so many of the nodes so far serve.
    var served = new ArrayList<>(Collections.nCopies(replicas + 1, ShardSet.EMPTY));
    served.set(0, ShardSet.ALL);
    for (NodeStatus node : nodes) {
      for (int count = node.alive() ? replicas : 0; count > 0; count--) {
        served.set(
            count,
            served.get(count).union(served.get(count - 1).intersect(node.replicas().serving())));
      }
    }
    return served.getLast();
  }
}
