package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.dispatch.Liveness.State;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.ShardReply.Outlook;

/** Puts shards in their queues, and empties those into the peers' outboxes at each tick. */
final class ShardRouter {
  private record Address(NodeId node, Level level) {}

  /** With less time left, a repeat waits for no long tick. */
  private static final long SHORT_NANOS = MILLISECONDS.toNanos(90);

  /** With less time left, a small repeat could not be repeated in turn. */
  private static final long LAST_CHANCE_NANOS = MILLISECONDS.toNanos(60);

  /** Of many idle peers, a tick probes so many. That gets round 3,000 in time. */
  private static final int WARMED_AT_ONCE = 32;

  /** A cell's relays are bypassed once all have been silent for this much longer. */
  private static final long BYPASS_NANOS = MILLISECONDS.toNanos(60);

  private final NodeId self;
  private final Level level;
  private final Loop loop;
  private final Supplier<ShardMap> maps;
  private final ScatterSettings settings;
  private final Map<Address, Peer> byAddress = new LinkedHashMap<>();
  private final HoldupFinder holdups;
  private long ticks;
  private long passes;

  /** What a relay has been asked for since the map last changed. */
  private ShardSet relayed = ShardSet.EMPTY;

  private List<Peer> peers = List.of();
  private @Nullable Topology topology;
  private @Nullable ShardMap latest;

  ShardRouter(
      NodeId self, Level level, Loop loop, Supplier<ShardMap> maps, ScatterSettings settings) {
    this.self = self;
    this.level = level;
    this.loop = loop;
    this.maps = maps;
    this.settings = settings;
    holdups = new HoldupFinder(self, level, loop, this::topology);
  }

  /** The topology as of the last tick. */
  Topology topology() {
    return topology == null ? adopt(maps.get()) : topology;
  }

  List<Peer> peers() {
    return peers;
  }

  @Nullable Peer find(NodeId node, Level peerLevel) {
    return byAddress.get(new Address(node, peerLevel));
  }

  void enqueue(Gather gather, ShardSet shards, Reason reason, boolean byRelays) {
    gather.watchedBy(holdups);
    if (level == Level.RELAY && reason == Reason.FIRST && !relayed.containsAll(shards)) {
      relayed = relayed.union(shards);
      if (!topology().covers(shards)) {
        change(maps.get());
      }
    }
    ShardSet unplaced =
        topology().divide(shards, byRelays, (queue, part) -> queue.add(gather, part, reason));
    if (!unplaced.isEmpty()) {
      loop.execute(gather::end); // The cluster has not placed its shards yet.
    }
  }

  boolean hasWaiting() {
    for (ShardQueue queue : topology().queues()) {
      if (!queue.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The longest wait at any copyset. */
  long queueNanos(long nowNanos) {
    long longest = 0;
    for (ShardQueue queue : topology().queues()) {
      longest = Math.max(longest, queue.isRelayed() ? 0 : queue.queueNanos(nowNanos));
    }
    return longest;
  }

  Outlook outlook(long nowNanos) {
    int unreached = 0;
    for (ShardQueue queue : topology().queues()) {
      unreached += queue.isUnreached(nowNanos) ? 1 : 0;
    }
    return new Outlook(unreached, false);
  }

  /** Takes up the latest shard map, if it has changed. */
  @SuppressWarnings("ReferenceEquality") // Its revision does not count changes of members.
  void refresh() {
    ShardMap map = maps.get();
    Topology old = topology();
    if (map == latest) {
      return;
    }
    latest = map;
    if (!old.fits(map)) {
      change(map);
      relayed = ShardSet.EMPTY;
    }
  }

  /**
   * Whether all of a cell's relays have only just fallen silent. Then it is likelier that this
   * asker is behind, and asking the cell's leaves itself would keep it so.
   */
  boolean awaitsRelays(ShardQueue queue, long nowNanos) {
    return queue.isRelayed()
        && queue.allAre(State.SILENT, nowNanos)
        && !queue.allAre(State.SILENT, nowNanos - BYPASS_NANOS);
  }

  /** Notes that no replica is likely to answer for these shards at this tick. */
  void strand(Gather gather, ShardSet shards, boolean mayRecover) {
    gather.strand(shards, mayRecover, passes);
  }

  long remainingNanos(Gather gather) {
    return gather.remainingNanos(loop.nanos());
  }

  /** Ends a tick's routing. */
  void assign(long nowNanos) {
    holdups.noteTick(nowNanos);
    peers.forEach(peer -> peer.standsIn = false);
    topology().queues().forEach(queue -> queue.noteAbsences(nowNanos));
    topology().shuffle(loop.random());
    topology().cover().choose(loop.random(), nowNanos);
    for (ShardQueue queue : topology().queues()) {
      if (!queue.isEmpty()) {
        drain(queue, nowNanos);
      }
    }
    keepWarm(nowNanos);
    ticks++;
    passes++;
  }

  /** How many have ended. */
  long ticks() {
    return ticks;
  }

  /** Empties only the queues whose work should not wait for a tick, and returns their peers. */
  List<Peer> assignPressing(Express express, long nowNanos) {
    var reached = new ArrayList<Peer>();
    for (ShardQueue queue : topology().queues()) {
      if (queue.holdsRepeat(this::isPressing) && express.trySpend()) {
        drain(queue, nowNanos);
        reached.addAll(queue.peers());
      }
    }
    passes++;
    return reached;
  }

  /** Nearly every query has first hedges, which ride on its second tick. */
  private boolean isPressing(Gather gather) {
    return !gather.isPilot()
        && (gather.isUrgent()
            || ticks > gather.firstTick() + 1
            || remainingNanos(gather) < SHORT_NANOS);
  }

  private void drain(ShardQueue queue, long nowNanos) {
    queue.drain(
        attempt -> keepStranded(attempt, queue, nowNanos),
        loop.nanos() + LAST_CHANCE_NANOS,
        nowNanos);
  }

  private boolean keepStranded(Attempt attempt, ShardQueue queue, long nowNanos) {
    Gather gather = attempt.gather;
    if (awaitsRelays(queue, nowNanos)) {
      return true;
    }
    if (queue.isRelayed()) {
      enqueue(gather, attempt.asked, attempt.reason, false);
      return false;
    }
    strand(gather, attempt.asked, queue.mayRecover(attempt, remainingNanos(gather), nowNanos));
    return true;
  }

  /** A thousand probes at once would hold up an asker's own messages, until all seemed silent. */
  private void keepWarm(long nowNanos) {
    int left = peers.size() <= Topology.FEW_PEERS ? peers.size() : WARMED_AT_ONCE;
    for (int i = 0; i < peers.size() && left > 0; i++) {
      left -= peers.get(i).keepWarm(nowNanos) ? 1 : 0;
    }
  }

  private void change(ShardMap map) {
    Topology old = topology();
    adopt(map);
    for (ShardQueue queue : old.queues()) {
      for (Attempt attempt : queue.takeAll()) {
        enqueue(attempt.gather, attempt.asked, attempt.reason, queue.isRelayed());
      }
    }
  }

  private Topology adopt(ShardMap map) {
    var known = new LinkedHashMap<>(byAddress);
    // A node that has lost its seats is kept until the next change, for the answers that it owes.
    byAddress.values().removeIf(peer -> peer.calls.awaited().isEmpty() && peer.outbox.isEmpty());
    var next =
        new Topology(
            map,
            self,
            level,
            relayed,
            settings,
            (node, peerLevel) ->
                byAddress.computeIfAbsent(
                    new Address(node, peerLevel),
                    address -> known.getOrDefault(address, newPeer(node, peerLevel))),
            loop.random());
    topology = next;
    latest = map;
    peers = List.copyOf(byAddress.values());
    return next;
  }

  private Peer newPeer(NodeId node, Level peerLevel) {
    boolean local = level == Level.COORDINATOR && peerLevel == Level.LEAF && node.equals(self);
    return new Peer(node, peerLevel, local);
  }
}
