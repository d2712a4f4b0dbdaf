package quillstone.replication.replica;

import java.util.Map;
import java.util.TreeMap;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.Placement;
import quillstone.replication.log.Cursors;
import quillstone.replication.message.Scope;

/**
 * How far serving peers have followed this node's log. One that asks for what comes after a
 * position has all that this node held there, durable and searchable. That is known for one view
 * only, since a peer that restarts or loses its copy begins another.
 */
final class PeerPlaces {
  private final NodeId self;
  private final Placement placement;
  private final Map<Long, Cursors> byView = new TreeMap<>();

  PeerPlaces(NodeId self, Placement placement) {
    this.self = self;
    this.placement = placement;
  }

  void note(NodeId peer, Scope scope, LogPosition place) {
    if (!byView.containsKey(scope.view())) {
      byView.keySet().retainAll(placement.groups().list().stream().map(Group::view).toList());
    }
    byView.put(scope.view(), placesIn(scope.view()).raised(peer, scope.shards(), place));
  }

  /** The least that the peer has reached in the scope's shards. */
  Cursors.Cursor of(NodeId peer, Scope scope) {
    return placesIn(scope.view()).earliest(peer, scope.shards());
  }

  /** The position that every other member has reached in these shards of the group. */
  LogPosition reachedByAll(Group group, ShardSet shards) {
    return group.members().stream()
        .filter(node -> !node.equals(self))
        .map(node -> placesIn(group.view()).earliest(node, shards).position())
        .min(LogPosition::compareTo)
        .orElseThrow();
  }

  private Cursors placesIn(long view) {
    return byView.getOrDefault(view, Cursors.NONE);
  }
}
