package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.scatter.message.Level;

/** The work that waits for one copyset's replicas, or one cell's relays, and who gets it next. */
final class ShardQueue {
  /** Some of a gather's shards, all in one queue. */
  record Entry(Gather gather, ShardSet shards, Reason reason, boolean hasWaited) {}

  /** Hears what becomes of each entry. */
  interface Outcome {
    void assigned(Entry entry, Peer peer);

    /** No peer can be asked. Returns whether the entry is to stay. */
    boolean stranded(Entry entry, ShardQueue queue);
  }

  // What counts against a peer. One that has failed these shards is worse than a busy one, and
  // better than one that is likely to be behind or stopped.
  private static final int BUSY = 1;
  private static final int FAILED = 2;
  private static final int DOUBTFUL = 5;

  /**
   * A message is full with work for its peer's share of this time, and the next peer gets one too.
   */
  private static final long FULL_NANOS = MILLISECONDS.toNanos(4);

  /**
   * It takes more where ticks are longer than that, since such clusters have no messages to spare.
   */
  private static final int FULL_TICKS = 4;

  /** Sharing a message, and so a task's fixed cost, is worth joining this much more backlog. */
  private static final long MESSAGE_NANOS = MILLISECONDS.toNanos(2);

  private final ShardSet shards;
  private final List<Peer> peers;
  private final HedgeBudget budget;
  private final long fullNanos;
  private List<Entry> waiting = new ArrayList<>();
  private int turn;

  ShardQueue(ShardSet shards, List<Peer> peers, int firstTurn, long tickNanos) {
    fullNanos = Math.max(FULL_NANOS, FULL_TICKS * (tickNanos - FULL_NANOS));
    this.shards = shards;
    this.peers = peers;
    this.budget = new HedgeBudget(shards.size(), peers.size());
    this.turn = firstTurn;
  }

  ShardSet shards() {
    return shards;
  }

  List<Peer> peers() {
    return peers;
  }

  boolean isRelayed() {
    return peers.getFirst().level() == Level.RELAY;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void add(Gather gather, ShardSet wanted, Reason reason) {
    // A task that is too long for one thread is cut up among the peers.
    long costNanos = Long.MAX_VALUE;
    for (Peer peer : peers) {
      costNanos = Math.min(costNanos, peer.costNanos(wanted.size()));
    }
    // A piece of a scout would spoil the result of the attempt that it repeats, by overlapping it.
    if (costNanos < Peer.LONG_JOB_NANOS || (reason == Reason.HEDGE && !gather.hasAnswer())) {
      waiting.add(new Entry(gather, wanted, reason, false));
    } else {
      wanted.cut(peers.size()).forEach(part -> waiting.add(new Entry(gather, part, reason, false)));
    }
  }

  List<Entry> takeAll() {
    List<Entry> entries = waiting;
    waiting = new ArrayList<>();
    return entries;
  }

  /** Whether a hedge could start at once. */
  boolean hasRoom(long nowNanos) {
    for (Peer peer : peers) {
      if (peer.hasRoom(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a fellow of the leaf has finished a search that was asked for after this call. If none
   * has, those with room get a trial.
   */
  boolean findQuicker(Peer slow, long call, long nowNanos) {
    for (Peer peer : peers) {
      if (!peer.equals(slow) && peer.trials().hasServedSince(call)) {
        return true;
      }
    }
    for (Peer peer : peers) {
      if (!peer.equals(slow) && peer.hasRoom(nowNanos)) {
        peer.trials().want(shards, call, nowNanos);
      }
    }
    return false;
  }

  /** Whether a fellow of the relay reaches more of the copysets. */
  boolean hasNearer(Peer relay, long nowNanos) {
    int unreached = relay.outlook(nowNanos).unreached();
    return peers.stream()
        .anyMatch(peer -> peer.hasRoom(nowNanos) && peer.outlook(nowNanos).unreached() < unreached);
  }

  /** Whether every peer trails its probes. */
  boolean isUnreached(long nowNanos) {
    for (Peer peer : peers) {
      if (!peer.lags(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the budget allows a hedge. Then it is charged. */
  boolean tryHedge(ShardSet wanted) {
    return budget.trySpend(wanted.size());
  }

  /** Notes that the peer was slow at these shards, whether or not they are hedged. */
  void blame(Peer peer, ShardSet slow) {
    int index = peers.indexOf(peer);
    if (index >= 0) {
      budget.charge(index, slow.size());
    }
  }

  /** Whether no peer delivers anything. That is no queue, since less work would not shorten it. */
  boolean isStuck(long nowNanos) {
    for (Peer peer : peers) {
      if (!peer.isStuck(nowNanos) && !peer.isSilent(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Whether answers are late here for some other reason than a queue. */
  boolean isHeldUp(long nowNanos) {
    boolean some = false;
    for (Peer peer : peers) {
      if (isRelayed()) {
        some |= peer.outlook(nowNanos).heldUp() && !peer.lags(nowNanos);
      } else if (peer.isHeldUp(nowNanos)) {
        some = true;
      } else if (showsItsQueue(peer, nowNanos)) {
        return false;
      }
    }
    return some;
  }

  /** How long new work would wait at the best peer that is fit to take it, or 0 if none is. */
  long queueNanos(long nowNanos) {
    if (isStuck(nowNanos)) {
      return 0;
    }
    long least = Long.MAX_VALUE;
    for (Peer peer : peers) {
      if (showsItsQueue(peer, nowNanos)) {
        least = Math.min(least, peer.delayNanos(nowNanos));
      }
    }
    return least == Long.MAX_VALUE ? 0 : least;
  }

  private static boolean showsItsQueue(Peer peer, long nowNanos) {
    return peer.delayNanos(nowNanos) >= 0
        && !peer.isSilent(nowNanos)
        && !peer.isLateWithoutQueue(nowNanos);
  }

  /** The share of the peers that would rather get no work. */
  double reluctantShare(long nowNanos) {
    int reluctant = 0;
    for (int i = 0; i < peers.size(); i++) {
      Peer peer = peers.get(i);
      reluctant += peer.isLate() || peer.isSuspect() || isAvoided(i, nowNanos) ? 1 : 0;
    }
    return (double) reluctant / peers.size();
  }

  /** Whether some peer is worth waiting for, though none can be asked now. */
  boolean mayRecover(Entry entry, long remainingNanos, long nowNanos) {
    return peers.stream()
        .anyMatch(
            peer ->
                !peer.isGone(nowNanos)
                    && entry.gather.refusalNanos(peer, entry.shards, nowNanos) < remainingNanos);
  }

  /**
   * Gives all that waits to one peer, until its message is full. An entry which that peer has
   * failed waits one tick for a better one, and only then costs a message of its own.
   */
  void drain(Outcome outcome, long nowNanos) {
    List<Entry> entries = takeAll();
    entries.removeIf(entry -> !entry.gather.wants(entry.shards));
    // New tasks choose the peer, so that a hedge's constraints do not bind them.
    entries.sort(Comparator.comparing(entry -> entry.reason != Reason.FIRST));
    Peer target = null;
    for (Entry entry : entries) {
      Peer peer = target;
      if (entry.reason != Reason.FIRST) {
        ShardSet left = entry.shards.intersect(entry.gather.missing());
        entry = new Entry(entry.gather, left, entry.reason, entry.hasWaited);
      }
      if (peer == null || (entry.reason != Reason.FIRST && failures(entry, peer) > 0)) {
        peer = choose(entry, nowNanos);
      }
      if (peer == null) {
        if (outcome.stranded(entry, this)) {
          waiting.add(entry);
        }
      } else if (target != null && peer.outbox().isEmpty() && !entry.hasWaited) {
        waiting.add(new Entry(entry.gather, entry.shards, entry.reason, true));
      } else {
        budget.earn(entry.reason == Reason.FIRST ? entry.shards.size() : 0);
        outcome.assigned(entry, peer);
        if (target == null) {
          target = peer;
          turn = peers.indexOf(peer) + 1;
        }
        target = isFull(target) ? null : target;
      }
    }
  }

  /** For a scout it counts twice that a peer has not shown itself quicker than the slow one. */
  private static int failures(Entry entry, Peer peer) {
    Gather gather = entry.gather;
    boolean untried =
        entry.reason == Reason.HEDGE
            && peer.level() == Level.LEAF
            && !gather.hasAnswer()
            && !peer.trials().hasServedSince(gather.hedges().scoutedCall());
    return gather.failures(peer, entry.shards) + (untried ? 2 : 0);
  }

  private boolean isAvoided(int index, long nowNanos) {
    return budget.isOverdrawn(index) || peers.get(index).isAvoided(nowNanos);
  }

  private boolean isFull(Peer peer) {
    return peer.durationNanos(peer.outbox().shardCount()) * peers.size() >= fullNanos;
  }

  /** Its queue, and the cost of a message if it would get none otherwise. */
  private long backlogNanos(Peer peer) {
    boolean shares = !peer.outbox().isEmpty() && !isFull(peer);
    long messageNanos = shares ? 0 : peer.isLocal() ? MESSAGE_NANOS / 2 : MESSAGE_NANOS;
    return peer.costNanos(peer.queuedShards()) + peer.queuedShards() + messageNanos;
  }

  /** The peer with least against it, then with the least backlog, and then the next in turn. */
  private @Nullable Peer choose(Entry entry, long nowNanos) {
    Evidence evidence = entry.gather.evidence();
    Peer best = null;
    long least = Long.MAX_VALUE;
    for (int i = 0; i < peers.size(); i++) {
      int index = (turn + i) % peers.size();
      Peer peer = peers.get(index);
      if (peer.isSilent(nowNanos) || entry.gather.refusalNanos(peer, entry.shards, nowNanos) > 0) {
        continue;
      }
      boolean hedge = entry.reason == Reason.HEDGE;
      boolean doubtful =
          (hedge ? peer.isAvoided(nowNanos) : isAvoided(index, nowNanos))
              || (!isRelayed() && evidence.doubts(peer.node()).intersects(entry.shards));
      // An old fault must not send a hedge back to the peer that is slow now.
      boolean wasSlow = hedge && (budget.isOverdrawn(index) || peer.isUnfitForHedges());
      long against =
          (doubtful ? DOUBTFUL : 0)
              + (peer.isSuspect() ? DOUBTFUL - 1 : 0)
              + (wasSlow ? BUSY : 0)
              + (peer.isLate() || isFull(peer) ? BUSY : 0)
              + FAILED * (long) failures(entry, peer);
      long rank = (against << 40) + backlogNanos(peer);
      if (rank < least) {
        least = rank;
        best = peer;
      }
    }
    return best;
  }
}
