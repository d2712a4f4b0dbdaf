package quillstone.control.server;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.ControlSettings;
import quillstone.control.state.Ancestry;
import quillstone.control.state.CatalogQuorum;
import quillstone.control.state.Command;
import quillstone.control.state.Definitions;
import quillstone.control.state.KeptState;
import quillstone.control.state.KeptState.Stamp;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;

/**
 * The leader's dealings with data nodes that start after a {@link CatalogRecovery} has ended, with
 * a state that the ledger's {@link Ancestry} does not cover. Such a node does not join meanwhile.
 *
 * <ul>
 *   <li>If its definitions say nothing new, the ledger only notes where copies may be.
 *   <li>If they only add to the ledger's, and those have not changed since the loss, it takes them.
 *   <li>Otherwise either side has changes that the other would undo. The node stops, and keeps its
 *       file until the operator decides.
 * </ul>
 *
 * <p>Owned by the controller's loop.
 */
public final class Latecomers {
  private static final Logger LOG = LoggerFactory.getLogger(Latecomers.class);
  private static final int MAX_NAMED = 10;

  private final Supplier<List<NodeId>> controllers;
  private final Attendance attendance;
  private final BiConsumer<NodeId, Reply> send;
  private final Consumer<Command> propose;
  private final long ticksOfSilence;

  /** The uncovered stamp of each node that is up, and that has not been refused. */
  private final Map<NodeId, Stamp> waiting = new TreeMap<>();

  private final Map<NodeId, Stamp> refused = new TreeMap<>();

  /** The refused whose definitions the operator has given up. */
  private final Set<NodeId> overruled = new HashSet<>();

  /** The refused whose folders could pass for those of another index, so that they cannot join. */
  private final Set<NodeId> clashing = new HashSet<>();

  private final Set<NodeId> lostForGood = new HashSet<>();
  private List<NodeId> awaited = List.of();
  private @Nullable KeptState recalled;

  /** What is being recalled or proposed. Either may be large, so it is repeated only if lost. */
  private @Nullable Stamp underWay;

  private long ticks;
  private long quietUntilTick;
  private long recalledAtTick;

  public Latecomers(
      Supplier<List<NodeId>> controllers,
      ControlSettings settings,
      Attendance attendance,
      BiConsumer<NodeId, Reply> send,
      Consumer<Command> propose) {
    this.controllers = controllers;
    this.attendance = attendance;
    this.send = send;
    this.propose = propose;
    ticksOfSilence = settings.silenceNanos() / settings.heartbeatNanos();
  }

  /** Takes a heartbeat's stamp, and returns whether the node may not join yet. */
  public boolean holdsBack(NodeId node, @Nullable Stamp stored, Ledger ledger) {
    Ancestry ancestry = ledger.ancestry();
    if (stored == null || ancestry == null || ancestry.covers(stored)) {
      waiting.remove(node);
      refused.remove(node);
      overruled.remove(node);
      clashing.remove(node);
      return false;
    }
    if (!stored.equals(refused.get(node))) {
      refused.remove(node);
      waiting.put(node, stored);
    } else if (!controllers.get().contains(node)) {
      // A controller stays, or there might be no leader to take the operator's word.
      send.accept(node, new Reply.Misconfigured(describeRefusal(List.of(node))));
    }
    return true;
  }

  public void recalled(KeptState kept, Ledger ledger) {
    if (kept.cluster() == ledger.cluster()
        && kept.stamp().equals(underWay)
        && !isRecalled(kept.stamp())) {
      recalled = kept;
      recalledAtTick = ticks;
      quietUntilTick = 0;
    }
  }

  /** Takes the operator's word to do without these, and returns whether any was in question. */
  public boolean giveUp(List<NodeId> nodes) {
    boolean any = false;
    for (NodeId node : nodes) {
      any |= refused.remove(node) != null && overruled.add(node);
      any |= awaited.contains(node) && lostForGood.add(node);
    }
    return any;
  }

  /** Call it once a heartbeat period, with null unless this controller leads. */
  public void tick(@Nullable Ledger ledger, long era) {
    ticks++;
    awaited = List.of();
    Ancestry ancestry = ledger == null ? null : ledger.ancestry();
    if (ledger == null || ancestry == null) {
      waiting.clear();
      recalled = null;
      return;
    }
    refused.values().removeIf(ancestry::covers);
    waiting.values().removeIf(ancestry::covers);
    waiting.keySet().removeIf(node -> !attendance.isAlive(node));
    Optional<Map.Entry<NodeId, Stamp>> latest =
        waiting.entrySet().stream().reduce((a, b) -> b.getValue().isAfter(a.getValue()) ? b : a);
    if (latest.isEmpty()) {
      recalled = null;
      lostForGood.clear();
      return;
    }
    NodeId node = latest.get().getKey();
    Stamp stamp = latest.get().getValue();
    if ((stamp.equals(underWay) && ticks < quietUntilTick)
        || ledger.featureVersion() < FeatureVersion.ANCESTRY) {
      return;
    }
    underWay = stamp;
    quietUntilTick = ticks + ticksOfSilence;
    if (recalled != null && isRecalled(stamp)) {
      judge(node, recalled, ledger, ancestry, era);
    } else {
      send.accept(node, new Reply.Recall());
    }
  }

  /** What keeps nodes from joining, in sentences for an operator. */
  public List<String> waits() {
    var sentences = new ArrayList<String>();
    if (!refused.isEmpty()) {
      sentences.add(describeRefusal(refused.keySet().stream().limit(MAX_NAMED).toList()));
    }
    if (!awaited.isEmpty()) {
      sentences.add(
          "%s know of indices that the controllers lost, and join once %s have said what they know: start them. If one is lost for good, run `override accept-loss --without NODE`"
              .formatted(
                  waiting.keySet().stream().limit(MAX_NAMED).toList(),
                  awaited.stream().limit(MAX_NAMED).toList()));
    }
    return sentences;
  }

  private boolean isRecalled(Stamp stamp) {
    return recalled != null && recalled.stamp().equals(stamp);
  }

  private void judge(NodeId node, KeptState kept, Ledger ledger, Ancestry ancestry, long era) {
    Ancestry.Basis basis = ancestry.basis();
    Definitions theirs = kept.definitions();
    Definitions own = Definitions.of(ledger);
    long digest = theirs.digest();
    boolean clashes = theirs.mayShareNumbersWith(own, era);
    if ((overruled.contains(node) && !clashes)
        || ancestry.repeatsABasis(kept.stamp(), digest)
        || digest == own.digest()) {
      propose.accept(new Command.AdoptLate(kept, null));
    } else if (!kept.follows(basis.stamp())
        || !theirs.onlyAddTo(own)
        || own.digest() != basis.resultDigest()) {
      if (clashes) {
        clashing.add(node);
      }
      LOG.warn(describeRefusal(List.of(node)));
      refused.put(node, kept.stamp());
      waiting.remove(node);
      quietUntilTick = 0;
    } else if (hasWitnesses(kept, ledger)) {
      LOG.info("Taking the catalog of {}, which is later than the one after the loss", node);
      propose.accept(Command.AdoptLate.taking(kept, ledger));
    } else {
      quietUntilTick = 0;
    }
  }

  /** As in a recovery, the nodes of the new groups may know of a still later state. */
  private boolean hasWitnesses(KeptState kept, Ledger ledger) {
    var quorum =
        CatalogQuorum.of(
            kept.placements().stream()
                .filter(it -> !ledger.catalog().shards().containsAll(it.shards()))
                .toList());
    awaited =
        quorum.inDoubt(attendance::hasKeptState).stream()
            .filter(node -> !attendance.isAlive(node) && !lostForGood.contains(node))
            .toList();
    return quorum.isAllOf(attendance::isAlive)
        || (awaited.isEmpty() && ticks - recalledAtTick > ticksOfSilence);
  }

  private String describeRefusal(List<NodeId> nodes) {
    String names = String.join(",", nodes.stream().map(NodeId::name).toList());
    String remedy =
        nodes.stream().anyMatch(clashing::contains)
            ? "start each on an empty folder, since another index may have the same shard numbers. If one stays away, run `override accept-loss --without %s`"
            : "run `override accept-loss --without %s`, and start the node again";
    return "the catalog on %s has changes of indices that `accept-loss` left out, and that conflict with those in use, so no such node joins or overwrites it. To keep them, see docs/operations/overrides.md. To give them up, %s"
        .formatted(nodes, remedy.formatted(names));
  }
}
