package quillstone.control.server;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/** Who the controllers are, and how their group fares, as one of them sees it. */
public final class ControllerGroup {
  private final NodeId self;
  private final List<NodeId> members;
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

  /** Call it once a heartbeat period. */
  public void tick(boolean hasLeader) {
    ticksWithoutLeader = hasLeader ? 0 : ticksWithoutLeader + 1;
  }

  /**
   * Why the sender may not join, or null if it may. A node that names other controllers could pass
   * for one itself, and would take a minority's answer to a read for a majority's.
   */
  public @Nullable String objectionTo(Request.Heartbeat heartbeat) {
    List<NodeId> named = heartbeat.controllers().stream().sorted().toList();
    return named.equals(members)
        ? null
        : "%s was given the controllers %s, but the cluster's are %s, and that set cannot change: correct its `controllers` and `roles`"
            .formatted(heartbeat.member().id(), named, members);
  }

  /** Takes the controller's role from any node that a stored ledger lists with it wrongly. */
  public List<Command> correctionsOf(Ledger ledger) {
    return ledger.roster().values().stream()
        .map(Ledger.Enrolment::member)
        .filter(member -> member.has(Role.CONTROLLER) && !members.contains(member.id()))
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
        .filter(member -> hasLedger && !member.equals(self) && !attendance.isAlive(member))
        .forEach(member -> problems.add(HealthProblem.yellow(describeAbsence(member))));
    return problems;
  }

  private String describeAbsence(NodeId member) {
    return "controller %s is away, and takedowns need %d of the %d: start it, or replace it under the same name with an empty folder"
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
