package quillstone.model.document;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * What became of {@link Documents#level} or {@link Documents#levelAll}.
 *
 * @param sources the replicas that answered, each in one run of its node
 * @param complete whether all that they held is settled
 * @param absent the nodes that it still waited for when its time was up
 */
public record Levelling(List<Source> sources, boolean complete, List<NodeId> absent) {
  public Levelling(List<Source> sources, boolean complete) {
    this(sources, complete, List.of());
  }

  /** A node, from one start to the next. */
  public record Source(NodeId node, long boot) {}
}
