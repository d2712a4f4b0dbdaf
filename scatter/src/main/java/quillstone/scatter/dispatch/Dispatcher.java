package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.Tuning;
import quillstone.scatter.dispatch.Attempt.Reason;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.Reply;

/**
 * Runs all the gathers of one coordinator or relay. Owned by its loop. While any is under way, one
 * tick reviews them all, so that a query costs no timer.
 */
public final class Dispatcher {
  /** A gather ends up to this long before its cutoff, and never after it. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(2);

  private static final long IDLE_TICK_NANOS = MILLISECONDS.toNanos(100);

  /** A tick that is this late means that this process was held up, not that its peers were. */
  private static final long OWN_PAUSE_NANOS = MILLISECONDS.toNanos(15);

  /** The time after such a pause in which to read what has arrived, before judging anyone. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(6);

  /** Reviews may be this far apart if they then go with a batch, where hedges cost no message. */
  private static final long COMPANY_NANOS = MILLISECONDS.toNanos(25);

  /** A coordinator then sends at most about 1,500 batches' messages a second. */
  private static final double GAP_NANOS_PER_PEER = MICROSECONDS.toNanos(650);

  /** A leaf then gets a third of at most about 1,500 batches a second. */
  private static final double GAP_NANOS_PER_COORDINATOR = MICROSECONDS.toNanos(650);

  /** With relays, a node also sends and gathers as many messages as it gets as a leaf. */
  private static final int RELAYED_GAP_FACTOR = 3;

  private final Level level;
  private final Loop loop;
  private final Tuning.Span window;
  private final Post post;
  private final Peers peers;
  private final Router router;
  private final Errands errands;
  private final HedgePolicy hedges;
  private final Reviewer reviewer;
  private final Departures departures;
  private final Departures express;
  private final List<Gather> running = new ArrayList<>();
  private Loop.Timer tick = () -> {};
  private long tickDueNanos;
  private long graceEndsNanos;
  private long watchedNanos;
  private long reviewedNanos;
  private long tidiedNanos;
  private double paceNanos;
  private double bulkNanos;

  private Dispatcher(
      Level level,
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Tuning tuning,
      MeterRegistry meters) {
    this.level = level;
    this.loop = loop;
    window = tuning.window();
    post = new Post(level, loop, network);
    peers = new Peers(post, tuning.routing().silenceNanos(), meters);
    router = new Router(level, network.self(), loop, maps, peers, tuning);
    errands = new Errands(level, loop, post, router, meters);
    hedges = new HedgePolicy(tuning.hedging(), loop.nanos());
    reviewer = new Reviewer(router, errands, hedges, meters);
    departures = new Departures(loop, this::launch);
    express = new Departures(loop, this::launch);
    tickDueNanos = loop.nanos();
    graceEndsNanos = tickDueNanos;
    watchedNanos = tickDueNanos;
    reviewedNanos = tickDueNanos;
    tidiedNanos = tickDueNanos;
  }

  /** Any thread may call it. */
  public static Dispatcher start(
      Level level,
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Tuning tuning,
      MeterRegistry meters) {
    var dispatcher = new Dispatcher(level, loop, network, maps, tuning, meters);
    network.listen(level.replies(), loop, dispatcher::receive);
    loop.execute(() -> dispatcher.tickAfter(IDLE_TICK_NANOS));
    return dispatcher;
  }

  public int shardCount() {
    return router.shardCount();
  }

  /** About how many leaves a query over all shards reaches. */
  public int width() {
    return router.width();
  }

  /**
   * The time to leave between batches. Messages, not searches, are the main cost of small shards,
   * so it bounds the rate at which they leave a coordinator and reach a leaf. It also grows with
   * the queues, where waiting a little longer costs least.
   */
  public long batchGapNanos() {
    double sparing =
        Math.max(
            GAP_NANOS_PER_PEER * router.fanOut(),
            GAP_NANOS_PER_COORDINATOR
                * router.coordinators()
                * (router.usesRelays() ? RELAYED_GAP_FACTOR : 1));
    return window.clamp(Math.max(sparing, paceNanos / 4));
  }

  /**
   * How long gathers over most of the shards have lately taken to cover the bulk of them. Every
   * queue on the way is in it, and no straggler.
   */
  public long bulkNanos() {
    return (long) bulkNanos;
  }

  /** Where gathers are handed in. */
  public Departures departures() {
    return departures;
  }

  /** The same for gathers over few shards, which need not wait for a batch. */
  public Departures express() {
    return express;
  }

  public void cancel(Gather gather) {
    end(gather, false);
  }

  /**
   * The gathers share one route, and so one message to each peer. It goes round the peers that have
   * stragglers, so that the hedges for those can share its messages too.
   */
  private void launch(List<Gather> gathers) {
    long nowNanos = loop.nanos();
    ShardSet all = ShardSet.unionOf(gathers, Gather::missing);
    Set<Peer> stragglers = Reviewer.stragglers(running);
    // A peer that has answered nothing has no stragglers either, and must not draw the batch.
    Predicate<Peer> clear = peer -> peer.owesOnlyParked() && !stragglers.contains(peer);
    List<Router.Leg> legs =
        router.route(
            all,
            gathers.getLast().evidence(),
            _ -> ShardSet.EMPTY,
            stragglers.isEmpty() ? null : clear);
    if (nowNanos - graceEndsNanos >= 0 && nowNanos - tickDueNanos <= OWN_PAUSE_NANOS) {
      legs.forEach(leg -> leg.peer().outbox().setBooked(true));
      reviewAll(nowNanos);
      legs.forEach(leg -> leg.peer().outbox().setBooked(false));
    }
    boolean gaps = !ShardSet.unionOf(legs, Router.Leg::shards).equals(all);
    for (Gather gather : gathers) {
      if (gather.isOver() || gather.size() == 0 || gather.remainingNanos(nowNanos) < TICK_NANOS) {
        end(gather, true);
        continue;
      }
      gather.start(nowNanos);
      gather.setUnplaced(gaps);
      running.add(gather);
      hedges.earn(gather, nowNanos);
      boolean whole = gather.missing().equals(all);
      for (Router.Leg leg : legs) {
        if (whole) {
          errands.open(gather, leg, Reason.FIRST, nowNanos);
        } else if (leg.shards().intersects(gather.missing())) {
          var share = new Router.Leg(leg.peer(), leg.shards().intersect(gather.missing()));
          errands.open(gather, share, Reason.FIRST, nowNanos);
        }
      }
    }
    post.sendUrgent();
    if (tickDueNanos - nowNanos > TICK_NANOS) {
      tickAfter(TICK_NANOS);
    }
  }

  private void receive(NodeId from, Reply reply) {
    Peer peer = peers.find(new Target(from, reply.from()));
    if (peer == null) {
      return;
    }
    long nowNanos = loop.nanos();
    peer.heard(reply.warmthPercent(), nowNanos);
    if (reply.shardNanos() > 0) {
      router.noteCost(reply.shardNanos());
    }
    long quickestNanos = Long.MAX_VALUE;
    for (Reply.Piece piece : reply.pieces()) {
      Attempt attempt = errands.find(piece.errand(), peer);
      if (attempt == null) {
        continue;
      }
      if (piece.part() != null && !attempt.hasAnswered()) {
        quickestNanos = Math.min(quickestNanos, attempt.ageNanos(nowNanos));
        if (attempt.isFirst() && !attempt.isLate()) {
          hedges.observe(false);
        }
      }
      take(attempt, piece, nowNanos);
    }
    for (long unknown : reply.unknown()) {
      Attempt attempt = errands.find(unknown, peer);
      if (attempt != null) {
        attempt.markLost();
      }
    }
    if (quickestNanos != Long.MAX_VALUE) {
      peer.answeredIn(quickestNanos, nowNanos);
      paceNanos += (quickestNanos - paceNanos) / 64;
    }
    post.sendUrgent();
  }

  private void take(Attempt attempt, Reply.Piece piece, long nowNanos) {
    Gather gather = attempt.gather();
    if (attempt.pending().intersects(piece.declined())) {
      attempt.declined(piece.declined(), nowNanos);
      gather.setUnplaced(true);
    }
    Part part = piece.part();
    if (part != null && attempt.pending().containsAll(part.shards())) {
      attempt.answered(part.shards(), nowNanos);
      attempt.parkIfPassedOver();
      gather.offer(part, attempt, nowNanos);
    }
    if (attempt.pending().isEmpty()) {
      errands.close(attempt);
    }
    if (gather.missing().isEmpty()) {
      end(gather, true);
    } else if (gather.hasUnplaced()) {
      review(gather, nowNanos);
    }
  }

  private void tickAfter(long delayNanos) {
    tick.cancel();
    tickDueNanos = loop.nanos() + delayNanos;
    tick = loop.schedule(delayNanos, this::tick);
  }

  private void tick() {
    long nowNanos = loop.nanos();
    if (nowNanos - tickDueNanos > OWN_PAUSE_NANOS) {
      graceEndsNanos = nowNanos + GRACE_NANOS;
    }
    long gapNanos = running.isEmpty() ? 0 : batchGapNanos();
    running.removeIf(Gather::isOver);
    for (Gather gather : running) {
      gather.noteLaggards(nowNanos);
      if (gather.remainingNanos(nowNanos) < TICK_NANOS) {
        end(gather, true);
      }
    }
    if (nowNanos - graceEndsNanos >= 0) {
      if (nowNanos - watchedNanos >= gapNanos / 4) {
        watchedNanos = nowNanos;
        peers.watch(hedges.delayNanos() / 2, paceNanos, nowNanos);
      }
      long sinceReviewNanos = nowNanos - reviewedNanos;
      if (sinceReviewNanos >= gapNanos / 3
          && !departures.expectsBatchWithin(COMPANY_NANOS - sinceReviewNanos)) {
        reviewAll(nowNanos);
      }
    }
    if (nowNanos - tidiedNanos >= IDLE_TICK_NANOS) {
      tidiedNanos = nowNanos;
      peers.forgetUnused(nowNanos);
      if (level == Level.COORDINATOR) {
        router.considerFirstHop();
      }
    }
    post.sendUrgentOrOlderThan(2 * gapNanos);
    tickAfter(running.isEmpty() ? IDLE_TICK_NANOS : TICK_NANOS);
  }

  private void reviewAll(long nowNanos) {
    reviewedNanos = nowNanos;
    for (Gather gather : running) {
      if (!gather.isOver() && gather.remainingNanos(nowNanos) >= TICK_NANOS) {
        review(gather, nowNanos);
      }
    }
  }

  private void review(Gather gather, long nowNanos) {
    boolean over =
        switch (reviewer.review(gather, nowNanos)) {
          case UNDER_WAY -> false;
          // A relay hands stranded shards back at once, so that only the coordinator waits for
          // them.
          case STRANDED ->
              level == Level.RELAY
                  || !router.mayRecover(gather.missing(), gather::refusedForGoodBy);
          case GIVEN_UP -> true;
        };
    if (over) {
      end(gather, true);
    }
  }

  private void end(Gather gather, boolean wanted) {
    if (!gather.isOver()) {
      if (2 * gather.size() > shardCount()) {
        gather.bulkNanos(loop.nanos()).ifPresent(nanos -> bulkNanos += (nanos - bulkNanos) / 16);
      }
      gather.attempts().forEach(errands::close);
      gather.end(wanted);
    }
  }
}
