package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import quillstone.model.cluster.ShardSet;
import quillstone.scatter.dispatch.Attempt.Reason;

/** Reroutes a gather's shards that are in nobody's hands, and hedges those that are late. */
final class Reviewer {
  /** What is left to do about a gather. */
  enum Prospect {
    UNDER_WAY,
    /** Every missing shard has only replicas that are silent or have declined. */
    STRANDED,
    /** It has stalled, and its listener has a better use for the time. */
    GIVEN_UP
  }

  /** An errand or its reply can be lost while its peer lives. This often, the peer is asked. */
  private static final long PROBE_NANOS = MILLISECONDS.toNanos(40);

  private final Router router;
  private final Errands errands;
  private final HedgePolicy hedges;
  private final Counter hedgesRefused;

  Reviewer(Router router, Errands errands, HedgePolicy hedges, MeterRegistry meters) {
    this.router = router;
    this.errands = errands;
    this.hedges = hedges;
    this.hedgesRefused = meters.counter("quillstone.search.hedges.refused");
  }

  Prospect review(Gather gather, long nowNanos) {
    if (!inspectAttempts(gather, nowNanos) && !gather.hasUnplaced()) {
      return Prospect.UNDER_WAY;
    }
    ShardSet unplaced = gather.missing();
    ShardSet late = gather.missing();
    for (Attempt attempt : gather.attempts()) {
      if (!attempt.pending().intersects(gather.missing())) {
        errands.close(attempt);
      } else if (!attempt.isLost()) {
        unplaced = unplaced.minus(attempt.pending());
        late = attempt.isLate() ? late : late.minus(attempt.pending());
      }
    }
    Function<Peer, ShardSet> barred = peer -> gather.barredFrom(peer, nowNanos);
    ShardSet stranded = ask(gather, unplaced, Reason.REROUTE, barred, nowNanos);
    // A replica with a queue of its own would gain nothing, and all three would end up doing
    // every search of their copyset.
    Function<Peer, ShardSet> barredOrBusy =
        peer -> hedges.isTooBusy(peer, gather, nowNanos) ? gather.missing() : barred.apply(peer);
    ShardSet exhausted = ask(gather, late.minus(unplaced), Reason.HEDGE, barredOrBusy, nowNanos);
    gather.setUnplaced(!stranded.isEmpty());
    if (stranded.union(exhausted).equals(gather.missing())
        && gather.attempts().stream().noneMatch(Attempt::isQueued)) {
      if (!gather.stall()) {
        return Prospect.GIVEN_UP;
      }
      // If one search in 100 is slow, one query in 1,000 has a shard that is slow on all three.
      if (HedgePolicy.isSmall(exhausted.size(), gather)) {
        ask(gather, exhausted, Reason.HEDGE, gather::wornOutAt, nowNanos);
      }
    }
    return stranded.equals(gather.missing()) ? Prospect.STRANDED : Prospect.UNDER_WAY;
  }

  /** The peers that have left a few shards behind, whose hedges therefore cannot go to them. */
  static Set<Peer> stragglers(List<Gather> gathers) {
    var peers = new HashSet<Peer>();
    for (Gather gather : gathers) {
      for (Attempt attempt : gather.attempts()) {
        if (attempt.hasAnswered() && attempt.pending().intersects(gather.missing())) {
          peers.add(attempt.peer());
        }
      }
    }
    return peers;
  }

  /** Returns whether any attempt is late or lost. */
  private boolean inspectAttempts(Gather gather, long nowNanos) {
    boolean troubled = false;
    for (Attempt attempt : gather.attempts()) {
      if (attempt.pending().isEmpty()) {
        continue;
      }
      if (attempt.isLost()) {
        troubled = true;
        continue;
      }
      long ageNanos = attempt.ageNanos(nowNanos);
      if (!attempt.isLate() && ageNanos > hedges.patienceNanos(gather, attempt)) {
        attempt.markLate();
        if (attempt.isFirst() && !attempt.hasAnswered()) {
          hedges.observe(true);
        }
      }
      if (ageNanos > hedges.delayNanos()) {
        attempt.parkIfPassedOver();
      }
      if (ageNanos > (attempt.probes() + 1) * PROBE_NANOS) {
        errands.probe(attempt);
      }
      troubled |= attempt.isLate();
    }
    return troubled;
  }

  /** Returns the shards for which there is nobody to ask. */
  private ShardSet ask(
      Gather gather,
      ShardSet shards,
      Reason reason,
      Function<Peer, ShardSet> barred,
      long nowNanos) {
    if (shards.isEmpty()) {
      return shards;
    }
    // A message costs more than a search of a few shards, so those join one that is leaving anyway.
    boolean few = reason == Reason.HEDGE && HedgePolicy.isSmall(shards.size(), gather);
    List<Router.Leg> legs =
        router.route(
            shards, gather.evidence(), barred, few ? peer -> peer.outbox().isLeaving() : null);
    for (Router.Leg leg : legs) {
      if (reason == Reason.REROUTE || hedges.tryTake(leg.shards().size(), gather)) {
        errands.open(gather, leg, reason, nowNanos);
      } else {
        hedgesRefused.increment();
      }
    }
    return shards.minus(ShardSet.unionOf(legs, Router.Leg::shards));
  }
}
