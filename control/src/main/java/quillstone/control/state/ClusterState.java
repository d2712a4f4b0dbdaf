package quillstone.control.state;

import java.util.List;
import quillstone.control.log.Position;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;

/** What the controllers had agreed by one position of their log. Immutable. */
public interface ClusterState {
  Position position();

  Archive archive();

  List<Member> members();

  /** The same instance for as long as its revision stays the same. */
  ShardMap shardMap();

  /** The shards whose state has changed since the older state. */
  ShardSet changedSince(ClusterState older);
}
