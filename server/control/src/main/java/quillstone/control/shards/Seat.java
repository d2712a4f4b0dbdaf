package quillstone.control.shards;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Mark;
import quillstone.model.wire.Tag;

/**
 * One of a group's three replicas.
 *
 * @param boot the node's latest start, or 0 before its first
 * @param mark what this replica may be missing
 */
public record Seat(NodeId node, long boot, Status status, @Nullable Mark mark) {
  /** What is known of a replica's copy. */
  public enum Status {
    /** Has never served, so it has acknowledged nothing that it could have lost. */
    @Tag(0)
    NEW,
    /** Counts in quorums and may prove itself fresh. */
    @Tag(1)
    SERVING,
    /** Started again, on a disk that is not known to be old. */
    @Tag(2)
    RESTARTED,
    /** Is known to lack writes that this seat once acknowledged: an old disk, or a new member. */
    @Tag(3)
    INCOMPLETE,
    /** Declared by the operator to be as good a copy as there is. */
    @Tag(4)
    TRUSTED
  }

  public boolean serving() {
    return status == Status.SERVING;
  }

  /** Whether nobody relies on anything that this replica holds. */
  public boolean blank() {
    return status == Status.NEW || status == Status.INCOMPLETE;
  }

  Seat with(Status newStatus) {
    return new Seat(node, boot, newStatus, mark);
  }

  /** This seat after its node has started, with or without the copy that it had. */
  Seat booted(long newBoot, boolean intact) {
    Status after =
        switch (status) {
          case NEW, INCOMPLETE -> status;
          case SERVING, RESTARTED -> intact ? Status.RESTARTED : Status.INCOMPLETE;
          case TRUSTED -> intact ? Status.TRUSTED : Status.INCOMPLETE;
        };
    return new Seat(node, newBoot, after, mark);
  }

  Seat marked(Mark added) {
    return new Seat(node, boot, status, mark == null ? added : mark.merge(added));
  }

  Seat withoutMarksOn(ShardSet shards) {
    if (mark == null || !mark.shards().intersects(shards)) {
      return this;
    }
    ShardSet left = mark.shards().minus(shards);
    return new Seat(node, boot, status, left.isEmpty() ? null : mark.about(left));
  }

  /** The seat of a new member, which inherits the marks: it must make up for them too. */
  Seat handedTo(NodeId successor, long successorBoot) {
    return new Seat(
        successor, successorBoot, Status.INCOMPLETE, mark == null ? null : mark.movedTo(successor));
  }
}
