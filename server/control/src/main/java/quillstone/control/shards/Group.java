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
 */
public record Group(
    ShardSet shards,
    long view,
    List<Seat> seats,
    @Nullable Move move,
    @Nullable Handover leaving,
    boolean overridden,
    @Added(1) List<NodeId> leftOut) {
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
    return new Group(shards.intersect(wanted), view, narrowed, move, leaving, overridden, leftOut);
  }

  public Group inView(long newView) {
    return new Group(shards, newView, seats, move, leaving, overridden, leftOut);
  }

  Group with(@Nullable Move newMove, @Nullable Handover newLeaving) {
    return new Group(shards, view, seats, newMove, newLeaving, overridden, leftOut);
  }

  Group withOverride(boolean on) {
    return new Group(shards, view, seats, move, leaving, on, leftOut);
  }

  Group withLeftOut(List<NodeId> nodes) {
    return new Group(shards, view, seats, move, leaving, overridden, nodes);
  }

  Group withSeats(UnaryOperator<Seat> edit) {
    return new Group(
        shards, view, seats.stream().map(edit).toList(), move, leaving, overridden, leftOut);
  }

  Group withSeat(NodeId node, UnaryOperator<Seat> edit) {
    return withSeats(seat -> seat.node().equals(node) ? edit.apply(seat) : seat);
  }

  /** Whether nothing but the members sets this group apart from another. */
  boolean atRest() {
    return !moving() && seats.stream().allMatch(seat -> seat.serving() && seat.mark() == null);
  }
}
