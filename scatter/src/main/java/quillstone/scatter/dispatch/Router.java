package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Loop;
import quillstone.scatter.Tuning;
import quillstone.scatter.dispatch.Peer.Health;
import quillstone.scatter.message.Level;

/** Chooses few, quick and fresh peers that together cover a set of shards. */
final class Router {
  /** The shards given to one peer. */
  record Leg(Peer peer, ShardSet shards) {}

  /** Longer than the pauses that a query can hope to outwait. */
  private static final long GONE_NANOS = MILLISECONDS.toNanos(1_500);

  /** So few shards are asked of their replicas directly, even in a large cluster. */
  private static final int MAX_DIRECT_SHARDS = 8;

  /** A peer leaves a further copyset to another whose weight is this many times its own. */
  private static final double SPARE_FACTOR = 50;

  /** A peer that is about to get a message anyway is preferred by this much. */
  private static final double COMPANY_FACTOR = 20;

  /**
   * The dearest queries cost 20 times the average. Where an average one keeps a leaf busy for
   * longer than this, they would use most of their time on one thread.
   */
  private static final long SPREAD_ABOVE_NANOS = MILLISECONDS.toNanos(5);

  /** While an average query keeps a leaf busy for less, messages count for more than balance. */
  private static final long CHEAP_BELOW_NANOS = MICROSECONDS.toNanos(500);

  private final Level level;
  private final NodeId self;
  private final Loop loop;
  private final Supplier<ShardMap> maps;
  private final Peers peers;
  private final Tuning tuning;
  private @Nullable Chart chart;
  private double shardNanos;

  /** The layouts of one revision of the map. */
  private record Chart(ShardMap map, Layout replicas, @Nullable Layout relays, int coordinators) {}

  Router(Level level, NodeId self, Loop loop, Supplier<ShardMap> maps, Peers peers, Tuning tuning) {
    this.level = level;
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.peers = peers;
    this.tuning = tuning;
  }

  int shardCount() {
    return maps.get().shardCount();
  }

  /** About how many leaves a query over all shards reaches. */
  int width() {
    return Math.ceilDiv(chart().replicas.sources().size(), 3);
  }

  /** About how many peers a query over all shards is sent to. */
  int fanOut() {
    Layout relays = chart().relays;
    return relays == null
        ? width()
        : Math.ceilDiv(relays.sources().size(), Layout.RELAYS_PER_SLICE);
  }

  boolean usesRelays() {
    return chart().relays != null;
  }

  int coordinators() {
    return chart().coordinators;
  }

  /** Hears how long a leaf needs for one shard. */
  void noteCost(long leafShardNanos) {
    shardNanos += (leafShardNanos - shardNanos) / 32;
  }

  /** Makes known the peers that a query would be sent to, so that their links are kept warm. */
  void considerFirstHop() {
    Chart chart = chart();
    long nowNanos = loop.nanos();
    for (Layout.Source source : (chart.relays == null ? chart.replicas : chart.relays).sources()) {
      peers.consider(source, nowNanos);
    }
  }

  /**
   * Covers as many of the shards as it can, with no silent peer.
   *
   * @param barred the shards that a peer must not be given
   * @param preferred leaves that would save messages. Where searches are cheap, they take what they
   *     can before any other is drawn.
   */
  List<Leg> route(
      ShardSet shards,
      Evidence evidence,
      Function<Peer, ShardSet> barred,
      @Nullable Predicate<Peer> preferred) {
    Chart chart = chart();
    long nowNanos = loop.nanos();
    Function<Peer, ShardSet> unlikely =
        peer ->
            peer.health() == Health.SUSPECT
                ? shards
                : barred.apply(peer).union(doubts(peer, evidence, nowNanos));
    var legs = new ArrayList<Leg>();
    ShardSet left = shards;
    if (chart.relays != null && shards.size() > MAX_DIRECT_SHARDS) {
      left = cover(left, chart.relays, unlikely, legs);
      left = cover(left, chart.relays, barred, legs);
    }
    double shardsPerLeaf = (double) shardCount() / width();
    if (shardNanos * Math.min(left.size(), shardsPerLeaf) > SPREAD_ABOVE_NANOS) {
      left = spread(left, chart.replicas, unlikely, legs);
    }
    if (preferred != null && shardNanos * shardsPerLeaf < CHEAP_BELOW_NANOS) {
      Function<Peer, ShardSet> others =
          peer -> preferred.test(peer) ? unlikely.apply(peer) : shards;
      left = cover(left, chart.replicas, others, legs);
    }
    left = cover(left, chart.replicas, unlikely, legs);
    cover(left, chart.replicas, barred, legs);
    return legs;
  }

  /** Whether some replica of these shards is worth waiting for, though none can be asked now. */
  boolean mayRecover(ShardSet shards, Function<Peer, ShardSet> refusedForGood) {
    long nowNanos = loop.nanos();
    for (Layout.Source source : chart().replicas.sources()) {
      if (source.shards().intersects(shards)) {
        Peer peer = peers.consider(source, nowNanos);
        boolean gone = peer.health() == Health.SILENT && peer.quietNanos(nowNanos) > GONE_NANOS;
        if (!gone && !refusedForGood.apply(peer).containsAll(source.shards().intersect(shards))) {
          return true;
        }
      }
    }
    return false;
  }

  private static ShardSet doubts(Peer peer, Evidence evidence, long nowNanos) {
    return peer.target().level() == Level.LEAF
        ? evidence.doubts(peer.target().node()).union(peer.declinedOfLate(nowNanos))
        : ShardSet.EMPTY;
  }

  /**
   * Deals each copyset's shards among all its replicas. That takes three times the messages, and a
   * third of the time. Returns what is left.
   */
  private ShardSet spread(
      ShardSet shards, Layout layout, Function<Peer, ShardSet> avoided, List<Leg> legs) {
    long nowNanos = loop.nanos();
    var deal = new Deal();
    for (ShardSet wanted : layout.divide(shards)) {
      deal.add(
          wanted,
          layout.sourcesOf(wanted.next(0)).stream()
              .map(source -> peers.consider(source, nowNanos))
              .filter(peer -> peer.isHeard() && !avoided.apply(peer).intersects(wanted))
              .toList());
    }
    legs.addAll(deal.legs(shardNanos, nowNanos));
    return shards.minus(ShardSet.unionOf(legs, Leg::shards));
  }

  /**
   * Greedy: a peer drawn for one shard takes all that it can. Returns what is left. The order is
   * random, since in any fixed one the same peers would always have the most to offer.
   */
  private ShardSet cover(
      ShardSet shards, Layout layout, Function<Peer, ShardSet> avoided, List<Leg> legs) {
    ShardSet left = shards;
    List<ShardSet> groups = layout.divide(shards);
    Collections.shuffle(groups, loop.random());
    for (ShardSet group : groups) {
      for (int shard = group.next(0); shard >= 0; shard = group.next(shard + 1)) {
        Leg leg = left.contains(shard) ? draw(shard, left, layout, avoided) : null;
        if (leg != null) {
          legs.add(leg);
          left = left.minus(leg.shards);
        }
      }
    }
    return left;
  }

  /**
   * Draws by weight rather than taking the best, because many dispatchers that all took the best
   * would swamp it together.
   */
  private @Nullable Leg draw(
      int shard, ShardSet left, Layout layout, Function<Peer, ShardSet> avoided) {
    long nowNanos = loop.nanos();
    Leg drawn = null;
    List<ShardSet> groups = List.of();
    double total = 0;
    for (Layout.Source source : layout.sourcesOf(shard)) {
      Peer peer = peers.consider(source, nowNanos);
      if (peer.health() == Health.SILENT) {
        continue;
      }
      ShardSet avoid = avoided.apply(peer);
      if (avoid.contains(shard)) {
        continue;
      }
      ShardSet offer = left.intersect(source.shards()).minus(avoid);
      double gain = offer.size();
      double weight = gain * gain * gain * gain * weight(peer, nowNanos);
      total += weight;
      if (loop.random().nextDouble() * total <= weight) {
        drawn = new Leg(peer, offer);
        groups = source.groups();
      }
    }
    if (drawn == null || groups.size() == 1) {
      return drawn;
    }
    // A peer that is the last replica of one copyset must be able to shed its others.
    double enough = SPARE_FACTOR * weight(drawn.peer, nowNanos);
    ShardSet kept = drawn.shards;
    for (ShardSet group : groups) {
      if (!group.contains(shard)
          && group.intersects(kept)
          && bestWeight(group.next(0), layout, avoided) > enough) {
        kept = kept.minus(group);
      }
    }
    return new Leg(drawn.peer, kept);
  }

  private double bestWeight(int shard, Layout layout, Function<Peer, ShardSet> avoided) {
    long nowNanos = loop.nanos();
    double best = 0;
    for (Layout.Source source : layout.sourcesOf(shard)) {
      Peer peer = peers.consider(source, nowNanos);
      if (peer.health() != Health.SILENT && !avoided.apply(peer).contains(shard)) {
        best = Math.max(best, weight(peer, nowNanos));
      }
    }
    return best;
  }

  private double weight(Peer peer, long nowNanos) {
    double weight = tuning.routing().byLoad() ? peer.weight(nowNanos) : 1;
    return peer.outbox().isLeaving() ? COMPANY_FACTOR * weight : weight;
  }

  private Chart chart() {
    ShardMap map = maps.get();
    if (chart == null || chart.map.revision() != map.revision()) {
      Layout replicas = Layout.ofReplicas(map);
      boolean relayed =
          level == Level.COORDINATOR && replicas.sources().size() > tuning.relayAbove();
      chart =
          new Chart(
              map,
              replicas,
              relayed ? Layout.ofRelays(map, self) : null,
              Layout.coordinators(map).size());
    }
    return chart;
  }
}
