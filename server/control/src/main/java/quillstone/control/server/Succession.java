package quillstone.control.server;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.ControlSettings;
import quillstone.control.log.Consensus;
import quillstone.control.placement.PlacementSettings;
import quillstone.control.state.Command;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;

/**
 * The leader's changes of the controllers: it takes them step by step to those that are wanted, and
 * puts a spare in the place of one that has long been away, or unfit to vote. It only proposes, and
 * each step is safe at any time. Owned by the controller's loop.
 */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** A newcomer that seems fit gets at least so long to copy the log. */
  private static final long JOIN_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NodeId self;
  private final Consensus consensus;
  private final Attendance attendance;
  private final ControlSettings settings;
  private final Consumer<Command> propose;
  private long ticksLed;
  private Optional<List<NodeId>> lastStep = Optional.empty();
  private long ticksAtStep;

  /** The last that was replaced. If it never took its seat it is a spare again, and comes last. */
  private @Nullable NodeId lastFailed;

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
    Optional<List<NodeId>> step = set.nextStep(attendance::isFitToVote, self);
    ticksAtStep = step.isPresent() && step.equals(lastStep) ? ticksAtStep + 1 : 0;
    lastStep = step;
    step.ifPresent(next -> consensus.changeVoters(set.voters(), next));
    // A new leader may itself have been cut off.
    if (ticksLed * settings.heartbeatNanos() > settings.silenceNanos()) {
      replaceTheLost(set, ledger);
    }
  }

  private void replaceTheLost(ControllerSet set, Ledger ledger) {
    long afterNanos =
        PlacementSettings.of(ledger.settings(), settings).replaceControllerAfterNanos();
    for (NodeId lost : set.wanted()) {
      Ledger.Enrolment enrolment = ledger.roster().get(lost);
      boolean cannotJoin =
          !set.voters().contains(lost)
              && lastStep.filter(next -> next.contains(lost)).isPresent()
              && ticksAtStep * settings.heartbeatNanos() >= Math.max(afterNanos, JOIN_NANOS);
      if (enrolment == null
          || (attendance.voteMissedNanos(lost) < afterNanos && !cannotJoin)
          || ledger.holds().stream().anyMatch(hold -> hold.covers(enrolment.member()))) {
        continue;
      }
      long allowed = Math.max(set.wanted().size() / 2, crowding(set.wanted(), ledger));
      Function<NodeId, List<NodeId>> seating =
          spare -> set.wanted().stream().map(node -> node.equals(lost) ? spare : node).toList();
      Optional<List<NodeId>> next =
          ledger.roster().values().stream()
              .filter(spare -> isSpare(spare.member(), set, ledger))
              .filter(spare -> crowding(seating.apply(spare.member().id()), ledger) <= allowed)
              // One that is drained may be stopped at any time, but is better than none.
              .min(
                  Comparator.comparing((Ledger.Enrolment it) -> it.member().id().equals(lastFailed))
                      .thenComparing(Ledger.Enrolment::draining)
                      .thenComparingLong(it -> crowding(seating.apply(it.member().id()), ledger)))
              .map(spare -> seating.apply(spare.member().id()));
      if (next.isPresent()) {
        LOG.warn("Controller {} does not vote, so the controllers are to be {}", lost, next.get());
        lastFailed = lost;
        propose.accept(new Command.SetControllers(set.wanted(), next.get()));
        return;
      }
    }
  }

  private boolean isSpare(Member node, ControllerSet set, Ledger ledger) {
    return attendance.isFitToVote(node.id())
        && !set.involved().contains(node.id())
        && !set.retired().contains(node.id())
        && ledger.holds().stream().noneMatch(hold -> hold.is(Hold.Kind.LEAVE, node.id().name()));
  }

  private static long crowding(List<NodeId> controllers, Ledger ledger) {
    return mostInOneRack(
        controllers.stream()
            .flatMap(node -> Stream.ofNullable(ledger.roster().get(node)))
            .map(Ledger.Enrolment::member));
  }
}
