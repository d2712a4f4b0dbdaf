package quillstone.control.status;

import java.util.List;
import java.util.function.Function;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.wire.Added;

/**
 * A node's own word on whether it can do its part, since its heartbeat alone shows only that its
 * process runs. Health, leaves to stop and the choice of controllers all judge a node by this.
 *
 * @param diskFails whether its disk is stalled or refuses writes
 * @param silentPeers the other replicas of its shards that have left it waiting for seconds
 * @param diskFull whether it is at its reserve, and so refuses puts
 * @param logStuck whether its controller cannot open its log, or is a voter that follows no leader
 */
public record Fitness(
    boolean diskFails,
    List<NodeId> silentPeers,
    @Added(1) boolean diskFull,
    @Added(2) boolean logStuck) {
  public static final Fitness SOUND = new Fitness(false, List.of());

  public Fitness(boolean diskFails, List<NodeId> silentPeers) {
    this(diskFails, silentPeers, false, false);
  }

  /** Whether a node that is up with this fitness can help the controllers to commit. */
  public boolean letsVote(Member node) {
    return node.has(Role.CONTROLLER) && !diskFails && !logStuck;
  }

  /** Whether two of these replicas, which are up, can store a write and answer each other. */
  public static boolean haveWorkingPair(List<NodeId> replicas, Function<NodeId, Fitness> of) {
    List<NodeId> storing = replicas.stream().filter(it -> !of.apply(it).diskFails).toList();
    for (NodeId one : storing) {
      for (NodeId other : storing) {
        if (!one.equals(other)
            && !of.apply(one).silentPeers.contains(other)
            && !of.apply(other).silentPeers.contains(one)) {
          return true;
        }
      }
    }
    return false;
  }
}
