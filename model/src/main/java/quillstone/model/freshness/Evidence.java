package quillstone.model.freshness;

import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Tag;

/** What travels with a batch of queries so that replicas can prove themselves fresh. */
public sealed interface Evidence {
  /** The part that concerns these shards. */
  Evidence about(ShardSet shards);

  /** The shards of which the node is likely to be behind, for routing to avoid. */
  ShardSet doubts(NodeId node);

  /** The marks as read from the controllers after the queries arrived. */
  @Tag(1)
  record ByMarks(long mapRevision, List<Mark> marks) implements Evidence {
    @Override
    public Evidence about(ShardSet shards) {
      return marks.isEmpty()
          ? this
          : new ByMarks(
              mapRevision,
              marks.stream()
                  .filter(m -> m.shards().intersects(shards))
                  .map(m -> m.about(shards))
                  .toList());
    }

    @Override
    public ShardSet doubts(NodeId node) {
      ShardSet marked = ShardSet.EMPTY;
      for (Mark mark : marks) {
        if (mark.against().equals(node)) {
          marked = marked.union(mark.shards());
        }
      }
      return marked;
    }
  }

  /** The controllers did not answer in time, so each replica must ask a peer. */
  @Tag(2)
  record ByPeer() implements Evidence {
    @Override
    public Evidence about(ShardSet shards) {
      return this;
    }

    @Override
    public ShardSet doubts(NodeId node) {
      return ShardSet.EMPTY;
    }
  }
}
