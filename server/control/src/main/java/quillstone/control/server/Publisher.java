package quillstone.control.server;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.server.Attendance.Attendee;
import quillstone.control.state.Delta;
import quillstone.control.state.History;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Order.Ticket;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.control.wire.UnappliedMarks;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/** Holds the latest ledger, and sends each node the part of it that the node lacks. */
public final class Publisher {
  /** A node that has read, and may need entries that are in the log but not applied yet. */
  private record Reader(Position known, long bound) {}

  /** Longer than any sender waits before it repeats an order. */
  private static final int TICKS_PER_PERIOD = 8;

  private final Network.Port<Reply> replies;
  private final Attendance attendance;
  private final Predicate<Ledger> inDoubt;
  private final Map<NodeId, Reader> readers = new LinkedHashMap<>();

  /** Where each order's sender stood, for those asked in this period and in the one before. */
  private Map<Ticket, Position> askers = new HashMap<>();

  private Map<Ticket, Position> earlierAskers = new HashMap<>();

  private final WholeStates wholeStates;
  private long ticks;
  private Position position = Position.START;
  private @Nullable History history;

  /** No node joins meanwhile: a ledger of the past may list a build that is no longer let in. */
  private boolean replaying = true;

  /** No node joins with a ledger that is {@code inDoubt}. */
  public Publisher(
      Loop loop, Network.Port<Reply> replies, Attendance attendance, Predicate<Ledger> inDoubt) {
    this.inDoubt = inDoubt;
    this.wholeStates = new WholeStates(loop);
    this.replies = replies;
    this.attendance = attendance;
  }

  public Position position() {
    return position;
  }

  public @Nullable Ledger ledger() {
    return history == null ? null : history.ledger();
  }

  public boolean isReplaying() {
    return replaying;
  }

  /** The ledger has reached the end of the log. That holds until a snapshot is loaded. */
  public void endReplay() {
    replaying = false;
  }

  /** Takes the next ledger, answers those who waited for it, and returns who else should hear. */
  public List<NodeId> advance(LedgerMachine.Step step) {
    position = step.position();
    replaying |= !step.continuous();
    Ledger ledger = step.ledger();
    boolean wasInDoubt = history != null && history.ledger().lostAfter() != null;
    List<NodeId> affected = List.of();
    if (ledger == null) {
      history = null;
    } else if (history == null
        || !step.continuous()
        || (wasInDoubt && ledger.lostAfter() == null)) {
      // An adopted state may differ in anything.
      history = new History(position, ledger);
    } else {
      affected = List.copyOf(history.advance(position, ledger));
    }
    step.results().forEach(this::sendOutcome);
    readers.entrySet().removeIf(reader -> release(reader.getKey(), reader.getValue()));
    return affected;
  }

  /** Sends the node whatever is new since it last spoke or was told. */
  public void update(NodeId node, boolean asLeader) {
    Attendee attendee = attendance.of(node);
    if (attendee == null || (attendee.known.equals(Position.START) && !grantsWhole(node))) {
      return;
    }
    Delta delta = delta(node, attendee.known);
    if (delta != null) {
      replies.send(node, new Reply.Update(asLeader, delta));
      attendee.known = attendee.known.max(position);
    }
  }

  /** Tells the nodes that have joined, and so may have commands waiting, of a new leader. */
  public void announceLead() {
    for (Member member : attendance.alive()) {
      Attendee attendee = attendance.of(member.id());
      if (attendee != null && !attendee.known.equals(Position.START)) {
        update(member.id(), true);
      }
    }
  }

  /** Updates a node that the leader has left behind since its last heartbeat, perhaps by a cut. */
  public void updateIfNeglected(NodeId node) {
    Attendee attendee = attendance.of(node);
    if (attendee != null && !attendee.known.reaches(attendee.earlierHeardAt)) {
      update(node, false);
    }
  }

  public void answer(
      NodeId node, Request.Read read, Standing standing, @Nullable UnappliedMarks unapplied) {
    Delta delta = read.known().reaches(position) ? null : delta(node, read.known());
    replies.send(node, new Reply.Reading(read.round(), standing, delta, unapplied));
    if (standing.bound() > Math.max(position.index(), read.known().index())) {
      readers.putIfAbsent(node, new Reader(read.known().max(position), standing.bound()));
    }
  }

  public void awaitOutcome(Request.Submit submit) {
    askers.put(submit.order().ticket(), submit.known());
  }

  /** Call it once a heartbeat period. It forgets orders that their senders no longer repeat. */
  public void tick() {
    wholeStates.tick();
    if (++ticks % TICKS_PER_PERIOD == 0) {
      earlierAskers = askers;
      askers = new HashMap<>();
    }
  }

  private boolean grantsWhole(NodeId node) {
    Ledger ledger = ledger();
    return ledger != null
        && !inDoubt.test(ledger)
        && !replaying
        && ledger.roster().containsKey(node)
        && wholeStates.grant(node, ledger.roster().size());
  }

  private boolean release(NodeId node, Reader reader) {
    if (position.index() < reader.bound) {
      return false;
    }
    Delta delta = delta(node, reader.known);
    if (delta != null) {
      replies.send(node, new Reply.Update(false, delta));
    }
    return true;
  }

  private void sendOutcome(LedgerMachine.Result result) {
    Ticket ticket = result.ticket();
    Position earlier = earlierAskers.remove(ticket);
    Position latest = askers.remove(ticket);
    Position known = latest != null ? latest : earlier;
    Delta delta = known == null ? null : delta(ticket.origin(), known);
    if (delta != null) {
      replies.send(ticket.origin(), new Reply.Outcome(ticket.number(), result.outcome(), delta));
    }
  }

  private @Nullable Delta delta(NodeId node, Position known) {
    if (history == null) {
      return null;
    }
    Ledger.Enrolment enrolment = history.ledger().roster().get(node);
    return enrolment == null ? null : history.since(known, enrolment.member());
  }
}
