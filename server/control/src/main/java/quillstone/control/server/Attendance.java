package quillstone.control.server;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.log.Position;
import quillstone.control.placement.NodeReports;
import quillstone.control.shards.ShardLedger;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.status.Fitness;
import quillstone.control.status.Vitals;
import quillstone.control.wire.Order;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

/**
 * Who has sent heartbeats lately. Silence is counted in this controller's own roll calls, not read
 * from its clock, so that its own pause, or a jump of that clock, makes nobody look absent.
 */
public final class Attendance {
  /** A node's latest heartbeat, and what it has been sent since. */
  static final class Attendee {
    final Member member;
    final long boot;
    final long era;
    final LogPosition logEnd;
    final List<String> waits;
    final List<HealthProblem> problems;
    final Fitness fitness;

    /** The roll at which each of its silent peers was first named. */
    final Map<NodeId, Long> silentSinceRoll = new TreeMap<>();

    final List<NodeId> unreached;
    final long heapBytes;
    final Vitals vitals;
    final boolean hasKeptState;
    final long heardAtRoll;

    /** The first roll since which it has been unfit to vote, or -1 if it is fit. */
    final long unfitSinceRoll;

    /** The same for its disk. */
    final long failingSinceRoll;

    Position known;

    /** The groups' revision at the roll call before this heartbeat. */
    long revision;

    /** Whether the ledger has made up for its falling silent before it had a boot number. */
    boolean suspected;

    /** Where this controller stood at this heartbeat, and at the one before. */
    final Position heardAt;

    final Position earlierHeardAt;

    Attendee(
        Request.Heartbeat heartbeat, long roll, Position position, @Nullable Attendee earlier) {
      heardAt = position;
      earlierHeardAt = earlier == null ? Position.START : earlier.heardAt;
      logEnd = heartbeat.logEnd();
      member = heartbeat.member();
      boot = heartbeat.boot();
      era = heartbeat.known().era();
      waits = heartbeat.waits();
      problems = heartbeat.problems();
      fitness = requireNonNullElse(heartbeat.fitness(), Fitness.SOUND);
      for (NodeId peer : fitness.silentPeers()) {
        silentSinceRoll.put(
            peer, earlier == null ? roll : earlier.silentSinceRoll.getOrDefault(peer, roll));
      }
      unreached = heartbeat.unreached();
      heapBytes = heartbeat.heapBytes();
      vitals = requireNonNullElse(heartbeat.vitals(), Vitals.UNKNOWN);
      hasKeptState = heartbeat.kept() != null;
      known = heartbeat.known();
      heardAtRoll = roll;
      unfitSinceRoll =
          since(!fitness.letsVote(member), earlier == null ? -1 : earlier.unfitSinceRoll, roll);
      failingSinceRoll =
          since(fitness.diskFails(), earlier == null ? -1 : earlier.failingSinceRoll, roll);
    }

    private static long since(boolean holds, long earlierRoll, long roll) {
      return !holds ? -1 : earlierRoll >= 0 ? earlierRoll : roll;
    }
  }

  private final ControlSettings settings;
  private final Map<NodeId, Attendee> attendees = new TreeMap<>();
  private long roll;
  private long revision;
  private long listeningSinceRoll;

  public Attendance(ControlSettings settings) {
    this.settings = settings;
  }

  public void heard(Request.Heartbeat heartbeat, Position position) {
    NodeId node = heartbeat.member().id();
    var attendee = new Attendee(heartbeat, roll, position, attendees.get(node));
    attendee.revision = revision;
    attendees.put(node, attendee);
  }

  /**
   * The shards that a data node once purged, while it may have started on a disk from before and
   * the ledger does not say so. A process has a boot number only once the ledger knows its disk.
   */
  @Nullable ShardSet unexaminedAt(NodeId node, ShardLedger ledger) {
    Attendee attendee = attendees.get(node);
    boolean starting = attendee != null && attendee.boot == 0 && attendee.member.has(Role.DATA);
    return attendee != null
            && starting
            && (isAlive(attendee)
                || (!attendee.suspected && !ledger.hasStartedSince(node, attendee.revision + 1)))
        ? ledger.purgedBy(node)
        : null;
  }

  /** The nodes that fell silent as they started, and that the ledger has yet to suspect. */
  List<NodeId> silencedWhileStarting(ShardLedger ledger) {
    var nodes = new ArrayList<NodeId>();
    attendees.forEach(
        (node, attendee) -> {
          ShardSet purged = isAlive(attendee) ? null : unexaminedAt(node, ledger);
          if (purged != null) {
            ShardSet held = ledger.groups().holders(purged).getOrDefault(node, ShardSet.EMPTY);
            attendee.suspected =
                ledger.formerHolders().shardsOf(node).union(held).containsAll(purged);
            if (!attendee.suspected) {
              nodes.add(node);
            }
          }
        });
    return nodes;
  }

  /** Call it once a heartbeat period. It forgets silent nodes that the ledger does not list. */
  public void callRoll(@Nullable Ledger ledger) {
    roll++;
    listeningSinceRoll = ledger == null ? roll : listeningSinceRoll;
    revision = ledger == null ? 0 : ledger.groups().revision();
    List<NodeId> unexamined = ledger == null ? List.of() : silencedWhileStarting(ledger.shards());
    attendees
        .values()
        .removeIf(
            a ->
                !isAlive(a)
                    && !unexamined.contains(a.member.id())
                    && (ledger == null || !ledger.roster().containsKey(a.member.id())));
  }

  /** In order of name. */
  public List<Member> alive() {
    return attendees.values().stream().filter(this::isAlive).map(a -> a.member).toList();
  }

  /** The order, with the smallest heap of any node, present or away, in place of its sender's. */
  public Order withSmallestHeap(Order order) {
    if (!(order.command() instanceof Command.OnCollections change)) {
      return order;
    }
    long smallest =
        attendees.values().stream()
            .mapToLong(attendee -> attendee.heapBytes)
            .filter(bytes -> bytes > 0)
            .reduce(change.heapBytes(), Math::min);
    return new Order(
        order.ticket(), new Command.OnCollections(change.command(), smallest), order.basis());
  }

  /** The ends of the nodes' logs that lie past what the ledger has. */
  Map<NodeId, LogPosition> unrecordedLogEnds(ShardLedger ledger) {
    var ends = new TreeMap<NodeId, LogPosition>();
    attendees.forEach(
        (node, attendee) -> {
          if (ledger.isNews(node, attendee.logEnd)) {
            ends.put(node, attendee.logEnd);
          }
        });
    return ends;
  }

  boolean runsController(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee != null && isAlive(attendee) && attendee.member.has(Role.CONTROLLER);
  }

  boolean isFitToVote(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee != null && isAlive(attendee) && attendee.unfitSinceRoll < 0;
  }

  /** For how long the node has been away, or up but unfit to vote. */
  long voteMissedNanos(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee == null || attendee.unfitSinceRoll < 0
        ? silentNanos(node)
        : (roll - attendee.unfitSinceRoll) * settings.heartbeatNanos();
  }

  boolean hasKeptState(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee != null && isAlive(attendee) && attendee.hasKeptState;
  }

  boolean isAlive(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee != null && isAlive(attendee);
  }

  private boolean isAlive(Attendee attendee) {
    return (roll - attendee.heardAtRoll) * settings.heartbeatNanos() < settings.silenceNanos();
  }

  /** Since the node's last heartbeat, or since this controller began to expect any. */
  long silentNanos(NodeId node) {
    Attendee attendee = attendees.get(node);
    return (roll - (attendee == null ? listeningSinceRoll : attendee.heardAtRoll))
        * settings.heartbeatNanos();
  }

  NodeReports reports() {
    return new NodeReports(
        this::silentNanos, this::unansweredNanos, this::failingNanos, this::isFull, this::vitalsOf);
  }

  private long failingNanos(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee == null || attendee.failingSinceRoll < 0
        ? 0
        : (roll - attendee.failingSinceRoll) * settings.heartbeatNanos();
  }

  private boolean isFull(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee != null && attendee.fitness.diskFull();
  }

  /** For how long the node has said that the peer does not answer it, or 0. */
  long unansweredNanos(NodeId node, NodeId peer) {
    Attendee attendee = attendees.get(node);
    long since = attendee == null ? roll : attendee.silentSinceRoll.getOrDefault(peer, roll);
    return (roll - since) * settings.heartbeatNanos();
  }

  /** As the node last gave them, though it may be away since. */
  Vitals vitalsOf(NodeId node) {
    Attendee attendee = attendees.get(node);
    return attendee == null ? Vitals.UNKNOWN : attendee.vitals;
  }

  /** The time of day by the middle one of the live nodes' clocks, or 0 if none has told it. */
  long clockMillis() {
    long[] clocks =
        attendees.values().stream()
            .filter(this::isAlive)
            .mapToLong(a -> a.vitals.clockMillis())
            .filter(millis -> millis != 0)
            .sorted()
            .toArray();
    return clocks.length == 0 ? 0 : clocks[(clocks.length - 1) / 2];
  }

  @Nullable Attendee of(NodeId node) {
    return attendees.get(node);
  }
}
