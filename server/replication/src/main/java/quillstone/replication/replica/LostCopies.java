package quillstone.replication.replica;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardStore;
import quillstone.replication.log.CopyClaims.Lost;
import quillstone.replication.log.CopyClaims.Unread;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.Pieces;
import quillstone.replication.storage.Holdings;

/**
 * Remembers what the copies that damage took away were good for. Read errors may pass, on all three
 * replicas at once. A copy that the store then gets back whole has all that its seat acknowledged,
 * as after a restart, though the seat has become incomplete. It is part of what the log knows, and
 * so outlasts a restart on the same disk.
 */
final class LostCopies {
  private final ShardStore store;
  private final Holdings holdings;

  LostCopies(ShardStore store, Holdings holdings) {
    this.store = store;
    this.holdings = holdings;
  }

  /** Notes the loss of copies whose seats were not blank, and what they vouched for until then. */
  void note(ShardSet lost, Cursors vouched) {
    Lost known = known();
    holdings.remember(
        new Lost(
            known.shards().union(lost),
            known.cursors().merged(vouched.about(lost)),
            known.unread()));
  }

  /** Takes over what the last process left in a log that is not old. */
  void recall(Lost earlier) {
    note(earlier.shards(), earlier.cursors());
    if (earlier.unread() != null) {
      note(earlier.unread());
    }
  }

  /** Notes a log that may yet be read whole. */
  void note(Unread log) {
    holdings.remember(new Lost(known().shards(), known().cursors(), log));
  }

  @Nullable Unread unreadLog() {
    return known().unread();
  }

  /** That log has proved whole, and these shards have durably taken all of it. */
  void noteLogRead(ShardSet shards, Pieces log, NodeId self) {
    Unread unread = unreadLog();
    if (unread != null) {
      ShardSet sound =
          shards.intersect(unread.shards()).intersect(unread.reliedOn().union(log.lost()));
      note(sound, log.vouched(self));
      restoreCursors(sound);
      Unread earlier = log.earlierLog();
      if (earlier != null && shards.containsAll(unread.shards())) {
        note(earlier.about(unread.shards()));
      }
    }
  }

  void forgetAllBut(ShardSet shards) {
    Lost known = known();
    Unread log = known.unread();
    holdings.remember(
        new Lost(
            known.shards().intersect(shards),
            known.cursors().about(shards),
            log == null || !log.shards().intersects(shards) ? null : log.about(shards)));
  }

  /** The shards that are held again, with all that they had. */
  ShardSet regained() {
    return known().shards().intersect(holdings.held()).intersect(store.undiminished());
  }

  /** Gives those of the shards that are regained their cursors back, before a peer copies them. */
  void restoreCursors(ShardSet shards) {
    holdings.recall(known().cursors().about(regained().intersect(shards)));
  }

  private Lost known() {
    return holdings.knowledge().losses();
  }
}
