package quillstone.replication.replica;

import java.util.function.Consumer;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.Cursors.Cursor;
import quillstone.replication.message.Scope;

/**
 * Advances a group's {@link quillstone.replication.storage.DecidedVersions}, by the pulls that are
 * made anyway.
 *
 * <p>A peer that has reached a position in this log has its versions, and tells every later claim
 * of them. If it then has no open promise, each rival that it promised is in its own log, and a
 * pull brings that here. It takes both peers, serving, in one view.
 */
final class DecisionWatch {
  private final ReplicaContext local;
  private final Scope scope;

  /** For each peer, the position in this node's log up to which it has been shown no rival. */
  private Cursors cleared = Cursors.NONE;

  DecisionWatch(ReplicaContext local, Scope scope) {
    this.local = local;
    this.scope = scope;
  }

  /** Call it as a pull begins. The result takes its {@link Pull.Result#uncontested} shards. */
  Consumer<ShardSet> pullBegins(NodeId peer) {
    Cursor place = local.peerPlaces.of(peer, scope);
    return shards -> {
      cleared = cleared.raised(peer, shards, place.position());
      for (Cursor other : cleared.entries()) {
        if (!other.node().equals(peer)) {
          Cursor lesser = other.position().isBefore(place.position()) ? other : place;
          local.intake.decided().advance(shards.intersect(other.shards()), lesser.position());
        }
      }
    };
  }
}
