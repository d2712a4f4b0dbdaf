package quillstone.control.server;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.ControlSettings;
import quillstone.control.log.Consensus;
import quillstone.control.placement.PlacementSettings;
import quillstone.control.state.Command;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/**
 * The leader's changes of the controllers: it takes them step by step to those that are wanted, and
 * puts a spare in the place of one that has long been away. It only proposes, and each step is safe
 * at any time. Owned by the controller's loop.
 */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  private final NodeId self;
  private final Consensus consensus;
  private final Attendance attendance;
  private final ControlSettings settings;
  private final Consumer<Command> propose;
  private long ticksLed;

  public Succession(
      NodeId self,
      Consensus consensus,
      Attendance attendance,
      ControlSettings settings,
      Consumer<Command> propose) {
    this.self = self;
    this.consensus = consensus;
    this.attendance = attendance;
    this.settings = settings;
    this.propose = propose;
  }

  /** How many of the controllers their fullest rack has. */
  public static long mostInOneRack(Stream<Member> controllers) {
    return controllers.collect(groupingBy(Member::rack, counting())).values().stream()
        .reduce(0L, Math::max);
  }

  /** Call it once a heartbeat period, with null unless this controller leads. */
  public void tick(@Nullable Ledger ledger, List<NodeId> voters) {
    ticksLed = ledger == null ? 0 : ticksLed + 1;
    if (ledger == null || ledger.featureVersion() < FeatureVersion.CONTROLLER_SETS) {
      return;
    }
    ControllerSet set = requireNonNullElse(ledger.controllers(), ControllerSet.of(voters));
    Optional<List<NodeId>> step = set.nextStep(attendance::runsController, self);
    if (step.isPresent()) {
      consensus.changeVoters(set.voters(), step.get());
    } else if (ticksLed * settings.heartbeatNanos() > settings.silenceNanos()) {
      // A new leader may itself have been cut off.
      replaceTheLost(set, ledger);
    }
  }

  private void replaceTheLost(ControllerSet set, Ledger ledger) {
    long afterNanos =
        PlacementSettings.of(ledger.settings(), settings).replaceControllerAfterNanos();
    for (NodeId lost : set.wanted()) {
      Ledger.Enrolment enrolment = ledger.roster().get(lost);
      if (enrolment == null
          || attendance.silentNanos(lost) < afterNanos
          || ledger.holds().stream().anyMatch(hold -> hold.covers(enrolment.member()))) {
        continue;
      }
      long allowed = Math.max(set.wanted().size() / 2, crowding(set.wanted(), ledger));
      Optional<List<NodeId>> next =
          attendance.alive().stream()
              .filter(member -> member.has(Role.CONTROLLER))
              .map(Member::id)
              .filter(
                  spare ->
                      ledger.roster().containsKey(spare)
                          && !set.involved().contains(spare)
                          && !set.retired().contains(spare))
              .map(
                  spare ->
                      set.wanted().stream().map(node -> node.equals(lost) ? spare : node).toList())
              .filter(wanted -> crowding(wanted, ledger) <= allowed)
              .min(Comparator.comparingLong(wanted -> crowding(wanted, ledger)));
      if (next.isPresent()) {
        LOG.warn("Controller {} is away, so the controllers are to be {}", lost, next.get());
        propose.accept(new Command.SetControllers(set.wanted(), next.get()));
        return;
      }
    }
  }

  private static long crowding(List<NodeId> controllers, Ledger ledger) {
    return mostInOneRack(
        controllers.stream()
            .flatMap(node -> Stream.ofNullable(ledger.roster().get(node)))
            .map(Ledger.Enrolment::member));
  }
}
