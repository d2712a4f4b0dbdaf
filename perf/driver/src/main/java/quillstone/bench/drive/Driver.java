package quillstone.bench.drive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.Audit;
import quillstone.bench.check.Ledger;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultRun;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.cluster.LocalNodes;
import quillstone.bench.cluster.ServerCounters;
import quillstone.bench.cluster.Target;
import quillstone.bench.report.Engine;
import quillstone.bench.report.Step;
import quillstone.bench.workload.Arrivals;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.WriteMix;

/** Runs steps of load. Owned by the pacer, which is the thread that calls it. */
public final class Driver {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  /** Audited answers come from the end of a step, which keeps the bounds on statistics narrow. */
  private static final long AUDITED_NANOS = SECONDS.toNanos(10);

  /** A hopeless step still runs this long, to show how it misses. */
  private static final long SHORTEST_NANOS = SECONDS.toNanos(3);

  private static final int WRITES_PER_WAVE_TAKEDOWN = 4;
  private static final int QUERIES_PER_HUGE = 100;
  private static final double SURGE = 3 / FaultTable.LOAD;
  private static final int RAMP_SLICES = 5;

  /**
   * Above this rate, requests wait for the next tick, since waking costs more than sending. The
   * wait is part of their latency.
   */
  private static final double TICKING_RATE = 2000;

  private static final long TICK_NANOS = 500_000;

  /**
   * An open-loop step.
   *
   * @param rate this driver's queries a second
   * @param startNanos when its lead-in starts
   * @param leadIn load that rises to the rate, and is checked but not measured
   * @param giveUp whether to end early once the step cannot be met
   */
  public record OpenLoop(
      String name,
      double rate,
      long startNanos,
      Duration leadIn,
      Duration length,
      boolean giveUp) {}

  /**
   * A closed-loop step, which shows what the cluster can do but not what users would see.
   *
   * @param only the one class to ask, or null for the whole mix
   * @param pause between one query and the next
   */
  public record ClosedLoop(
      String name,
      @Nullable QueryClass only,
      double writesPerQuery,
      int concurrency,
      Duration pause,
      Duration length) {}

  private record Stretch(
      double rate,
      long startNanos,
      Duration length,
      Set<Fault> faults,
      boolean measured,
      boolean giveUp) {}

  private final Target target;
  private final Plan plan;
  private final Ledger ledger;
  private final Inspector inspector;
  private final Traffic traffic;
  private final QuerySupply supply;

  /** Only the first driver applies faults and measures the servers. */
  private final boolean leads;

  private final boolean alone;
  private final List<Audit.Sample> unaudited = new ArrayList<>();
  private boolean defersAudits;
  private long steps;
  private CompletableFuture<Void> lastPoll = CompletableFuture.completedFuture(null);

  public Driver(Target target, Plan plan, Ledger ledger, Inspector inspector) {
    this.target = target;
    this.plan = plan;
    this.inspector = inspector;
    var writes = new WriteMix(ledger.loaded(), ledger.firstUnused(), plan.seed(), ledger.share());
    this.traffic = new Traffic(target, plan.corpus(), ledger, writes, inspector);
    this.supply = new QuerySupply(plan.queries());
    this.leads = plan.share().index() == 0;
    this.alone = plan.share().count() == 1;
    this.ledger = ledger;
    this.steps = (long) plan.share().index() << Integer.SIZE;
  }

  boolean isAlone() {
    return alone;
  }

  Plan plan() {
    return plan;
  }

  boolean voided() {
    return inspector.voided();
  }

  /** Audits the step too, unless {@link #deferAudits} was called. */
  public Step run(OpenLoop step) throws IOException, InterruptedException {
    Step measured = run(step, plan.faults(), nextSeed());
    if (!defersAudits) {
      audit();
    }
    return measured;
  }

  /** For steps on a timetable, which an audit would upset. Call {@link #audit} after the last. */
  void deferAudits() {
    defersAudits = true;
    ledger.keepAllHistory();
  }

  /** Checks every answer, but spares the seconds that an audit takes. */
  Step runUnaudited(OpenLoop step) throws IOException, InterruptedException {
    Step measured = run(step, plan.faults(), nextSeed());
    unaudited.clear();
    return measured;
  }

  /** Audits the answers that were set aside for it. It may take seconds. */
  void audit() {
    inspector.auditUnderLoad(unaudited);
    unaudited.clear();
  }

  Step run(OpenLoop step, Set<Fault> faults, long faultSeed)
      throws IOException, InterruptedException {
    var leadIn = new Recorder(step.startNanos());
    long startNanos = step.startNanos() + step.leadIn().toNanos();
    var recorder = new Recorder(startNanos);
    long lengthNanos;
    Usage used;
    Set<Fault> applied = leads ? faults : Set.of();
    var faultRun =
        new FaultRun(applied, target, startNanos, step.length(), faultSeed, recorder::fault);
    try (faultRun) {
      leadIn(step, leadIn);
      Usage before = usage();
      var whole = new Stretch(step.rate(), startNanos, step.length(), faults, true, step.giveUp());
      lengthNanos =
          faults.contains(Fault.OVERLOAD) ? surge(whole, recorder) : pace(whole, recorder);
      used = usage().minus(before);
    } finally {
      leadIn.awaitAtMost(0);
      recorder.awaitAtMost(0);
    }
    recorder.excused(faultRun.excused());
    lastPoll.join();
    if (applied.contains(Fault.TWO_KILLED)) {
      inspector.note(QuorumProbe.check(target));
    }
    unaudited.addAll(recorder.samples());
    return recorder.step(step.name(), step.rate(), lengthNanos, used);
  }

  public Step run(ClosedLoop step) throws InterruptedException {
    long startNanos = System.nanoTime();
    var recorder = new Recorder(startNanos);
    Usage before = usage();
    double writesOwed = 0;
    while (System.nanoTime() - startNanos < step.length().toNanos()) {
      QuerySupply.Ready query =
          step.only() == null
              ? supply.next()
              : QuerySupply.Ready.of(plan.queries().next(step.only()), false);
      traffic.query(query, System.nanoTime(), false, recorder);
      for (writesOwed += step.writesPerQuery(); writesOwed >= 1; writesOwed--) {
        traffic.write(false, System.nanoTime(), recorder);
      }
      recorder.awaitAtMost(step.concurrency() - 1);
      sleepUntil(System.nanoTime() + step.pause().toNanos());
    }
    recorder.awaitAtMost(0);
    return recorder.step(step.name(), 0, System.nanoTime() - startNanos, usage().minus(before));
  }

  /**
   * Ramps up over the first half, since cold code at the full rate builds a lasting backlog. A
   * driver that starts late leaves out what it has missed.
   */
  private void leadIn(OpenLoop step, Recorder recorder) throws InterruptedException {
    Duration slice = step.leadIn().dividedBy(2 * RAMP_SLICES);
    long joinedNanos = System.nanoTime();
    for (int i = 0; i < 2 * RAMP_SLICES; i++) {
      double rate = step.rate() * Math.min(1, (i + 1.0) / RAMP_SLICES);
      long startNanos = step.startNanos() + i * slice.toNanos();
      if (joinedNanos - startNanos < Step.DEADLINE_NANOS) {
        pace(new Stretch(rate, startNanos, slice, Set.of(), false, false), recorder);
      }
    }
  }

  private long surge(Stretch whole, Recorder recorder) throws InterruptedException {
    long[] seconds = {
      0, FaultRun.SURGE_FROM_SECOND, FaultRun.SURGE_TO_SECOND, whole.length().toSeconds()
    };
    for (int i = 0; i < 3; i++) {
      double rate = whole.rate() * (i == 1 ? SURGE : 1);
      long startNanos = whole.startNanos() + seconds[i] * SECOND_NANOS;
      Duration length = Duration.ofSeconds(seconds[i + 1] - seconds[i]);
      pace(new Stretch(rate, startNanos, length, whole.faults(), true, false), recorder);
    }
    return whole.length().toNanos();
  }

  /** Sends each request when it is due. Returns for how long it did. */
  private long pace(Stretch step, Recorder recorder) throws InterruptedException {
    long startNanos = step.startNanos();
    Duration length = step.length();
    boolean measured = step.measured();
    var arrivals = new Arrivals(step.rate(), plan.writesPerQuery(), nextSeed());
    var watch = new Watch(recorder);
    long lengthNanos = length.toNanos();
    double queries = step.rate() * lengthNanos / 1e9;
    long auditFromNanos = Math.max(0, lengthNanos - AUDITED_NANOS);
    long auditGapNanos = (lengthNanos - auditFromNanos) / Math.max(1, plan.audited());
    boolean audits =
        ledger.share().equals(Share.ALL)
            && target.engine() == Engine.QUILLSTONE
            && plan.audited() > 0;
    long nextAuditNanos = measured && audits ? auditFromNanos : Long.MAX_VALUE;
    boolean lags = step.faults().contains(Fault.LAG);
    boolean huge = step.faults().contains(Fault.HUGE_QUERIES);
    long tickNanos = step.rate() > TICKING_RATE ? TICK_NANOS : 1;
    long sent = 0;
    long writes = 0;
    for (long from = 0; from < lengthNanos; from += SECOND_NANOS) {
      long until = Math.min(lengthNanos, from + SECOND_NANOS);
      for (long due; (due = arrivals.dueNanos()) < until; arrivals.advance()) {
        if (arrivals.isWrite()) {
          boolean wave = lags && FaultRun.inTakedownWave(due, length);
          sleepUntil(startNanos + Math.ceilDiv(due, tickNanos) * tickNanos);
          traffic.write(
              wave && writes++ % WRITES_PER_WAVE_TAKEDOWN == 0, startNanos + due, recorder);
        } else {
          QuerySupply.Ready query = supply.next();
          boolean audited = due >= nextAuditNanos;
          nextAuditNanos += audited ? auditGapNanos : 0;
          sleepUntil(startNanos + Math.ceilDiv(due, tickNanos) * tickNanos);
          traffic.query(query, startNanos + due, audited, recorder);
          if (huge && ++sent % QUERIES_PER_HUGE == 0) {
            traffic.hugeQuery(startNanos + due, recorder);
          }
        }
      }
      sleepUntil(startNanos + until);
      watch.closeSecond(startNanos + from);
      boolean hopeless = voided() || recorder.isHopeless(queries, queries * plan.writesPerQuery());
      if (step.giveUp() && until >= SHORTEST_NANOS && hopeless) {
        return until;
      }
    }
    return lengthNanos;
  }

  /** Reads the client's and the servers' counters at the end of each second. */
  private final class Watch {
    private final Recorder recorder;
    private final boolean readsServers;
    private final ServerCounters servers = new ServerCounters(target);
    private long hedges = target.clientHedges();

    Watch(Recorder recorder) {
      this.recorder = recorder;
      // In a warm-up too: the first reading opens a link to every node, and runs cold code there.
      this.readsServers = leads && target.engine() == Engine.QUILLSTONE;
      if (readsServers) {
        var _ = servers.poll(_ -> {});
      }
    }

    void closeSecond(long secondNanos) {
      long before = hedges;
      hedges = target.clientHedges();
      recorder.clientHedges(secondNanos, hedges - before);
      if (readsServers) {
        lastPoll = servers.poll(rises -> recorder.serverCounters(secondNanos, rises));
      }
    }
  }

  private Usage usage() {
    return new Usage(
        supply.repeats(),
        leads ? target.local().cpuSeconds() : 0,
        LocalNodes.cpuSeconds(ProcessHandle.current()));
  }

  private long nextSeed() {
    return plan.seed() * 1_000_003 + steps++;
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
