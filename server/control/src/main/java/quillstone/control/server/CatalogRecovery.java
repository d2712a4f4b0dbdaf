package quillstone.control.server;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.shards.Placement;
import quillstone.control.state.Ancestry;
import quillstone.control.state.CatalogQuorum;
import quillstone.control.state.Command;
import quillstone.control.state.Definitions;
import quillstone.control.state.KeptState;
import quillstone.control.state.KeptState.Stamp;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Request;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;

/**
 * After an accepted loss, finds the latest state that the data nodes have kept, and has the ledger
 * adopt it. Until then no node joins and no command is taken, so nothing goes by the old catalog.
 *
 * <p>It waits for the {@link CatalogQuorum} of the latest state found so far. A node with no file
 * says nothing about what it had, so the others of its set must all speak, unless the operator
 * gives them up. Nodes that start later are {@link Latecomers}. Owned by the controller's loop.
 */
public final class CatalogRecovery {
  private static final int MAX_NAMED = 10;

  private final Supplier<List<NodeId>> controllers;
  private final RandomGenerator random;
  private final ControlSettings settings;
  private final Attendance attendance;
  private final Consumer<NodeId> recall;
  private final Consumer<Command> propose;

  /** The stamp of each node that is up, or whose state is no later than the one at hand. */
  private final Map<NodeId, Optional<Stamp>> heard = new TreeMap<>();

  /** The feature version of each node that has been heard at all. */
  private final Map<NodeId, Integer> versions = new TreeMap<>();

  private final Set<NodeId> givenUp = new HashSet<>();
  private @Nullable KeptState latest;

  /** The ledger's revision while it is under way, which tells one loss from the next. */
  private long revision;

  private long ticks;
  private long quietUntilTick;

  /** Whether a node is of a release that shows that no node has ever kept a state. */
  private boolean predates;

  /** Whether it has ended with nothing to record, in a cluster that could not read the record. */
  private boolean waived;

  public CatalogRecovery(
      Supplier<List<NodeId>> controllers,
      RandomGenerator random,
      ControlSettings settings,
      Attendance attendance,
      Consumer<NodeId> recall,
      Consumer<Command> propose) {
    this.controllers = controllers;
    this.random = random;
    this.settings = settings;
    this.attendance = attendance;
    this.recall = recall;
    this.propose = propose;
  }

  public boolean isUnderWay(@Nullable Ledger ledger) {
    boolean due = ledger != null && ledger.lostAfter() != null;
    long present = ledger != null && due ? ledger.groups().revision() : 0;
    if (present != revision) {
      revision = present;
      heard.clear();
      versions.clear();
      givenUp.clear();
      latest = null;
      ticks = 0;
      quietUntilTick = 0;
      predates = false;
      waived = false;
    }
    return due && !waived;
  }

  public void heard(Request.Heartbeat heartbeat) {
    heard.put(heartbeat.member().id(), Optional.ofNullable(heartbeat.kept()));
    versions.put(heartbeat.member().id(), heartbeat.member().featureVersion());
    predates |= heartbeat.member().featureVersion() < FeatureVersion.KEPT_CATALOG;
  }

  public void recalled(KeptState kept, Ledger ledger) {
    if (kept.cluster() == ledger.cluster() && isNews(kept.stamp(), ledger)) {
      latest = kept;
      quietUntilTick = 0;
    }
  }

  /**
   * Takes the operator's word that these are lost for good, and returns whether any was awaited.
   */
  public boolean giveUp(List<NodeId> nodes, Ledger ledger) {
    boolean awaited = awaited(ledger).stream().anyMatch(nodes::contains);
    givenUp.addAll(nodes);
    return awaited;
  }

  /** Call it once a heartbeat period while this controller leads and it is under way. */
  public void tick(Ledger ledger) {
    ticks++;
    heard.keySet().removeIf(node -> hasNews(node, ledger) && !attendance.isAlive(node));
    if (ticks < quietUntilTick) {
      return;
    }
    Optional<NodeId> ahead =
        heard.keySet().stream()
            .filter(node -> hasNews(node, ledger))
            .reduce((a, b) -> stampOf(b).isAfter(stampOf(a)) ? b : a);
    if (ahead.isPresent()) {
      recall.accept(ahead.get());
    } else if (latest == null && predates && !keepsStates(ledger)) {
      waived = true;
    } else if (quorum(ledger).isAllOf(heard::containsKey)
        || (hasGivenTime() && awaited(ledger).isEmpty())) {
      conclude(ledger);
    } else {
      return;
    }
    // Either message may be large, and is sent again only if it seems lost.
    quietUntilTick = ticks + settings.silenceNanos() / settings.heartbeatNanos();
  }

  public String describeWait(Ledger ledger) {
    List<NodeId> awaited = awaited(ledger).stream().limit(MAX_NAMED).toList();
    return awaited.isEmpty() || !hasGivenTime()
        ? "after the loss, the controllers are taking the catalog from the data nodes: start every node"
        : "after the loss, no node joins until %s have said which indices exist: start them. If one is lost for good, run `override accept-loss --without NODE`"
            .formatted(awaited);
  }

  private void conclude(Ledger ledger) {
    if (latest == null && !keepsStates(ledger)) {
      waived = true;
    } else {
      boolean whole = quorum(ledger).inDoubt(this::isWitness).isEmpty();
      var adopt = new Command.Adopt(revision, latest, whole);
      propose.accept(isUpgraded(ledger) ? withAncestry(adopt, ledger) : adopt);
    }
  }

  /** The state may be from before the upgrade, though its nodes are not. */
  private boolean isUpgraded(Ledger ledger) {
    return members(ledger).stream()
        .allMatch(
            it -> versions.getOrDefault(it.id(), it.featureVersion()) >= FeatureVersion.ANCESTRY);
  }

  private Command withAncestry(Command.Adopt adopt, Ledger ledger) {
    Ledger result = ledger.apply(adopt).ledger();
    var basis =
        new Ancestry.Basis(
            stampAtHand(ledger),
            (latest == null ? Definitions.of(ledger) : latest.definitions()).digest(),
            Definitions.of(result).digest());
    Ancestry ancestry =
        Ancestry.beginning(
            random.nextLong(1, Long.MAX_VALUE),
            result.groups().revision(),
            basis,
            ancestryAtHand(ledger));
    return new Command.Adopt(adopt.revision(), adopt.kept(), adopt.whole(), ancestry);
  }

  private static boolean keepsStates(Ledger ledger) {
    return ledger.featureVersion() >= FeatureVersion.KEPT_CATALOG;
  }

  /** The silent members of the sets that have too few witnesses. */
  private List<NodeId> awaited(Ledger ledger) {
    return quorum(ledger).inDoubt(this::isWitness).stream()
        .filter(node -> !heard.containsKey(node) && !isGivenUp(node))
        .toList();
  }

  /** To accept the loss of an absent controller's log is to give up what else its disk knows. */
  private boolean isGivenUp(NodeId node) {
    return givenUp.contains(node)
        || (controllers.get().contains(node) && !versions.containsKey(node));
  }

  private boolean isWitness(NodeId node) {
    return heard.getOrDefault(node, Optional.empty()).isPresent();
  }

  /** A witness may have an old disk, so every node that is up gets time to speak. */
  private boolean hasGivenTime() {
    return ticks * settings.heartbeatNanos() > settings.silenceNanos();
  }

  private CatalogQuorum quorum(Ledger ledger) {
    return CatalogQuorum.of(
        latest == null ? Placement.of(ledger.groups()) : latest.placements(), members(ledger));
  }

  private List<Member> members(Ledger ledger) {
    return latest == null
        ? ledger.roster().values().stream().map(Ledger.Enrolment::member).toList()
        : latest.members();
  }

  private boolean hasNews(NodeId node, Ledger ledger) {
    return heard.getOrDefault(node, Optional.empty()).filter(it -> isNews(it, ledger)).isPresent();
  }

  private Stamp stampOf(NodeId node) {
    return heard.getOrDefault(node, Optional.empty()).orElseThrow();
  }

  private boolean isNews(Stamp stamp, Ledger ledger) {
    Ancestry ancestry = ancestryAtHand(ledger);
    return stamp.isAfter(stampAtHand(ledger)) && (ancestry == null || !ancestry.hasTakenIn(stamp));
  }

  private Stamp stampAtHand(Ledger ledger) {
    return latest == null ? requireNonNull(ledger.lostAfter()) : latest.stamp();
  }

  private @Nullable Ancestry ancestryAtHand(Ledger ledger) {
    return latest == null ? ledger.ancestry() : latest.ancestry();
  }
}
