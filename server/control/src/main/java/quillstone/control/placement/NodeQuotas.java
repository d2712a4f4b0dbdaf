package quillstone.control.placement;

import static java.util.Objects.requireNonNull;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import quillstone.control.ControlSettings;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.state.Ledger;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/** Which nodes should hold replicas, and how many each. */
final class NodeQuotas {
  /** Giving a move up throws away what it has copied, so a short cut or stall is sat out. */
  private static final long HINDERED_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<NodeId, Enrolment> roster;
  private final NodeReports reports;
  private final ControlSettings settings;
  private final Map<NodeId, Integer> shares;
  private final List<NodeId> targets;
  private final List<Member> holders;
  private final int copysetsPerNode;
  private final int racks;
  private final Absentees absentees;

  NodeQuotas(
      Ledger ledger,
      NodeReports reports,
      ControlSettings settings,
      PlacementSettings placement,
      int copysets) {
    this.roster = ledger.roster();
    this.reports = reports;
    this.settings = settings;
    absentees = new Absentees(ledger, reports.silentNanos(), this::isAlive, placement);
    holders =
        roster.values().stream().map(Enrolment::member).filter(m -> shouldHold(m.id())).toList();
    shares =
        holders.size() < REPLICAS
            ? Map.of()
            : Layout.shares(ledger.catalog().shards().size(), holders);
    copysetsPerNode = Layout.copysetsPerNode(copysets, holders.size());
    targets = holders.stream().map(Member::id).filter(this::isAlive).toList();
    racks = countRacks(targets);
  }

  /** The nodes that can take replicas now, in order of name. */
  List<NodeId> targets() {
    return targets;
  }

  boolean isAlive(NodeId node) {
    return !isSilentFor(node, settings.silenceNanos());
  }

  boolean isLost(NodeId node) {
    return absentees.isLost(node);
  }

  Absentees absentees() {
    return absentees;
  }

  boolean isSilentFor(NodeId node, long nanos) {
    return reports.silentNanos().applyAsLong(node) >= nanos;
  }

  boolean shouldHold(NodeId node) {
    Enrolment enrolment = roster.get(node);
    return enrolment != null && enrolment.takesReplicas() && !isLost(node);
  }

  boolean serves(Seat seat) {
    return seat.serving() && runsReplicas(seat.node());
  }

  /**
   * A node that has lost the data role, or its disk, keeps its seats as they were, and does nothing
   * for them.
   */
  boolean runsReplicas(NodeId node) {
    Enrolment enrolment = roster.get(node);
    return isAlive(node)
        && !hasFailedDisk(node)
        && enrolment != null
        && enrolment.member().has(Role.DATA);
  }

  private boolean hasFailedDisk(NodeId node) {
    return reports.failingNanos().applyAsLong(node) >= HINDERED_NANOS;
  }

  boolean isFull(NodeId node) {
    return reports.isFull().test(node);
  }

  /**
   * Whether the target's disk has long taken no write, or it has long had no answer from any member
   * that it could copy the seat from.
   */
  boolean cannotCopy(NodeId target, Group group, NodeId from) {
    if (hasFailedDisk(target)) {
      return true;
    }
    boolean hasSource = false;
    for (Seat seat : group.seats()) {
      if (!seat.node().equals(from) && serves(seat)) {
        if (reports.unansweredNanos().applyAsLong(target, seat.node()) < HINDERED_NANOS) {
          return false;
        }
        hasSource = true;
      }
    }
    return hasSource;
  }

  int share(NodeId node) {
    return shares.getOrDefault(node, 0);
  }

  /** How far from its share a node may be before that is worth a move, and a copyset more. */
  int slack(NodeId node) {
    return slackOf(share(node));
  }

  static int slackOf(int share) {
    return share / 10;
  }

  /** Whether a node's load should be spread over several copysets. */
  boolean spreads() {
    return copysetsPerNode > 1;
  }

  /** How many more shards these nodes may share, so that each stays in enough other copysets. */
  int roomInCopyset(List<NodeId> members, int shards) {
    int share = members.stream().mapToInt(this::share).max().orElse(0);
    return spreads() ? Math.ceilDiv(5 * share, 4 * copysetsPerNode) - shards : Integer.MAX_VALUE;
  }

  /** Whether so many copysets are more than are wanted, and than a first placement would have. */
  boolean areTooMany(int copysets, int shards) {
    return holders.size() >= REPLICAS
        && REPLICAS * copysets > copysetsPerNode * holders.size()
        && copysets > Layout.place(shards, holders, copysetsPerNode).size();
  }

  int countRacks(List<NodeId> nodes) {
    return (int) nodes.stream().map(this::rack).distinct().count();
  }

  /** How many racks a shard could span on the nodes that are up. */
  int racksPossible() {
    return Math.min(racks, REPLICAS);
  }

  String rack(NodeId node) {
    return requireNonNull(roster.get(node)).member().rack();
  }
}
