package quillstone.control.server;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.log.Position;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;

/**
 * Who has sent heartbeats lately. Silence is counted in this controller's own roll calls, not read
 * from its clock, so that its own pause, or a jump of that clock, makes nobody look absent.
 */
public final class Attendance {
  /** A node's latest heartbeat, and what it has been sent since. */
  static final class Attendee {
    final Member member;
    final long boot;
    final List<String> waits;
    final List<HealthProblem> problems;
    final long heardAtRoll;
    Position known;

    Attendee(Request.Heartbeat heartbeat, long roll) {
      member = heartbeat.member();
      boot = heartbeat.boot();
      waits = heartbeat.waits();
      problems = heartbeat.problems();
      known = heartbeat.known();
      heardAtRoll = roll;
    }
  }

  private final ControlSettings settings;
  private final Map<NodeId, Attendee> attendees = new TreeMap<>();
  private long roll;

  public Attendance(ControlSettings settings) {
    this.settings = settings;
  }

  public void heard(Request.Heartbeat heartbeat) {
    attendees.put(heartbeat.member().id(), new Attendee(heartbeat, roll));
  }

  /** Call it once a heartbeat period. It forgets silent nodes that the ledger does not list. */
  public void callRoll(@Nullable Ledger ledger) {
    roll++;
    attendees
        .keySet()
        .removeIf(node -> !isAlive(node) && (ledger == null || !ledger.roster().containsKey(node)));
  }

  /** In order of name. */
  public List<Member> alive() {
    return attendees.values().stream().map(a -> a.member).filter(m -> isAlive(m.id())).toList();
  }

  /** No fewer than are alive. */
  int count() {
    return attendees.size();
  }

  boolean isAlive(NodeId node) {
    return attendees.containsKey(node) && silentNanos(node) < settings.silenceNanos();
  }

  /** Since the node's last heartbeat, or since this controller started. */
  long silentNanos(NodeId node) {
    Attendee attendee = attendees.get(node);
    return (roll - (attendee == null ? 0 : attendee.heardAtRoll)) * settings.heartbeatNanos();
  }

  @Nullable Attendee of(NodeId node) {
    return attendees.get(node);
  }
}
