package quillstone.control.server;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.state.Command;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/** Who the controllers are, and how their group fares, as one of them sees it. */
public final class ControllerGroup {
  private final NodeId self;
  private List<NodeId> members;
  private @Nullable ControllerSet changed;
  private final Attendance attendance;
  private final ControlSettings settings;
  private long ticksWithoutLeader;

  public ControllerGroup(
      NodeId self, List<NodeId> members, Attendance attendance, ControlSettings settings) {
    this.self = self;
    this.members = members.stream().sorted().toList();
    this.attendance = attendance;
    this.settings = settings;
  }

  /** Takes the controllers from the ledger, or else from the log, in place of the settings. */
  public void goBy(@Nullable Ledger ledger, @Nullable List<NodeId> ofLog) {
    changed = ledger == null ? null : ledger.controllers();
    members = changed != null ? changed.voters() : requireNonNullElse(ofLog, members);
  }

  /** In order of name. */
  public List<NodeId> voters() {
    return members;
  }

  /** The other voters whose heartbeats have stopped coming here, if this is one. */
  public List<NodeId> unheard() {
    return members.stream()
        .filter(member -> members.contains(self) && !member.equals(self))
        .filter(member -> attendance.silentNanos(member) > settings.silenceNanos())
        .toList();
  }

  /** Call it once a heartbeat period. */
  public void tick(boolean hasLeader) {
    ticksWithoutLeader = hasLeader ? 0 : ticksWithoutLeader + 1;
  }

  /**
   * Why the sender may not join, or null if it may. A node that names other controllers could pass
   * for one itself, and would take a minority's answer to a read for a majority's. Once the
   * controllers have changed, each node's state names them, and its settings only help to find
   * them.
   */
  public @Nullable String objectionTo(Request.Heartbeat heartbeat) {
    List<NodeId> named = heartbeat.controllers().stream().sorted().toList();
    return changed != null || named.equals(members)
        ? null
        : "%s was given the controllers %s, but the cluster's are %s: correct its `controllers`. To change the set, use `quillstone controllers set`"
            .formatted(heartbeat.member().id(), named, members);
  }

  /** A node that is away and no controller is no spare either, so it is listed without the role. */
  public List<Command> correctionsOf(Ledger ledger) {
    return ledger.roster().values().stream()
        .map(Ledger.Enrolment::member)
        .filter(member -> member.has(Role.CONTROLLER) && !attendance.isAlive(member.id()))
        .filter(member -> !(changed == null ? members : changed.involved()).contains(member.id()))
        .<Command>map(member -> new Command.Register(withoutControllerRole(member)))
        .toList();
  }

  /**
   * What keeps health from green. An election alone does not make it red.
   *
   * @param hasLedger without one, a controller counts no member's heartbeats, so all would seem
   *     away
   */
  public List<HealthProblem> problems(
      @Nullable NodeId leader, boolean hasLedger, List<String> waits) {
    var problems = new ArrayList<HealthProblem>();
    if (leader == null) {
      boolean lasting = ticksWithoutLeader * settings.heartbeatNanos() > settings.silenceNanos();
      var severity = lasting ? HealthProblem.Severity.RED : HealthProblem.Severity.YELLOW;
      waits.forEach(wait -> problems.add(new HealthProblem(severity, wait)));
    }
    members.stream()
        .filter(member -> hasLedger && !member.equals(self) && !attendance.runsController(member))
        .forEach(member -> problems.add(HealthProblem.yellow(describeAbsence(member))));
    if (changed != null && !changed.isSettled()) {
      problems.add(
          HealthProblem.yellow(
              "the controllers %s are changing to %s, which must be up"
                  .formatted(members, changed.wanted())));
    }
    return problems;
  }

  private String describeAbsence(NodeId member) {
    if (attendance.isAlive(member)) {
      return "controller %s runs without that role, and takedowns need %d of the %d: add it to its `roles`, or start a spare"
          .formatted(member, members.size() / 2 + 1, members.size());
    }
    return "controller %s is away, and takedowns need %d of the %d: start it, replace it under the same name with an empty folder, or start a spare"
        .formatted(member, members.size() / 2 + 1, members.size());
  }

  private static Member withoutControllerRole(Member member) {
    List<Role> roles = member.roles().stream().filter(role -> role != Role.CONTROLLER).toList();
    return new Member(
        member.id(),
        member.rack(),
        roles,
        member.address(),
        member.http(),
        member.featureVersion());
  }
}
