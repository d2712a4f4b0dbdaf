package quillstone.control.placement;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import quillstone.control.ControlSettings;
import quillstone.control.Founding;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.CancelMove;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;

/**
 * Chooses the next moves. It keeps nothing between rounds, so any leader carries on from the ledger
 * alone. In order of urgency, it moves replicas off lost nodes, off draining nodes, out of racks
 * that hold a shard twice, and from nodes above their share to nodes below it. Last, it merges
 * small copysets. {@link Absentees} and {@link DiskRoom} hold some of that back. It only proposes:
 * the ledger's rules, and the nodes, make each move safe.
 */
public final class Planner {
  /**
   * One round's decisions.
   *
   * @param stranded nodes whose replicas should move, and have nowhere to go
   * @param lackingBytes by node, the size of those of its replicas for which only room is lacking
   * @param awaited the nodes that would be rebuilt by now, if their rack were not absent
   * @param bytesLeft about how much all the moves that are due have yet to copy
   */
  public record Plan(
      List<Command> commands,
      SortedSet<NodeId> stranded,
      Map<NodeId, Long> lackingBytes,
      List<NodeId> awaited,
      long bytesLeft) {}

  /** One replica of a group, as a thing to give to a node that is below its share. */
  private record Offer(Group group, NodeId donor, List<NodeId> members) {}

  /** A target that has been silent for this long no longer holds up its shards. */
  private static final long CANCEL_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Bounds a round's time on the controller's loop, to about 10 ms. */
  private static final int CANDIDATES_PER_ROUND = 20_000;

  private final Ledger ledger;
  private final PlacementSettings settings;
  private final Absentees absentees;
  private final DiskRoom disks;
  private final NodeQuotas census;
  private final PlannedPlacement picture;
  private final List<Command> commands = new ArrayList<>();
  private final SortedSet<NodeId> stranded = new TreeSet<>();
  private final Map<NodeId, Long> lackingBytes = new TreeMap<>();

  /** The groups from which a move has begun in this round, by their first shard. */
  private final Set<Integer> taken = new HashSet<>();

  private int candidatesWeighed;

  private Planner(Ledger ledger, NodeQuotas census, DiskRoom disks, PlacementSettings settings) {
    this.disks = disks;
    this.absentees = census.absentees();
    this.ledger = ledger;
    this.settings = settings;
    this.census = census;
    this.picture = new PlannedPlacement(ledger.groups().list(), census);
  }

  /**
   * Plans one round.
   *
   * @param copysets how many a node should be in, as {@link Founding} has it
   */
  public static Plan plan(
      Ledger ledger, NodeReports reports, ControlSettings settings, int copysets) {
    List<Group> groups = ledger.groups().list();
    var placement = PlacementSettings.of(ledger.settings(), settings);
    var census = new NodeQuotas(ledger, reports, settings, placement, copysets);
    var planner = new Planner(ledger, census, new DiskRoom(groups, reports.vitals()), placement);
    groups.forEach(planner::cancelIfHopeless);
    groups.forEach(planner::rebuild);
    groups.forEach(planner::drain);
    groups.forEach(planner::spreadOverRacks);
    planner.balance();
    planner.mergeCopysets();
    planner.forgetTheDeparted();
    return new Plan(
        planner.commands,
        planner.stranded,
        planner.lackingBytes,
        planner.absentees.awaitedWithTheirRacks(),
        planner.bytesLeft());
  }

  /** Of each node's replicas, those above its share, or those that are moving if they are more. */
  private long bytesLeft() {
    double bytes = 0;
    for (Group group : ledger.groups().list()) {
      for (NodeId member : group.members()) {
        int above = disks.seatsOf(member) - census.share(member);
        double part =
            group.move() != null && group.move().from().equals(member)
                ? 1
                : above > census.slack(member) ? (double) above / disks.seatsOf(member) : 0;
        bytes += part * group.shards().size() * disks.bytesPerReplica(group);
      }
    }
    return (long) bytes;
  }

  private void cancelIfHopeless(Group group) {
    Group.Move move = group.move();
    if (move == null) {
      return;
    }
    boolean targetIsGone =
        !census.shouldHold(move.to()) || census.isSilentFor(move.to(), CANCEL_AFTER_NANOS);
    boolean holdsUpARepair = !toRebuild(group).isEmpty() && !toRebuild(group).contains(move.from());
    boolean isWaitedForAgain =
        absentees.isOverdue(move.from()) && census.shouldHold(move.from()) && !isLastCopy(group);
    boolean hasFilledUp =
        census.isFull(move.to())
            && disks.replicasThatFit(group, move.to()) == 0
            && !isLastCopy(group);
    if (targetIsGone
        || hasFilledUp
        || holdsUpARepair
        || isWaitedForAgain
        || census.cannotCopy(move.to(), group, move.from())) {
      commands.add(new Command.OnShards(new CancelMove(group.shards())));
    }
  }

  /**
   * Whether it is lost, has lost the data role, or is being drained while it is away or its disk
   * fails.
   */
  private boolean needsRebuilding(NodeId node) {
    return !census.shouldHold(node) && !census.runsReplicas(node);
  }

  /** Nothing holds back the repair of a last copy, though only one member goes for its sake. */
  private List<NodeId> toRebuild(Group group) {
    List<NodeId> gone = group.members().stream().filter(this::needsRebuilding).toList();
    if (!isLastCopy(group)) {
      return absentees.holdsAllMoves() ? List.of() : gone;
    }
    return gone.isEmpty() ? group.members().stream().filter(absentees::isOverdue).toList() : gone;
  }

  private boolean isLastCopy(Group group) {
    return group.seats().stream().filter(census::serves).count() < Group.MAJORITY;
  }

  /** Unlike other moves, a repair makes do with one good copy. */
  private void rebuild(Group group) {
    for (NodeId member : toRebuild(group)) {
      boolean seatMayChange = group.leaving() == null || group.leaving().successor().equals(member);
      if (group.move() == null
          && seatMayChange
          && group.seats().stream().anyMatch(census::serves)) {
        evacuate(group, member, 0);
      }
    }
  }

  private void drain(Group group) {
    for (NodeId member : group.members()) {
      if (!census.shouldHold(member) && isWhole(group)) {
        evacuate(group, member, 0);
      }
    }
  }

  private void spreadOverRacks(Group group) {
    List<NodeId> members = group.members();
    int racks = census.countRacks(members);
    if (racks < census.racksPossible() && isWhole(group)) {
      members.stream()
          .filter(node -> census.countRacks(without(members, node)) == racks)
          .max(comparingInt(this::excess))
          .ifPresent(node -> evacuate(group, node, racks + 1));
    }
  }

  /** Picks the target by racks, then by room, and then so as to make no new copyset. */
  private void evacuate(Group group, NodeId from, int leastRacks) {
    List<NodeId> members = group.members();
    if (!isFree(group) || !mayWeigh(census.targets().size())) {
      return;
    }
    Set<String> racks = new HashSet<>();
    without(members, from).forEach(node -> racks.add(census.rack(node)));
    Comparator<NodeId> preference =
        Comparator.<NodeId, Boolean>comparing(to -> !racks.contains(census.rack(to)))
            .thenComparing(to -> room(to) > 0)
            .thenComparing(to -> room(to) > 0 && makesNoCopyset(members, from, to))
            .thenComparing(picture::canReceive)
            .thenComparingInt(this::room);
    List<NodeId> reached =
        census.targets().stream()
            .filter(n -> !members.contains(n) && !census.cannotCopy(n, group, from))
            .toList();
    NodeId to =
        reached.stream()
            .filter(n -> disks.replicasThatFit(group, n) > 0)
            .max(preference)
            // The figures for room may be wrong, and a last copy cannot wait for better ones.
            .or(() -> isLastCopy(group) ? reached.stream().max(preference) : Optional.empty())
            .orElse(null);
    if (reached.isEmpty()) {
      stranded.add(from);
    } else if (to == null) {
      lackingBytes.merge(from, group.shards().size() * disks.bytesPerReplica(group), Long::sum);
    } else if (picture.canReceive(to)
        && census.countRacks(PlannedPlacement.replaced(members, from, to)) >= leastRacks) {
      begin(group, from, to, room(to) > 0 ? room(to) : settings.shardsPerMove());
    }
  }

  private void balance() {
    List<NodeId> targets = census.targets();
    if (targets.stream().allMatch(node -> Math.abs(excess(node)) <= census.slack(node))) {
      return;
    }
    var offers = new ArrayList<Offer>();
    for (Group group : ledger.groups().list()) {
      List<NodeId> members = PlannedPlacement.futureMembers(group);
      if (members.stream().allMatch(node -> census.shouldHold(node) && census.isAlive(node))) {
        members.stream()
            .filter(node -> excess(node) > 0)
            .forEach(donor -> offers.add(new Offer(group, donor, members)));
      }
    }
    targets.stream()
        .filter(node -> excess(node) < 0 && picture.canReceive(node) && !absentees.isHeld(node))
        .sorted(comparingInt(this::excess))
        .takeWhile(_ -> mayWeigh(offers.size()))
        .forEach(receiver -> fill(receiver, offers));
  }

  /**
   * Takes from where it makes no new copyset and none too large, or else from one that is too
   * large, or from the smallest, which it may take over whole. It waits if that one is moving, so
   * three new nodes follow one another into one copyset.
   */
  private void fill(NodeId to, List<Offer> offers) {
    Comparator<Offer> preference =
        Comparator.<Offer, Boolean>comparing(offer -> roomAfter(offer, to) > 0)
            .thenComparing(offer -> makesNoCopyset(offer.members, offer.donor, to))
            .thenComparing(offer -> roomIn(offer.members) < 0)
            .thenComparingInt(offer -> -picture.copysetSize(offer.members))
            .thenComparing(offer -> isWhole(offer.group) && isFree(offer.group))
            .thenComparingInt(offer -> excess(offer.donor));
    offers.stream()
        .filter(offer -> worthMoving(offer, to) > 0 && keepsItsRacks(offer, to))
        .filter(offer -> !census.cannotCopy(to, offer.group, offer.donor))
        .filter(offer -> disks.replicasThatFit(offer.group, to) > 0)
        .max(preference)
        .filter(offer -> isWhole(offer.group) && isFree(offer.group) && picture.canReceive(to))
        .ifPresent(offer -> begin(offer.group, offer.donor, to, worthMoving(offer, to)));
  }

  /** Never more than half the gap, so that every move evens the load and balancing ends. */
  private int worthMoving(Offer offer, NodeId to) {
    int surplus = excess(offer.donor);
    int deficit = -excess(to);
    if (offer.members.contains(to)
        || (surplus <= census.slack(offer.donor) && deficit <= census.slack(to))) {
      return 0;
    }
    int even = (picture.load(offer.donor) - picture.load(to)) / 2;
    int room = roomAfter(offer, to);
    return Math.min(Math.min(surplus, deficit), room > 0 ? Math.min(room, even) : even);
  }

  private int roomAfter(Offer offer, NodeId to) {
    return roomIn(PlannedPlacement.replaced(offer.members, offer.donor, to));
  }

  private int roomIn(List<NodeId> members) {
    return census.roomInCopyset(members, picture.copysetSize(members));
  }

  /** One move at a time, and only while all is well. */
  private void mergeCopysets() {
    List<Group> groups = ledger.groups().list();
    if (!census.spreads()
        || !commands.isEmpty()
        || ledger.featureVersion() < FeatureVersion.ROLLOUTS
        || !groups.stream().allMatch(this::isWhole)
        || !groups.stream()
            .allMatch(group -> group.members().stream().allMatch(census::shouldHold))) {
      return;
    }
    List<Copyset> copysets = ledger.groups().copysets();
    if (census.areTooMany(copysets.size(), ledger.catalog().shards().size())) {
      new CopysetMerger(census, picture)
          .next(copysets, settings.shardsPerMove())
          .filter(move -> groups.stream().allMatch(group -> allows(group, move)))
          .ifPresent(move -> commands.add(new Command.OnShards(move)));
    }
  }

  private boolean allows(Group group, BeginMove move) {
    return !group.shards().intersects(move.shards())
        || (!absentees.isHeld(move.to())
            && !census.cannotCopy(move.to(), group, move.from())
            && disks.replicasThatFit(group, move.to()) >= move.shards().size());
  }

  private boolean keepsItsRacks(Offer offer, NodeId to) {
    return census.countRacks(PlannedPlacement.replaced(offer.members, offer.donor, to))
        >= census.countRacks(offer.members);
  }

  /**
   * One that was not drained stays listed, since it is expected back, unless it has never had data
   * and holds back the feature version.
   */
  private void forgetTheDeparted() {
    int spoken =
        FeatureVersion.of(
            ledger.roster().values().stream()
                .map(Ledger.Enrolment::member)
                .filter(member -> !census.isLost(member.id())));
    ledger
        .roster()
        .forEach(
            (node, enrolment) -> {
              boolean outdated =
                  !enrolment.member().has(Role.DATA)
                      && !ledger.shards().logs().containsKey(node)
                      && enrolment.member().featureVersion() < spoken;
              if (census.isLost(node)
                  && (enrolment.draining() || outdated)
                  && !enrolment.member().has(Role.CONTROLLER)
                  && ledger.groups().list().stream().noneMatch(group -> group.concerns(node))) {
                commands.add(new Command.Forget(node));
              }
            });
  }

  private void begin(Group group, NodeId from, NodeId to, int wanted) {
    int count =
        Math.clamp(disks.replicasThatFit(group, to), 1, Math.min(wanted, settings.shardsPerMove()));
    ShardSet shards = inProportion(group.shards(), count);
    var move = new BeginMove(shards, from, to);
    taken.add(group.shards().next(0));
    picture.begin(group.members(), move);
    disks.promise(group, to, shards.size());
    commands.add(new Command.OnShards(move));
  }

  /**
   * So many of the shards, with each collection's in proportion. Loads count shards, whose sizes
   * differ between collections, so the lowest numbers alone would shift only the oldest one's.
   */
  private ShardSet inProportion(ShardSet shards, int count) {
    ShardSet chosen = ShardSet.EMPTY;
    int passed = 0;
    for (CollectionEntry collection : ledger.catalog().entries()) {
      ShardSet own = shards.intersect(collection.shards());
      passed += own.size();
      long due = (long) passed * count / shards.size() - chosen.size();
      chosen = chosen.union(ShardSet.of(own.stream().limit(due).toArray()));
    }
    return chosen;
  }

  private boolean mayWeigh(int candidates) {
    if (candidatesWeighed >= CANDIDATES_PER_ROUND) {
      return false;
    }
    candidatesWeighed += candidates;
    return true;
  }

  /** A move that is not a repair waits until it puts no majority at risk, and for any hold. */
  private boolean isWhole(Group group) {
    return !group.moving()
        && group.seats().stream()
            .allMatch(seat -> census.serves(seat) && !absentees.isHeld(seat.node()));
  }

  private boolean isFree(Group group) {
    return !taken.contains(group.shards().next(0))
        && group.members().stream().allMatch(n -> !census.runsReplicas(n) || picture.canSend(n));
  }

  private boolean makesNoCopyset(List<NodeId> members, NodeId from, NodeId to) {
    return picture.copysetSize(PlannedPlacement.replaced(members, from, to)) > 0;
  }

  private int excess(NodeId node) {
    return picture.load(node) - census.share(node);
  }

  private int room(NodeId node) {
    return census.slack(node) - excess(node);
  }

  private static List<NodeId> without(List<NodeId> members, NodeId node) {
    return members.stream().filter(member -> !member.equals(node)).toList();
  }
}
