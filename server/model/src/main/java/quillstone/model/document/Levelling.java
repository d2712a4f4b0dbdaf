package quillstone.model.document;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * What became of {@link Documents#level}.
 *
 * @param sources the replicas that answered, each in one run of its node
 * @param complete whether all that they held is settled
 * @param exhaustive whether, besides, every replica answered, so that none has a write that may yet
 *     spread
 */
public record Levelling(List<Source> sources, boolean complete, boolean exhaustive) {
  public Levelling(List<Source> sources, boolean complete) {
    this(sources, complete, /* exhaustive= */ false);
  }

  /** A node, from one start to the next. */
  public record Source(NodeId node, long boot) {}
}
