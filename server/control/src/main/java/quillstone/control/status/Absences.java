package quillstone.control.status;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import quillstone.control.ControlSettings;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.NodeId;

/**
 * Whether the controllers agree that nodes are away. They do if a majority can tell who is up, and
 * no controller that answers hears those nodes. Nothing less is ground for an override.
 */
public final class Absences {
  private final Map<NodeId, NodeId> hearers = new HashMap<>();
  private final boolean majorityCanTell;

  /**
   * @param answers by controller
   * @param controllers how many the cluster has
   */
  public Absences(
      SortedMap<NodeId, PackedStatus> answers, int controllers, ControlSettings settings) {
    // Each calls its roll at another moment. One that is about to find a node away must not dispute
    // a death that the leader has just found.
    long recentMillis =
        TimeUnit.NANOSECONDS.toMillis(settings.silenceNanos() - 2 * settings.heartbeatNanos());
    answers.forEach(
        (controller, answer) -> {
          for (NodeStatus node : answer.nodes()) {
            if (node.alive() && node.silentMillis() < recentMillis) {
              hearers.putIfAbsent(node.member().id(), controller);
            }
          }
        });
    majorityCanTell =
        answers.values().stream().filter(answer -> answer.summary().leader() != null).count()
            > controllers / 2;
  }

  /** Why these nodes, which the leader does not hear, may not be given up, if that is so. */
  public Optional<String> doubtAbout(Collection<NodeId> nodes) {
    for (NodeId node : nodes) {
      NodeId hearer = hearers.get(node);
      if (hearer != null) {
        return Optional.of(
            "controller %s hears %s, so it is up: mend its link to the controllers' leader"
                .formatted(hearer, node));
      }
    }
    return majorityCanTell
        ? Optional.empty()
        : Optional.of("no majority of the controllers has said which nodes it hears");
  }

  /** The advice as the operator is to read it. */
  public String word(Advice advice) {
    if (advice.remedy().isEmpty()) {
      return advice.situation();
    }
    return advice.situation()
        + doubtAbout(advice.givenUp()).map(doubt -> "; but " + doubt).orElse(advice.remedy());
  }
}
