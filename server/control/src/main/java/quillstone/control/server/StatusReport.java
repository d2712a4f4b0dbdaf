package quillstone.control.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.server.Attendance.Attendee;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.control.state.Restore;
import quillstone.control.status.Advice;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.control.status.Fitness;
import quillstone.control.status.PackedStatus;
import quillstone.control.status.ReplicaReport;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;

/** Puts the ledger and the heartbeats together for an operator. */
public final class StatusReport {
  private static final int MAX_OF_A_KIND = 10;

  private final Attendance attendance;
  private final long era;

  private final Map<NodeId, ShardSet> plannedMoves;

  /**
   * @param plannedMoves by their sources, those that the planner last knew of
   */
  public StatusReport(Attendance attendance, long era, Map<NodeId, ShardSet> plannedMoves) {
    this.plannedMoves = plannedMoves;
    this.attendance = attendance;
    this.era = era;
  }

  public PackedStatus of(
      @Nullable NodeId leader,
      @Nullable Ledger ledger,
      List<String> waits,
      List<HealthProblem> ofControllers) {
    List<HealthProblem> problems =
        Stream.of(
                ofControllers.stream(),
                problemsOfRestore(ledger),
                problemsOfUpgrade(ledger),
                problemsOfOverrides(ledger),
                problemsOfNodes(),
                problemsOfLinks(),
                problemsOfGroups(ledger),
                problemsOfCoordinators(ledger))
            .flatMap(each -> each)
            .toList();
    if (ledger == null) {
      List<NodeStatus> heard =
          attendance.alive().stream()
              .map(member -> describe(new Enrolment(member, false), ReplicaReport.NONE, null, null))
              .toList();
      return PackedStatus.of(new ClusterStatus(leader, heard, waits, problems), List.of());
    }
    Map<NodeId, ReplicaReport> replicas = replicas(ledger);
    Map<NodeId, ShardSet> moves = Caretaker.movesIn(ledger.groups());
    plannedMoves.forEach((node, shards) -> moves.merge(node, shards, ShardSet::union));
    List<NodeStatus> nodes =
        ledger.roster().values().stream()
            .map(
                e ->
                    describe(
                        e,
                        replicas.getOrDefault(e.member().id(), ReplicaReport.NONE),
                        attendance.unexaminedAt(e.member().id(), ledger.shards()),
                        moves.get(e.member().id())))
            .toList();
    var all = new ArrayList<>(waits);
    var advice = new ArrayList<Advice>();
    // Without a leader this ledger may be an old snapshot.
    if (leader != null) {
      ledger.groups().list().stream()
          .filter(this::lacksMajority)
          .limit(MAX_OF_A_KIND)
          .forEach(group -> advice.add(describeWait(group)));
      attendance.alive().stream()
          .flatMap(member -> waitsOf(member.id()))
          .limit(MAX_OF_A_KIND)
          .forEach(all::add);
      all.addAll(describeMoves(ledger, moves));
      ledger.shards().formerHolders().replacedByNode().keySet().stream()
          .limit(MAX_OF_A_KIND)
          .map(StatusReport::describeReplacement)
          .forEach(all::add);
      ledger.shards().formerHolders().byNode().keySet().stream()
          .filter(node -> !attendance.isAlive(node))
          .limit(MAX_OF_A_KIND)
          .forEach(node -> advice.add(describeAbsence(node, ledger)));
    }
    return PackedStatus.of(new ClusterStatus(leader, nodes, all, problems, ledger.holds()), advice);
  }

  /** The worst come first, so that the limit cannot change the colour. */
  private Stream<HealthProblem> problemsOfNodes() {
    return attendance.alive().stream()
        .flatMap(member -> problemsOf(member.id()))
        .sorted(HealthProblem.WORST_FIRST)
        .limit(MAX_OF_A_KIND);
  }

  private Stream<HealthProblem> problemsOf(NodeId node) {
    return requireNonNull(attendance.of(node)).problems.stream()
        .map(problem -> new HealthProblem(problem.severity(), node + ": " + problem.description()));
  }

  /** A peer that is away has a warning of its own. */
  private Stream<HealthProblem> problemsOfLinks() {
    return attendance.alive().stream()
        .map(Member::id)
        .flatMap(
            node ->
                Stream.concat(fitnessOf(node).silentPeers().stream(), unreachedBy(node).stream())
                    .distinct()
                    .filter(attendance::isAlive)
                    .map(
                        peer ->
                            "%s gets no answer from %s, though both are up".formatted(node, peer)))
        .limit(MAX_OF_A_KIND)
        .map(HealthProblem::yellow);
  }

  private Stream<HealthProblem> problemsOfGroups(@Nullable Ledger ledger) {
    if (ledger == null) {
      return Stream.empty();
    }
    return ledger.groups().list().stream()
        .filter(group -> !lacksMajority(group) && !hasWorkingPair(group))
        .limit(MAX_OF_A_KIND)
        .map(
            group ->
                HealthProblem.red(
                    "shards %s have no majority that works: no two of %s can store a write and answer each other"
                        .formatted(group.shards(), group.members())));
  }

  private Stream<HealthProblem> problemsOfCoordinators(@Nullable Ledger ledger) {
    if (ledger == null) {
      return Stream.empty();
    }
    return attendance.alive().stream()
        .filter(member -> member.has(Role.COORDINATOR))
        .map(Member::id)
        .filter(node -> !unreachedBy(node).isEmpty())
        .flatMap(node -> problemsOfWrites(node, ledger.groups().list()))
        .limit(MAX_OF_A_KIND);
  }

  private Stream<HealthProblem> problemsOfWrites(NodeId coordinator, List<Group> groups) {
    Predicate<Seat> reached =
        seat -> isPresent(seat) && !unreachedBy(coordinator).contains(seat.node());
    return groups.stream()
        .filter(group -> !lacksMajority(group))
        .filter(group -> group.seats().stream().filter(reached).count() < Group.MAJORITY)
        .map(
            group ->
                HealthProblem.red(
                    "writes through %s to shards %s fail: they reach no two of %s"
                        .formatted(coordinator, group.shards(), group.members())));
  }

  private List<NodeId> unreachedBy(NodeId node) {
    return requireNonNull(attendance.of(node)).unreached;
  }

  private boolean hasWorkingPair(Group group) {
    return Fitness.haveWorkingPair(
        group.seats().stream().filter(this::isPresent).map(Seat::node).toList(), this::fitnessOf);
  }

  private Fitness fitnessOf(NodeId node) {
    Attendee attendee = attendance.of(node);
    return attendee == null ? Fitness.SOUND : attendee.fitness;
  }

  private static Stream<HealthProblem> problemsOfRestore(@Nullable Ledger ledger) {
    return ledger == null
        ? Stream.empty()
        : ledger.catalog().entries().stream()
            .filter(entry -> entry.isListed() && ledger.restorationOf(entry.id()).running())
            .limit(MAX_OF_A_KIND)
            .map(entry -> describeRestore(entry, ledger.restorationOf(entry.id()).restore()));
  }

  private static HealthProblem describeRestore(
      CollectionEntry collection, @Nullable Restore restore) {
    String subject = collection.id() == 0 ? "the cluster" : "[" + collection.name() + "]";
    String progress =
        restore == null
            ? subject + " waits for `quillstone restore`"
            : "a restore%s has finished %d of the backup's %d shards"
                .formatted(
                    collection.id() == 0 ? "" : " of " + subject,
                    restore.finished().size(),
                    restore.parts());
    return HealthProblem.yellow(
        progress + ", and refuses writes without a version until the restore ends");
  }

  /** Swaps and jobs are refused meanwhile. After a loss, each node has yet to say what it has. */
  private Stream<HealthProblem> problemsOfOverrides(@Nullable Ledger ledger) {
    if (ledger == null) {
      return Stream.empty();
    }
    return attendance.alive().stream()
        .filter(member -> member.has(Role.DATA))
        .map(Member::id)
        .filter(
            node ->
                ledger.groups().followAcceptedLoss()
                    ? ledger.shards().mayHaveLeftOut(node)
                    : !ledger.groups().leftOutAt(node).isEmpty())
        .limit(MAX_OF_A_KIND)
        .map(
            node ->
                HealthProblem.yellow(
                    node + " may have writes that an override or an upgrade has left out"));
  }

  /** Once all the nodes that are up have been upgraded, nothing else would show what is left. */
  private Stream<HealthProblem> problemsOfUpgrade(@Nullable Ledger ledger) {
    if (ledger == null) {
      return Stream.empty();
    }
    int spoken = FeatureVersion.of(attendance.alive().stream());
    return ledger.roster().values().stream()
        .map(Enrolment::member)
        .filter(member -> member.featureVersion() < spoken && !attendance.isAlive(member.id()))
        .limit(MAX_OF_A_KIND)
        .map(
            member ->
                HealthProblem.yellow(
                    "%1$s is away, and last ran an older release, so the cluster cannot use feature version %2$d: start it with this release, or run `quillstone drain %1$s`"
                        .formatted(member.id(), spoken)));
  }

  private static Advice describeAbsence(NodeId node, Ledger ledger) {
    String remedy =
        ledger.shards().mayHaveLeftOut(node)
            ? "start it with the data role, since an override may have left out writes that only it has. To give those up,"
            : "start it, or";
    return new Advice(
        node
            + " is away, and new receipts of shards that it once held do not say erased while its disk may have the text",
        ": %s wipe its disk and run `quillstone override wiped %s%s`"
            .formatted(
                remedy,
                node,
                ledger.shards().formerHolders().replacedByNode().containsKey(node)
                    ? " --absent"
                    : ""),
        List.of(node));
  }

  private static String describeReplacement(NodeId node) {
    return "%1$s has a new data folder, and new receipts of shards that the old one held do not say erased while that may have the text: wipe or destroy it, and run `quillstone override wiped %1$s --replaced`"
        .formatted(node);
  }

  private Stream<String> waitsOf(NodeId node) {
    return requireNonNull(attendance.of(node)).waits.stream().map(wait -> node + ": " + wait);
  }

  private static List<String> describeMoves(Ledger ledger, Map<NodeId, ShardSet> moves) {
    var sentences = new ArrayList<String>();
    ledger.roster().values().stream()
        .filter(Enrolment::draining)
        .forEach(node -> sentences.add(node.member().id() + " is marked for draining"));
    ledger.holds().stream().limit(MAX_OF_A_KIND).map(Hold::describe).forEach(sentences::add);
    int moving = moves.values().stream().mapToInt(ShardSet::size).sum();
    if (moving > 0) {
      sentences.add(moving + " replicas are moving");
    }
    return sentences;
  }

  private NodeStatus describe(
      Enrolment enrolment,
      ReplicaReport replicas,
      @Nullable ShardSet unexamined,
      @Nullable ShardSet leaving) {
    NodeId node = enrolment.member().id();
    return new NodeStatus(
        enrolment.member(),
        attendance.isAlive(node),
        NANOSECONDS.toMillis(attendance.silentNanos(node)),
        enrolment.draining(),
        replicas,
        unexamined,
        leaving,
        attendance.vitalsOf(node).process(),
        !attendance.vitalsOf(node).ready(),
        fitnessOf(node).equals(Fitness.SOUND) ? null : fitnessOf(node),
        attendance.isAlive(node)
            ? unreachedBy(node).stream().filter(attendance::isAlive).toList()
            : List.of());
  }

  private Map<NodeId, ReplicaReport> replicas(Ledger ledger) {
    var replicas = new HashMap<NodeId, ReplicaReport>();
    for (Group group : ledger.groups().list()) {
      var serving = new ReplicaReport(group.shards(), ShardSet.EMPTY);
      var recovering = new ReplicaReport(ShardSet.EMPTY, group.shards());
      for (Seat seat : group.seats()) {
        replicas.merge(seat.node(), serves(seat) ? serving : recovering, ReplicaReport::plus);
      }
      if (group.move() != null) {
        replicas.merge(group.move().to(), recovering, ReplicaReport::plus);
      }
    }
    return replicas;
  }

  /**
   * A seat stays serving in the ledger until its node's next process has asked for a new view. A
   * process from before an accepted loss exits as soon as it hears of that.
   */
  private boolean serves(Seat seat) {
    Attendee attendee = attendance.of(seat.node());
    return seat.serving()
        && attendee != null
        && attendee.boot == seat.boot()
        && attendee.era >= era;
  }

  private boolean isPresent(Seat seat) {
    return serves(seat) && attendance.isAlive(seat.node());
  }

  private boolean lacksMajority(Group group) {
    return group.seats().stream().filter(this::isPresent).count() < Group.MAJORITY;
  }

  private Advice describeWait(Group group) {
    List<String> seats =
        group.seats().stream().map(seat -> seat.node() + " " + describeSeat(seat)).toList();
    String situation =
        "shards %s have no majority: %s".formatted(group.shards(), String.join(", ", seats));
    if (group.overridden() && !group.seats().stream().allMatch(this::isAwayOrIncomplete)) {
      return new Advice(
          situation
              + "; the override is made, and they need a second replica: start or drain any that is away",
          "",
          List.of());
    }
    boolean mayBeLost =
        group.seats().stream().filter(this::isAwayOrIncomplete).count() >= Group.MAJORITY;
    return new Advice(
        situation,
        mayBeLost ? "; if the others are lost for good, run `override trust NODE`" : "",
        group.members().stream().filter(node -> !attendance.isAlive(node)).toList());
  }

  private boolean isAwayOrIncomplete(Seat seat) {
    return !attendance.isAlive(seat.node()) || seat.status() == Seat.Status.INCOMPLETE;
  }

  private String describeSeat(Seat seat) {
    if (!attendance.isAlive(seat.node())) {
      return "is away";
    }
    if (serves(seat)) {
      return "serves";
    }
    return seat.status() == Seat.Status.INCOMPLETE ? "lacks acknowledged writes" : "is recovering";
  }
}
