package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.Seat.Status;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.log.Cursors;

/**
 * Judges whether a recovering replica holds every write that its seat ever acknowledged.
 *
 * <p>Its own disk may be old, so it needs a <em>witness</em>: another member, not known to have
 * lost anything, whose whole state it has copied in this view. Having seen this view, the witness
 * takes no part in older ones. So every write settled before is in that state, or is covered by the
 * mark against the witness, which the replica's cursors must then reach. If the witness's disk is
 * the old one, this replica's is sound, unless two disks went back at once and unnoticed.
 */
final class RecoveryProof {
  private final NodeId self;
  private final ShardSet shards;
  private final Seat own;

  /** Each node whose whole state was copied, with its seat as it was before that copy began. */
  private final TreeMap<NodeId, Optional<Seat>> copied = new TreeMap<>();

  RecoveryProof(NodeId self, ShardSet shards, Group group) {
    this(self, shards, requireNonNull(group.seatOf(self)));
  }

  private RecoveryProof(NodeId self, ShardSet shards, Seat own) {
    this.self = self;
    this.shards = shards;
    this.own = own;
  }

  /** What is known so far of some of the shards, to which a copy of just those may be added. */
  RecoveryProof about(ShardSet some) {
    var part = new RecoveryProof(self, some, own);
    part.copied.putAll(copied);
    return part;
  }

  /** Notes a whole copy. The former member has no seat. */
  void copied(NodeId source, @Nullable Seat before) {
    copied.put(source, Optional.ofNullable(before));
  }

  boolean hasCopied(NodeId source) {
    return copied.containsKey(source);
  }

  /** The shards that have recovered. */
  ShardSet recovered(Group group, Cursors cursors) {
    if (own.status() == Status.TRUSTED) {
      return shards;
    }
    ShardSet witnessed = ShardSet.EMPTY;
    for (Seat seat : copiedSeats()) {
      if (seat.status() != Status.INCOMPLETE) {
        witnessed = witnessed.union(reachingMarkOf(seat, cursors));
      }
    }
    if (own.status() != Status.INCOMPLETE) {
      return witnessed.union(lastSoundCopy(group, cursors));
    }
    // A newcomer may be judged on evidence that marks the member before it, so it starts clean.
    witnessed = witnessed.intersect(reachingMarkOf(own, cursors));
    return isNewcomerIn(group) ? witnessed.intersect(takenOver(cursors)) : witnessed;
  }

  boolean isNewcomerIn(Group group) {
    return group.leaving() != null && group.leaving().successor().equals(self);
  }

  /**
   * The same for those shards whose copy is known to have all that this seat acknowledged. They do
   * without a witness as those of a restarted replica do.
   */
  ShardSet recoveredAmong(ShardSet regained, Group group, Cursors cursors) {
    return regained.intersect(lastSoundCopy(group, cursors));
  }

  /**
   * A newcomer counts only once it has copied from two of the three old members. They then know its
   * view, so no two are left who could go on proving each other fresh. And it has no sound copy of
   * its own to set against a witness whose disk is old, so it must reach the marks of both.
   */
  private ShardSet takenOver(Cursors cursors) {
    ShardSet taken = copied.size() >= Group.MAJORITY ? shards : ShardSet.EMPTY;
    for (Seat seat : copiedSeats()) {
      taken = taken.intersect(reachingMarkOf(seat, cursors));
    }
    return taken;
  }

  /** With both other members copied and no mark unmet, there is nothing more to be learnt. */
  private ShardSet lastSoundCopy(Group group, Cursors cursors) {
    if (!group.members().stream().allMatch(node -> node.equals(self) || hasCopied(node))) {
      return ShardSet.EMPTY;
    }
    ShardSet sound = reachingMarkOf(own, cursors);
    for (Seat seat : copiedSeats()) {
      sound = sound.intersect(reachingMarkOf(seat, cursors));
    }
    return sound;
  }

  private List<Seat> copiedSeats() {
    return copied.values().stream().flatMap(Optional::stream).toList();
  }

  private ShardSet reachingMarkOf(Seat seat, Cursors cursors) {
    return seat.mark() == null ? shards : shards.minus(cursors.shortOf(seat.mark()));
  }
}
