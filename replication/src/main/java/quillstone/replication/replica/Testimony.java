package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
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
final class Testimony {
  private final NodeId self;
  private final ShardSet shards;
  private final Seat own;
  private final TreeSet<NodeId> copied = new TreeSet<>();
  private final List<Seat> witnesses = new ArrayList<>();

  Testimony(NodeId self, ShardSet shards, Group group) {
    this.self = self;
    this.shards = shards;
    this.own = requireNonNull(group.seatOf(self));
  }

  /** Notes a whole copy, and the source's seat, if it has one, as it was before the copy began. */
  void copied(NodeId source, @Nullable Seat before) {
    copied.add(source);
    if (before != null && before.status() != Status.INCOMPLETE) {
      witnesses.removeIf(seat -> seat.node().equals(source));
      witnesses.add(before);
    }
  }

  boolean hasCopied(NodeId source) {
    return copied.contains(source);
  }

  /** The shards that have recovered. */
  ShardSet recovered(Group group, Cursors cursors) {
    if (own.status() == Status.TRUSTED) {
      return shards;
    }
    if (!oldQuorumIsGone(group)) {
      return ShardSet.EMPTY;
    }
    ShardSet witnessed = ShardSet.EMPTY;
    for (Seat witness : witnesses) {
      witnessed = witnessed.union(reachingMarkOf(witness, cursors));
    }
    if (own.status() == Status.INCOMPLETE) {
      // A newcomer may be judged on evidence that names the member before it, so it starts clean.
      return witnessed.intersect(reachingMarkOf(own, cursors));
    }
    return witnessed.union(lastSoundCopy(group, cursors));
  }

  /**
   * A newcomer counts only once it has copied from two of the three old members, who then know its
   * view. Otherwise the two that do not could go on proving each other fresh.
   */
  private boolean oldQuorumIsGone(Group group) {
    boolean newcomer = group.leaving() != null && group.leaving().successor().equals(self);
    return !newcomer || copied.size() >= Group.MAJORITY;
  }

  /** With both other members copied and no mark unmet, there is nothing more to be learnt. */
  private ShardSet lastSoundCopy(Group group, Cursors cursors) {
    ShardSet sound = shards;
    for (Seat seat : group.seats()) {
      if (!seat.node().equals(self) && !copied.contains(seat.node())) {
        return ShardSet.EMPTY;
      }
      sound = sound.intersect(reachingMarkOf(seat, cursors));
    }
    return sound;
  }

  private ShardSet reachingMarkOf(Seat seat, Cursors cursors) {
    return seat.mark() == null ? shards : shards.minus(cursors.shortOf(seat.mark()));
  }
}
