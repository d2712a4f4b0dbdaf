package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Shortfall.Node;
import quillstone.scatter.dispatch.Liveness.State;
import quillstone.scatter.message.Holdup;
import quillstone.scatter.message.Level;

/**
 * Finds what holds up a gather. It runs only for one that is late, and no decision rests on it.
 * Owned by the asker's loop.
 */
final class HoldupFinder {
  /** A silence or a stall is to blame if it took one of so many parts of the gather's time. */
  private static final int PARTS = 3;

  /** An asker with work under way ticks more often than this. */
  private static final long LONGEST_TICK_NANOS = MILLISECONDS.toNanos(25);

  /** A loop that is only busy delays each tick by less than this. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(50);

  /** In overload every gather is late, and they share one finding for this long. */
  private static final long SHARED_NANOS = MILLISECONDS.toNanos(1);

  private record Missing(ShardQueue queue, ShardSet shards) {}

  private final Node stalled;
  private final Node busy;
  private final Loop loop;
  private final Supplier<Topology> topology;

  // The latest tick, on the loop's clock and on the one that stands still in a stall.
  private long tickNanos;
  private long awakeNanos;

  private final Stopwatch sincePause = new Stopwatch();

  private @Nullable Holdup latest;
  private long latestNanos;

  HoldupFinder(NodeId self, Level level, Loop loop, Supplier<Topology> topology) {
    String role = level == Level.RELAY ? "relay" : "coordinator";
    stalled = new Node(self, role + " stalled");
    busy = new Node(self, "busy " + role);
    this.loop = loop;
    this.topology = topology;
  }

  void noteTick(long nowAwakeNanos) {
    long beforeNanos = stalledNanos();
    tickNanos = loop.nanos();
    awakeNanos = nowAwakeNanos;
    if (stalledNanos() - beforeNanos >= PAUSE_NANOS) {
      sincePause.restart(tickNanos);
    }
  }

  /** For how long in all this asker had been held up, by its latest tick. */
  long stalledNanos() {
    return tickNanos - awakeNanos;
  }

  /**
   * Null if the shards have no replicas.
   *
   * @param earlierStallsNanos {@link #stalledNanos} when the gather began
   */
  @Nullable Holdup find(Gather gather, long earlierStallsNanos) {
    long ageNanos = loop.nanos() - gather.startNanos();
    long overdueNanos = Math.max(0, loop.nanos() - tickNanos - LONGEST_TICK_NANOS);
    long stallNanos = stalledNanos() - earlierStallsNanos + overdueNanos;
    if (latest == null
        || loop.nanos() - latestNanos >= SHARED_NANOS
        || !gather.missing().containsAll(latest.shards())) {
      latest = atPeers(gather, ageNanos);
      latestNanos = loop.nanos();
    }
    if (latest == null
        || latest.isDecisive()
        || stallNanos <= Math.max(LONGEST_TICK_NANOS, ageNanos / PARTS)) {
      return latest;
    }
    if (overdueNanos >= PAUSE_NANOS || sincePause.isUnder(ageNanos, loop.nanos())) {
      return new Holdup(gather.missing(), List.of(stalled));
    }
    // Trouble at the leaves is what mostly makes a loop fall behind, and must not be hidden.
    return new Holdup(
        latest.shards(), Stream.concat(Stream.of(busy), latest.nodes().stream()).toList());
  }

  private @Nullable Holdup atPeers(Gather gather, long ageNanos) {
    if (topology.get().hasRelays()) {
      for (Missing cell : divide(gather, true)) {
        Holdup found = behindRelays(gather, cell, ageNanos);
        if (found != null) {
          return found;
        }
      }
    }
    return divide(gather, false).stream()
        .max(Comparator.comparingLong(copyset -> silentPeers(copyset.queue, ageNanos)))
        .map(copyset -> atLeaves(gather, copyset, ageNanos))
        .orElse(null);
  }

  /** Null unless a relay still owes the shards. What one declines is asked of the leaves. */
  private @Nullable Holdup behindRelays(Gather gather, Missing cell, long ageNanos) {
    var owing = new ArrayList<Node>();
    for (Peer relay : cell.queue.peers()) {
      if (openAttempt(relay, gather, cell.shards) != null) {
        for (Holdup told : relay.outlook(awakeNanos).holdups()) {
          if (told.shards().intersects(cell.shards)) {
            return told;
          }
        }
        owing.add(new Node(relay.node, wasSilent(relay, ageNanos) ? "silent relay" : "late relay"));
      }
    }
    return owing.isEmpty() ? null : new Holdup(cell.shards, owing);
  }

  private Holdup atLeaves(Gather gather, Missing copyset, long ageNanos) {
    return new Holdup(
        copyset.shards,
        copyset.queue.peers().stream()
            .map(leaf -> new Node(leaf.node, stateOf(leaf, gather, copyset.shards, ageNanos)))
            .toList());
  }

  private String stateOf(Peer leaf, Gather gather, ShardSet shards, long ageNanos) {
    if (wasSilent(leaf, ageNanos)) {
      return "silent";
    }
    if (gather.evidence().doubts(leaf.node, shards)) {
      return "behind";
    }
    if (gather.wasDeclinedBy(leaf, shards)) {
      return "declined";
    }
    Attempt attempt = openAttempt(leaf, gather, shards);
    if (attempt == null) {
      String idle = leaf.outbox.isEmpty() ? "unasked" : "resting";
      return leaf.is(State.SILENT, awakeNanos) ? "silent" : idle;
    }
    if (attempt.computing) {
      return "computing";
    }
    return attempt.partlyAnswered || leaf.calls.isOvertaken(attempt) ? "slow" : "queued";
  }

  private long silentPeers(ShardQueue queue, long ageNanos) {
    return queue.peers().stream().filter(peer -> wasSilent(peer, ageNanos)).count();
  }

  private boolean wasSilent(Peer peer, long ageNanos) {
    return peer.liveness.silentNanosWithin(ageNanos, awakeNanos) > ageNanos / PARTS
        || (peer.liveness.isSuspect()
            && !peer.liveness.wasHeardWithin(ageNanos / PARTS, awakeNanos));
  }

  /** The latest that the peer has neither answered nor declined. */
  private static @Nullable Attempt openAttempt(Peer peer, Gather gather, ShardSet shards) {
    for (Call call : peer.calls.awaited().reversed()) {
      for (Attempt attempt : call.open()) {
        if (attempt.gather.equals(gather) && attempt.pending.intersects(shards)) {
          return attempt;
        }
      }
    }
    return null;
  }

  private List<Missing> divide(Gather gather, boolean byRelays) {
    var parts = new ArrayList<Missing>();
    var _ =
        topology
            .get()
            .divide(
                gather.missing(),
                byRelays,
                (queue, shards) -> parts.add(new Missing(queue, shards)));
    return parts;
  }
}
