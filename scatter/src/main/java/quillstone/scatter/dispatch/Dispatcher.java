package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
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

  private final Level level;
  private final Loop loop;
  private final Post post;
  private final Peers peers;
  private final Router router;
  private final Errands errands;
  private final HedgePolicy hedges;
  private final Counter hedgesRefused;
  private List<Gather> submitted = new ArrayList<>();
  private final List<Gather> running = new ArrayList<>();
  private Loop.Timer tick = () -> {};
  private long tickDueNanos;
  private long graceEndsNanos;
  private long tidiedNanos;
  private int widest = 1;
  private double paceNanos;

  private Dispatcher(
      Level level,
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Tuning tuning,
      MeterRegistry meters) {
    this.level = level;
    this.loop = loop;
    post = new Post(level, network);
    peers =
        new Peers(
            post, tuning.routing().silenceNanos(), meters.counter("quillstone.search.silences"));
    router = new Router(level, network.self(), loop, maps, peers, tuning);
    errands = new Errands(level, loop, post, router, meters);
    hedges = new HedgePolicy(tuning.hedging());
    hedgesRefused = meters.counter("quillstone.search.hedges.refused");
    tickDueNanos = loop.nanos();
    graceEndsNanos = tickDueNanos;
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

  /** How long the quick shards of a task have taken of late. */
  public double paceNanos() {
    return paceNanos;
  }

  /** Gathers submitted in one turn of the loop share a route, and one message to each peer. */
  public void submit(Gather gather) {
    if (submitted.isEmpty()) {
      loop.execute(this::launch);
    }
    submitted.add(gather);
  }

  public void cancel(Gather gather) {
    end(gather, false);
  }

  private void launch() {
    List<Gather> gathers = submitted;
    submitted = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= gathers.size(); to++) {
      Evidence evidence = gathers.get(from).evidence();
      if (to == gathers.size() || !gathers.get(to).evidence().equals(evidence)) {
        launch(gathers.subList(from, to), evidence);
        from = to;
      }
    }
    post.sendUrgent();
    if (tickDueNanos - loop.nanos() > TICK_NANOS) {
      tickAfter(TICK_NANOS);
    }
  }

  private void launch(List<Gather> gathers, Evidence evidence) {
    long nowNanos = loop.nanos();
    ShardSet all = ShardSet.unionOf(gathers, Gather::missing);
    List<Router.Leg> legs = router.route(all, evidence, _ -> ShardSet.EMPTY);
    boolean gaps = !ShardSet.unionOf(legs, Router.Leg::shards).equals(all);
    for (Gather gather : gathers) {
      if (gather.isOver() || gather.size() == 0 || gather.remainingNanos(nowNanos) <= 0) {
        end(gather, true);
        continue;
      }
      gather.start(nowNanos);
      gather.setUnplaced(gaps);
      running.add(gather);
      widest = Math.max(widest, gather.size());
      hedges.earn(gather.size(), widest);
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
  }

  private void receive(NodeId from, Reply reply) {
    Peer peer = peers.find(new Target(from, reply.from()));
    if (peer == null) {
      return;
    }
    long nowNanos = loop.nanos();
    peer.heard(reply.warmthPercent(), nowNanos);
    long quickestNanos = Long.MAX_VALUE;
    for (Reply.Piece piece : reply.pieces()) {
      Attempt attempt = errands.find(piece.errand());
      if (attempt == null || !attempt.peer().equals(peer)) {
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
      attempt.peer().declined(piece.declined(), nowNanos);
      gather.setUnplaced(true);
    }
    Part part = piece.part();
    if (part != null && attempt.pending().containsAll(part.shards())) {
      attempt.answered(part.shards(), nowNanos);
      gather.offer(part, attempt);
    }
    if (gather.missing().isEmpty()) {
      end(gather, true);
      return;
    }
    if (attempt.pending().isEmpty()) {
      errands.close(attempt);
    }
    if (gather.hasUnplaced()) {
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
    boolean judging = nowNanos - graceEndsNanos >= 0;
    if (judging) {
      peers.watch(hedges.delayNanos() / 2, nowNanos);
    }
    for (Gather gather : running) {
      gather.noteLaggards(nowNanos);
      if (gather.remainingNanos(nowNanos) < TICK_NANOS) {
        end(gather, true);
      } else if (judging) {
        review(gather, nowNanos);
      }
    }
    running.removeIf(Gather::isOver);
    if (nowNanos - tidiedNanos >= IDLE_TICK_NANOS) {
      tidiedNanos = nowNanos;
      peers.forgetUnused(nowNanos);
      if (level == Level.COORDINATOR) {
        router.considerFirstHop();
      }
    }
    post.sendAll();
    tickAfter(running.isEmpty() ? IDLE_TICK_NANOS : TICK_NANOS);
  }

  /** Reroutes the shards that are in nobody's hands, and hedges those that are late. */
  private void review(Gather gather, long nowNanos) {
    if (gather.isOver() || !needsReview(gather, nowNanos)) {
      return;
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
    ShardSet stranded = ask(gather, unplaced, Reason.REROUTE, nowNanos);
    ShardSet exhausted = ask(gather, late.minus(unplaced), Reason.HEDGE, nowNanos);
    gather.setUnplaced(!stranded.isEmpty());
    if (stranded.union(exhausted).equals(gather.missing())) {
      gather.stall();
    }
    // A relay hands such shards back at once, so that only the coordinator waits for them.
    if (stranded.equals(gather.missing())
        && (level == Level.RELAY || !router.mayRecover(stranded, gather::refusedForGoodBy))) {
      end(gather, true);
    }
  }

  private boolean needsReview(Gather gather, long nowNanos) {
    boolean needed = gather.hasUnplaced();
    for (Attempt attempt : gather.attempts()) {
      if (attempt.pending().isEmpty()) {
        continue;
      }
      if (!attempt.isLate() && attempt.ageNanos(nowNanos) > hedges.patienceNanos(gather, attempt)) {
        attempt.markLate();
        if (attempt.isFirst() && !attempt.hasAnswered() && !attempt.isLost()) {
          hedges.observe(true);
        }
      }
      needed |= attempt.isLate() || attempt.isLost();
    }
    return needed;
  }

  /** Returns the shards for which there is nobody to ask. */
  private ShardSet ask(Gather gather, ShardSet shards, Reason reason, long nowNanos) {
    if (shards.isEmpty()) {
      return shards;
    }
    List<Router.Leg> legs =
        router.route(shards, gather.evidence(), peer -> gather.barredFrom(peer, nowNanos));
    for (Router.Leg leg : legs) {
      if (reason == Reason.REROUTE || hedges.tryTake(leg.shards().size(), gather, widest)) {
        errands.open(gather, leg, reason, nowNanos);
      } else {
        hedgesRefused.increment();
      }
    }
    return shards.minus(ShardSet.unionOf(legs, Router.Leg::shards));
  }

  private void end(Gather gather, boolean wanted) {
    if (!gather.isOver()) {
      gather.attempts().forEach(errands::close);
      gather.end(wanted);
    }
  }
}
