package quillstone.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One request's attempts, from the first until the answer. Owned by the client's thread. */
final class Call {
  /**
   * Attempts that cannot connect, or lie at a stopped coordinator, cost nothing and don't count.
   */
  private static final int MAX_ATTEMPTS = 3;

  /** Any answer of a node shows that it runs, and a 503 that it is not ready. */
  private static final Request PROBE = Request.read("/");

  /** Nearly all that the shards get of the standard deadline. */
  static final long SPENT_NANOS = 175_000_000;

  /** An attempt that begins within this share of the timeout after another may arrive before it. */
  private static final double OVERTAKING_SHARE = 0.25;

  private static final int NOT_FOUND = 404;
  private static final int MISDIRECTED = 421;
  private static final int UNAVAILABLE = 503;
  static final int TOO_MANY_REQUESTS = 429;

  private final Request request;
  private final CompletableFuture<Response> result;
  private final Router router;
  private final @Nullable Throttle throttle;
  private final List<? extends Transport> pools;
  private final EventExecutor timers;
  private final BitSet tried;
  private final List<Attempt> out = new ArrayList<>(2);
  private final long id = ThreadLocalRandom.current().nextLong(1, 1L << 59);
  private long deadlineNanos;
  private @Nullable PatientCalls patient;
  private boolean isProbe;
  private UnaryOperator<Response> reading = UnaryOperator.identity();
  private int delivered;
  private boolean givenUp;
  private @Nullable Response refusal;

  /** Whether the refusal is one after which no other coordinator is asked. */
  private boolean refusalStands;

  private @Nullable Future<?> timer;

  Call(
      Request request,
      BitSet excluded,
      CompletableFuture<Response> result,
      Router router,
      @Nullable Throttle throttle,
      List<? extends Transport> pools,
      EventExecutor timers) {
    this.request = request;
    this.tried = excluded;
    this.result = result;
    this.router = router;
    this.throttle = throttle;
    this.pools = pools;
    this.timers = timers;
    this.deadlineNanos = nowNanos() + request.timeout().toNanos();
  }

  /**
   * Has the timeout start again whenever bytes leave or come, of this call or one before it. Called
   * before the start.
   */
  void timeOnlySilence(PatientCalls others) {
    patient = others;
  }

  /** Has each answer judged, and returned, as this makes it. Called before the start. */
  void readAnswersWith(UnaryOperator<Response> reading) {
    this.reading = reading;
  }

  void start() {
    long nowNanos = nowNanos();
    Response held = throttle == null ? null : throttle.hold(nowNanos);
    if (held != null) {
      result.complete(held);
      return;
    }
    armTimer(nowNanos);
    attempt(router.pick(tried, nowNanos), nowNanos);
    int quiet = isRead() && !isProbe ? router.startEarlyProbe(nowNanos) : Router.NONE;
    if (quiet != Router.NONE) {
      sendProbe(quiet);
    }
    int doubted = isProbe ? Router.NONE : router.readiness().startCheck(nowNanos);
    if (doubted != Router.NONE) {
      sendProbe(doubted);
    }
  }

  /** Excludes every coordinator but one. */
  static BitSet allBut(int coordinator, int coordinatorCount) {
    var others = new BitSet();
    others.set(0, coordinatorCount);
    others.clear(Objects.checkIndex(coordinator, coordinatorCount));
    return others;
  }

  /** Gives up on the call. Any thread may do this. */
  void abort() {
    result.completeExceptionally(new NoAnswerException("the client was closed", true));
  }

  /** Its caller has given up, and a write whose connection stayed open could yet be stored. */
  void hangUp() {
    if (!isRead()) {
      abandonAttempts("its caller gave up");
    }
  }

  private void abandonAttempts(String reason) {
    for (Attempt attempt : List.copyOf(out)) {
      pools.get(attempt.coordinator).abandon(attempt, reason);
    }
  }

  /** {@link System#nanoTime}, unless the timers run on simulated time. */
  private long nowNanos() {
    return timers.ticker().initialNanoTime() + timers.ticker().nanoTime();
  }

  private boolean isRead() {
    return request.kind() == Request.Kind.READ;
  }

  /** Whether it has anything better to do than wait for the attempts that are out. */
  private boolean hasAlternative() {
    boolean untried = tried.nextClearBit(0) < pools.size();
    return isRead() && router.hedging() && !result.isDone() && (untried || refusal != null);
  }

  private boolean mayTryAgain(long nowNanos) {
    return delivered + awaited(nowNanos) < MAX_ATTEMPTS;
  }

  /** The attempts worth waiting for. A write may take effect whenever its coordinator wakes. */
  private int awaited(long nowNanos) {
    int awaited = 0;
    for (Attempt attempt : out) {
      awaited += isRead() && untilWrittenOffNanos(attempt, nowNanos) <= 0 ? 0 : 1;
    }
    return awaited;
  }

  private long untilWrittenOffNanos(Attempt attempt, long nowNanos) {
    return refusalStands
        ? router.untilHopelessNanos(attempt.coordinator, nowNanos)
        : router.untilStoppedNanos(attempt.coordinator, nowNanos);
  }

  /** Finds out whether the silent coordinators that it waits for are stopped. */
  private void probe(long nowNanos) {
    for (Attempt attempt : List.copyOf(out)) {
      if (router.startProbe(attempt.coordinator, nowNanos)) {
        sendProbe(attempt.coordinator);
      }
    }
  }

  private void sendProbe(int coordinator) {
    BitSet others = allBut(coordinator, pools.size());
    var probe = new Call(PROBE, others, new CompletableFuture<>(), router, null, pools, timers);
    probe.isProbe = true;
    probe.start();
  }

  private void attempt(int coordinator, long nowNanos) {
    send(new Attempt(coordinator, nowNanos, tried.isEmpty() ? 0 : elapsedNanos(nowNanos)));
  }

  private void send(Attempt attempt) {
    tried.set(attempt.coordinator);
    out.add(attempt);
    router.sent(attempt.coordinator, attempt.startNanos);
    pools.get(attempt.coordinator).send(attempt);
  }

  private void armTimer(long nowNanos) {
    long waitNanos = deadlineNanos - nowNanos;
    if (hasAlternative() || (throttle != null && isRead() && !result.isDone())) {
      waitNanos = Math.min(waitNanos, Math.min(router.hedgeDelayNanos(), patienceLeft(nowNanos)));
      for (Attempt attempt : out) {
        long untilNanos = untilWrittenOffNanos(attempt, nowNanos);
        waitNanos = untilNanos > 0 ? Math.min(waitNanos, untilNanos) : waitNanos;
      }
    }
    watchUntil(nowNanos + waitNanos, nowNanos);
  }

  private void rearmTimer(long nowNanos) {
    if (timer != null) {
      timer.cancel(false);
    }
    armTimer(nowNanos);
  }

  /** The timer goes off sooner if all its attempts are stranded. */
  private void watchUntil(long dueNanos, long nowNanos) {
    long lookNanos = untilStrandedNanos(nowNanos);
    timer =
        lookNanos > 0 && lookNanos < dueNanos - nowNanos
            ? timers.schedule(() -> lookForStall(dueNanos), lookNanos, NANOSECONDS)
            : timers.schedule(this::onTimer, dueNanos - nowNanos, NANOSECONDS);
  }

  private void lookForStall(long dueNanos) {
    long nowNanos = nowNanos();
    if (untilStrandedNanos(nowNanos) <= 0) {
      onTimer();
    } else {
      watchUntil(dueNanos, nowNanos);
    }
  }

  private long untilStrandedNanos(long nowNanos) {
    if (!hasAlternative()) {
      return Long.MAX_VALUE;
    }
    long untilNanos = Router.MIN_DELAY_NANOS - elapsedNanos(nowNanos);
    for (Attempt attempt : out) {
      untilNanos = Math.max(untilNanos, attempt.untilStrandedNanos(nowNanos));
    }
    return untilNanos;
  }

  /** In overload, the time until a search is refused here rather than answered late. */
  private long patienceLeft(long nowNanos) {
    long patienceNanos = throttle == null ? Long.MAX_VALUE : throttle.patienceNanos(nowNanos);
    return patienceNanos == Long.MAX_VALUE || !isRead() || request.mayNameTimeout()
        ? Long.MAX_VALUE
        : patienceNanos - elapsedNanos(nowNanos);
  }

  private long elapsedNanos(long nowNanos) {
    return request.timeout().toNanos() - (deadlineNanos - nowNanos);
  }

  private void creditProgressAhead(PatientCalls others, long nowNanos) {
    long timeoutNanos = request.timeout().toNanos();
    for (Attempt attempt : out) {
      long begunByNanos = attempt.startNanos + (long) (OVERTAKING_SHARE * timeoutNanos);
      long quietNanos = others.quietNanos(attempt.coordinator, begunByNanos, nowNanos);
      if (quietNanos < timeoutNanos - Math.max(0, deadlineNanos - nowNanos)) {
        deadlineNanos = nowNanos + timeoutNanos - quietNanos;
      }
    }
  }

  private void onTimer() {
    long nowNanos = nowNanos();
    if (patient != null) {
      creditProgressAhead(patient, nowNanos);
    }
    if (nowNanos - deadlineNanos >= 0) {
      // The losers of a hedge are left until now, as closing them would cost a connection each.
      abandonAttempts("no answer within " + timeoutText());
      return;
    }
    if (throttle != null && !result.isDone() && patienceLeft(nowNanos) <= 0) {
      givenUp = true;
      complete(throttle.giveUp(nowNanos));
    }
    if (hasAlternative()) {
      goAround(nowNanos);
    }
    if (!out.isEmpty()) {
      armTimer(nowNanos);
    }
  }

  private void goAround(long nowNanos) {
    if (awaited(nowNanos) == 0) {
      // This moves load and adds none, so it needs no budget.
      if ((refusalStands || !keepTrying(nowNanos)) && refusal != null) {
        end(refusal, nowNanos);
      }
      return;
    }
    if (out.stream().allMatch(attempt -> attempt.excusedNanos(nowNanos) > 0)) {
      return;
    }
    boolean overloaded = throttle != null && throttle.isOn(nowNanos);
    int target =
        mayTryAgain(nowNanos) && !overloaded ? router.pickHedge(tried, nowNanos) : Router.NONE;
    // Beside a hedge too, whose refusal would come too late to begin the wait for a probe.
    if (target == Router.NONE || liesAtAStall(nowNanos)) {
      probe(nowNanos);
    }
    if (target != Router.NONE) {
      attempt(target, nowNanos);
    }
  }

  private boolean liesAtAStall(long nowNanos) {
    return out.stream().anyMatch(each -> router.untilStalledNanos(each.coordinator, nowNanos) <= 0);
  }

  private void tryRoomier(long nowNanos) {
    boolean wanted =
        !result.isDone()
            && awaited(nowNanos) == 0
            && mayTryAgain(nowNanos)
            && elapsedNanos(nowNanos) < SPENT_NANOS;
    int target = wanted ? router.pickRoomier(tried, nowNanos) : Router.NONE;
    if (target != Router.NONE) {
      attempt(target, nowNanos);
    }
  }

  private String timeoutText() {
    return request.timeout().toMillis() + " ms";
  }

  /** Starts another attempt if none is awaited. Returns whether one is awaited now. */
  private boolean keepTrying(long nowNanos) {
    if (awaited(nowNanos) > 0) {
      return true;
    }
    boolean may = !result.isDone() && mayTryAgain(nowNanos) && nowNanos - deadlineNanos < 0;
    int next = may ? router.pick(tried, nowNanos) : Router.NONE;
    if (next != Router.NONE) {
      attempt(next, nowNanos);
    }
    return next != Router.NONE;
  }

  /** Ends the call with the cluster's answer, which the throttle learns from even if it is late. */
  private void end(Response response, long nowNanos) {
    if (throttle != null && (givenUp || !result.isDone())) {
      givenUp = false;
      throttle.answered(response, nowNanos);
    }
    complete(response);
  }

  private void complete(Response response) {
    for (int i = out.size() - 1; i >= 0; i--) {
      if (pools.get(out.get(i).coordinator).withdraw(out.get(i))) {
        Attempt withdrawn = out.remove(i);
        router.withdrawn(withdrawn.coordinator, withdrawn.startNanos);
      }
    }
    stopTimerIfIdle();
    result.complete(response);
  }

  private void stopTimerIfIdle() {
    if (out.isEmpty() && timer != null) {
      timer.cancel(false);
    }
  }

  private final class Attempt implements Exchange {
    final int coordinator;
    final long startNanos;
    final long elapsedNanos;

    Attempt(int coordinator, long startNanos, long elapsedNanos) {
      this.elapsedNanos = elapsedNanos;
      this.coordinator = coordinator;
      this.startNanos = startNanos;
    }

    /** Silence strands a read that is slow already, and a younger one if several calls show it. */
    long untilStrandedNanos(long nowNanos) {
      long untilSlowNanos = router.hedgeDelayNanos() - Call.this.elapsedNanos(nowNanos);
      long untilNanos =
          Math.min(
              Math.max(untilSlowNanos, router.untilSilentNanos(coordinator, nowNanos)),
              router.untilStalledNanos(coordinator, nowNanos));
      untilNanos = Math.max(untilNanos, excusedNanos(nowNanos));
      return Math.max(untilNanos, Router.MIN_DELAY_NANOS - (nowNanos - startNanos));
    }

    long excusedNanos(long nowNanos) {
      return router.excusedNanos(coordinator, Call.this.elapsedNanos(nowNanos), nowNanos);
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public long elapsedNanos() {
      // It is asked once there is a connection, which may have taken a while.
      return elapsedNanos == 0 ? 0 : elapsedNanos + nowNanos() - startNanos;
    }

    @Override
    public long callId() {
      return id;
    }

    @Override
    public boolean isPatient() {
      return patient != null;
    }

    @Override
    public void moved() {
      if (patient != null) {
        long nowNanos = nowNanos();
        deadlineNanos = nowNanos + request.timeout().toNanos();
        patient.moved(coordinator, startNanos, nowNanos);
      }
    }

    @Override
    public void answered(Response received) {
      moved();
      Response response = reading.apply(received);
      if (response.status() == MISDIRECTED && response.isFromCluster()) {
        failed("another cluster answers there", false);
        return;
      }
      if (patient != null && response.isStillQueued() && !result.isDone()) {
        queueAgain();
        return;
      }
      // From the cluster, 503 says that nothing was written and 404 can acknowledge a delete. A
      // proxy sends the first after a reset, and the second when it has no route.
      boolean vouches = response.status() == UNAVAILABLE || response.status() == NOT_FOUND;
      if (!isRead() && vouches && !response.isFromCluster()) {
        failed("status " + response.status() + " came from something other than the cluster", true);
        router.readiness().wrote(coordinator, /* failed= */ true);
        return;
      }
      long nowNanos = nowNanos();
      out.remove(this);
      delivered++;
      tellRouter(response, nowNanos);
      boolean waiting = false;
      if (response.isGatewayFailure() && isRead()) {
        response = refusal = Objects.requireNonNullElse(refusal, response);
        waiting = keepTrying(nowNanos);
      } else if (response.status() == UNAVAILABLE || response.status() == TOO_MANY_REQUESTS) {
        // Retrying a 429 would mostly feed the overload, but it does not beat an attempt that is
        // still awaited. A node that has just woken gives one to every write, with no overload.
        refusal = response;
        refusalStands =
            (response.status() == TOO_MANY_REQUESTS && !response.doubtsItsClient())
                || ranOutOfTime(response, nowNanos);
        if (isRead() && response.status() == TOO_MANY_REQUESTS) {
          router.refusedRead(coordinator, nowNanos);
          tryRoomier(nowNanos);
        }
        waiting = refusalStands ? awaited(nowNanos) > 0 : keepTrying(nowNanos);
      }
      if (!waiting) {
        end(response, nowNanos);
      } else if (hasAlternative()) {
        probe(nowNanos);
        rearmTimer(nowNanos);
      }
    }

    /** The time that it has waited keeps it its place. */
    private void queueAgain() {
      long nowNanos = nowNanos();
      out.remove(this);
      router.answered(coordinator, startNanos, nowNanos);
      send(new Attempt(coordinator, nowNanos, elapsedNanos + nowNanos - startNanos));
    }

    private void tellRouter(Response response, long nowNanos) {
      if (response.isGatewayFailure()) {
        router.failed(coordinator, startNanos, nowNanos);
        router.readiness().found(coordinator, false);
        return;
      }
      if (isProbe) {
        router.answeredProbe(coordinator, startNanos, nowNanos);
        router.readiness().found(coordinator, response.status() != UNAVAILABLE);
        return;
      }
      router.answered(coordinator, startNanos, nowNanos);
      if (!isRead()) {
        router.readiness().wrote(coordinator, response.hasServerError());
      }
      if (isRead() && !result.isDone()) {
        boolean refused =
            response.status() == TOO_MANY_REQUESTS || response.status() == UNAVAILABLE;
        router.judgeRead(coordinator, !refused, nowNanos - startNanos, nowNanos);
      }
      if (isRead() && response.ok()) {
        router.readTook(coordinator, nowNanos - startNanos);
      }
    }

    /**
     * Whether a search has spent the cluster's deadline on its shards, so that another attempt
     * would repeat their work and be late. A coordinator that is cut off refuses sooner.
     */
    private boolean ranOutOfTime(Response response, long nowNanos) {
      return Call.this.elapsedNanos(nowNanos) > SPENT_NANOS
          && !request.mayNameTimeout()
          && response.hasCoverage();
    }

    @Override
    public void failed(String reason, boolean sent) {
      long nowNanos = nowNanos();
      out.remove(this);
      delivered += sent ? 1 : 0;
      router.failed(coordinator, startNanos, nowNanos);
      // Such a write may yet take effect. Sending it again could apply it twice, and an earlier
      // refusal no longer describes the call.
      boolean inDoubt = sent && !isRead();
      if (inDoubt && patient != null && nowNanos - deadlineNanos >= 0) {
        // Once it owes nothing it would seem the least busy, and the next call would wait as long.
        router.readiness().found(coordinator, false);
      }
      // With nothing else to give, it waits even for a stopped coordinator.
      if (!inDoubt && (keepTrying(nowNanos) || (refusal == null && !out.isEmpty()))) {
        return;
      }
      stopTimerIfIdle();
      if (refusal != null && !inDoubt) {
        result.complete(refusal);
      } else {
        String message = pools.get(coordinator).address() + ": " + reason;
        result.completeExceptionally(new NoAnswerException(message, delivered > 0, coordinator));
      }
    }
  }
}
