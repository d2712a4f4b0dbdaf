package quillstone.control.shards;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;

/**
 * Shards that share their members, view and marks.
 *
 * <p>A move has two phases. While {@code move} is set, its target copies the shards and is no
 * member. Then it takes the seat, and the node that it replaced is {@code leaving} until the
 * newcomer has recovered.
 *
 * @param seats three, in order of name
 * @param overridden whether the operator has given up on a lost majority, until a new one serves
 * @param leftOut the nodes that held these shards at an override, in order of name. Each may have
 *     the last copies of writes, seat or no seat, until the members have taken all that it has
 * @param epoch of writes that name no version: the view of the latest override, or 0
 * @param versionedEpoch of writes that name one. It stays an override behind while copies are left
 *     out, so that an old version which is replayed still yields to a higher one among those
 * @param lastMerge rises above any other group's whenever a node ceases to be left out. So a
 *     coordinator can tell that copies came back, even if it never saw them left out
 */
public record Group(
    ShardSet shards,
    long view,
    List<Seat> seats,
    @Nullable Move move,
    @Nullable Handover leaving,
    boolean overridden,
    @Added(1) List<NodeId> leftOut,
    @Added(2) long epoch,
    @Added(3) long versionedEpoch,
    @Added(4) long lastMerge) {
  public static final int REPLICAS = 3;
  public static final int MAJORITY = 2;

  /** A replica on its way to another node. */
  public record Move(NodeId from, NodeId to) {}

  /** A former member, and the member that took its seat and does not count yet. */
  public record Handover(NodeId former, NodeId successor) {}

  public Group {
    seats = seats.stream().sorted(Comparator.comparing(Seat::node)).toList();
    leftOut = leftOut.stream().distinct().sorted().toList();
    if (seats.stream().map(Seat::node).distinct().count() != REPLICAS) {
      throw new IllegalArgumentException("a shard needs three different nodes, not " + seats);
    }
  }

  /** One that has never had an override. */
  public Group(
      ShardSet shards,
      long view,
      List<Seat> seats,
      @Nullable Move move,
      @Nullable Handover leaving,
      boolean overridden,
      List<NodeId> leftOut) {
    this(shards, view, seats, move, leaving, overridden, leftOut, 0, 0, 0);
  }

  public List<NodeId> members() {
    return List.of(seats.get(0).node(), seats.get(1).node(), seats.get(2).node());
  }

  public @Nullable Seat seatOf(NodeId node) {
    for (Seat seat : seats) {
      if (seat.node().equals(node)) {
        return seat;
      }
    }
    return null;
  }

  public int servingCount() {
    return (int) seats.stream().filter(Seat::serving).count();
  }

  public boolean isIncoming(NodeId node) {
    return move != null && move.to().equals(node);
  }

  /** Whether the node should hold these shards: as a member, or on its way in or out. */
  public boolean concerns(NodeId node) {
    return seatOf(node) != null
        || isIncoming(node)
        || (leaving != null && leaving.former().equals(node));
  }

  /** The nodes that it {@link #concerns}. */
  public List<NodeId> holders() {
    var nodes = new ArrayList<>(members());
    if (move != null) {
      nodes.add(move.to());
    }
    if (leaving != null) {
      nodes.add(leaving.former());
    }
    return nodes;
  }

  /** Its {@link #holders}, and any other nodes that are left out. */
  public List<NodeId> involved() {
    return Stream.concat(holders().stream(), leftOut.stream()).distinct().toList();
  }

  /** Its shards if the node's seat serves, and otherwise none. */
  public ShardSet servedBy(NodeId node) {
    Seat seat = seatOf(node);
    return seat != null && seat.serving() ? shards : ShardSet.EMPTY;
  }

  /** Whether a move has begun and not finished. */
  public boolean moving() {
    return move != null || leaving != null;
  }

  /** The part of this group that lies within the given shards. */
  Group about(ShardSet wanted) {
    ShardSet rest = shards.minus(wanted);
    List<Seat> narrowed = seats.stream().map(seat -> seat.withoutMarksOn(rest)).toList();
    return new Group(
        shards.intersect(wanted),
        view,
        narrowed,
        move,
        leaving,
        overridden,
        leftOut,
        epoch,
        versionedEpoch,
        lastMerge);
  }

  public Group inView(long newView) {
    return new Group(
        shards,
        newView,
        seats,
        move,
        leaving,
        overridden,
        leftOut,
        epoch,
        versionedEpoch,
        lastMerge);
  }

  Group with(@Nullable Move newMove, @Nullable Handover newLeaving) {
    return new Group(
        shards,
        view,
        seats,
        newMove,
        newLeaving,
        overridden,
        leftOut,
        epoch,
        versionedEpoch,
        lastMerge);
  }

  Group withOverride(boolean on) {
    return new Group(
        shards, view, seats, move, leaving, on, leftOut, epoch, versionedEpoch, lastMerge);
  }

  Group withLeftOut(List<NodeId> nodes) {
    return new Group(
        shards, view, seats, move, leaving, overridden, nodes, epoch, versionedEpoch, lastMerge);
  }

  /** Epochs change only with the view, so that all coordinators of one view agree on them. */
  Group inEpochs(long newView, long plain, long versioned) {
    return new Group(
        shards, newView, seats, move, leaving, overridden, leftOut, plain, versioned, lastMerge);
  }

  /**
   * This group in a view that begins an epoch. Nothing was written in that of an override which has
   * not led to a majority, so versioned writes need not catch up with it.
   */
  Group inNewEpoch(long newView) {
    long previous = overridden ? versionedEpoch : epoch;
    return inEpochs(newView, newView, leftOut.isEmpty() ? newView : previous);
  }

  /** This group once the node has nothing left to hand over. It takes the view only if it must. */
  Group withoutLeftOut(NodeId node, long newView, long merge) {
    List<NodeId> rest = leftOut.stream().filter(each -> !each.equals(node)).toList();
    var after =
        new Group(
            shards, view, seats, move, leaving, overridden, rest, epoch, versionedEpoch, merge);
    return after.leftOut.isEmpty() && versionedEpoch != epoch
        ? after.inEpochs(newView, epoch, epoch)
        : after;
  }

  /** Joins two groups at rest with the same seats. Neither's epochs may fall. */
  Group mergedWith(Group other, long newView) {
    return new Group(
        shards.union(other.shards),
        newView,
        seats,
        null,
        null,
        false,
        leftOut,
        Math.max(epoch, other.epoch),
        Math.max(versionedEpoch, other.versionedEpoch),
        Math.max(lastMerge, other.lastMerge));
  }

  Group withSeats(UnaryOperator<Seat> edit) {
    return new Group(
        shards,
        view,
        seats.stream().map(edit).toList(),
        move,
        leaving,
        overridden,
        leftOut,
        epoch,
        versionedEpoch,
        lastMerge);
  }

  Group withSeat(NodeId node, UnaryOperator<Seat> edit) {
    return withSeats(seat -> seat.node().equals(node) ? edit.apply(seat) : seat);
  }

  /** Whether nothing but the members sets this group apart from another. */
  boolean atRest() {
    return !moving() && seats.stream().allMatch(seat -> seat.serving() && seat.mark() == null);
  }
}
