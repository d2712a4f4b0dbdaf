package quillstone.bench.drive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.report.Step;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.QueryMix;

/** The sequences of steps that the commands run. Each returns the steps that it measured. */
public final class Experiments {
  /** Covers what a step after a rest would otherwise be charged for: new connections, above all. */
  private static final Duration LEAD_IN = Duration.ofSeconds(2);

  private static final Duration WARM_UP_STEP = Duration.ofSeconds(1);
  private static final Duration IDLE_PAUSE = Duration.ofMillis(20);
  private static final int MAX_CONCURRENCY = 1024;

  // A closed loop is held between these medians: busy, but short of the deadline.
  private static final double EASY_MILLIS = 60;
  private static final double HARD_MILLIS = 120;

  /** Open-loop goodput is lower than closed-loop throughput, as queues form in bursts. */
  private static final double FIRST_GUESS = 0.7;

  private final Driver driver;
  private final QueryMix queries;
  private final Consumer<Step> progress;
  private int concurrency = 4;

  public Experiments(Driver driver, Consumer<Step> progress) {
    this.driver = driver;
    this.queries = driver.plan().queries();
    this.progress = progress;
  }

  /**
   * Runs each rate in turn, on a timetable that several drivers can keep with no messages.
   *
   * @param warmUp before the first step, at its rate
   * @param rest between steps
   */
  public List<Step> fixedRates(
      List<Double> rates, long startNanos, Duration warmUp, Duration length, Duration rest)
      throws IOException, InterruptedException {
    var steps = new ArrayList<Step>();
    long nextNanos = startNanos;
    if (!driver.isAlone()) {
      driver.deferAudits();
    }
    for (double rate : rates) {
      Duration leadIn = steps.isEmpty() ? warmUp : LEAD_IN;
      String name = "step " + (steps.size() + 1);
      steps.add(run(new Driver.OpenLoop(name, rate, nextNanos, leadIn, length, false)));
      nextNanos += leadIn.plus(length).plus(rest).toNanos();
      // A lone driver starts late if its audit overran. Several must keep to the timetable.
      if (driver.isAlone()) {
        nextNanos = Math.max(nextNanos, System.nanoTime());
      }
    }
    driver.audit();
    return steps;
  }

  /**
   * How goodput is looked for.
   *
   * @param guess the first rate to try, or 0 to take one from the warm-up
   * @param trial how long each rate of the search is tried
   * @param hold how long the rate that is reported must be held, if that is longer than a trial
   * @param maxHolds how many ever lower rates are held before giving up
   * @param budget no trial starts unless it and one hold would end within this, warm-up included
   */
  public record GoodputSearch(
      double guess,
      double precision,
      Duration trial,
      Duration hold,
      int maxHolds,
      Duration budget) {
    boolean holds() {
      return hold.compareTo(trial) > 0;
    }
  }

  /**
   * Warms up, searches until the precision is reached or the time is up, and holds the best rate. A
   * trial that was met but not held is not among the steps returned.
   */
  public List<Step> goodput(Duration warmUp, GoodputSearch plan)
      throws IOException, InterruptedException {
    Duration reserved = plan.trial().plus(LEAD_IN).plus(plan.holds() ? plan.hold() : Duration.ZERO);
    long endNanos = System.nanoTime() + plan.budget().minus(reserved).toNanos();
    double throughput = warmUp(warmUp);
    var search =
        new RateSearch(
            plan.guess() > 0 ? plan.guess() : FIRST_GUESS * throughput, plan.precision());
    var steps = new ArrayList<Step>();
    do {
      Driver.OpenLoop trial = now("step " + (steps.size() + 1), search.rate(), plan.trial());
      steps.add(plan.holds() ? shown(driver.runUnaudited(trial)) : run(trial));
      search.record(steps.getLast().met());
    } while (!search.isDone() && !driver.voided() && System.nanoTime() < endNanos);
    if (plan.holds() && !driver.voided()) {
      steps.removeIf(Step::met);
      steps.addAll(hold(search.best(), plan));
    }
    return steps;
  }

  /** Each miss lowers the rate by twice as much as the last did. */
  private List<Step> hold(double first, GoodputSearch plan)
      throws IOException, InterruptedException {
    var steps = new ArrayList<Step>();
    double rate = first;
    do {
      steps.add(run(now("hold " + (steps.size() + 1), rate, plan.hold())));
      rate /= 1 + plan.precision() * (1 << (steps.size() - 1));
    } while (!steps.getLast().met() && !driver.voided() && steps.size() < plan.maxHolds());
    return steps;
  }

  private static Driver.OpenLoop now(String name, double rate, Duration length) {
    return new Driver.OpenLoop(name, rate, System.nanoTime(), LEAD_IN, length, true);
  }

  /** Runs the rows on their timetable. The audits wait until the end, so as not to delay it. */
  public List<Step> faultTable(List<FaultTable.Slot> slots, double rate)
      throws IOException, InterruptedException {
    var steps = new ArrayList<Step>();
    driver.deferAudits();
    for (FaultTable.Slot slot : slots) {
      FaultTable.Row row = slot.row();
      var step =
          new Driver.OpenLoop(
              row.name(), rate, slot.startNanos(), slot.leadIn(), row.length(), false);
      steps.add(shown(driver.run(step, row.faults(), slot.seed())));
    }
    driver.audit();
    return steps;
  }

  /** With no writes: one query at a time on an idle cluster, and then each class on a busy one. */
  public List<Step> profile(Duration warmUp, Duration length) throws InterruptedException {
    warmUp(warmUp);
    var steps = new ArrayList<Step>();
    steps.add(run(new Driver.ClosedLoop("idle", null, 0, 1, IDLE_PAUSE, length)));
    steps.add(run(busy("all classes", null, 0, length)));
    for (QueryClass each : QueryClass.values()) {
      if (queries.has(each)) {
        steps.add(run(busy(each.label(), each, 0, length)));
      }
    }
    return steps;
  }

  /** Keeps the cluster busy in a closed loop, and returns its throughput at the end. */
  private double warmUp(Duration length) throws InterruptedException {
    long endNanos = System.nanoTime() + length.toNanos();
    Step last;
    do {
      last = driver.run(busy("warm-up", null, driver.plan().writesPerQuery(), WARM_UP_STEP));
      double median = last.queries().p50Millis();
      if (median > HARD_MILLIS || last.queries().misses() > last.queries().count() / 10) {
        concurrency = Math.max(1, concurrency / 2);
      } else if (median < EASY_MILLIS) {
        concurrency = Math.min(MAX_CONCURRENCY, 2 * concurrency);
      }
    } while (System.nanoTime() < endNanos && !driver.voided());
    progress.accept(last);
    return last.throughput();
  }

  private Driver.ClosedLoop busy(
      String name, @Nullable QueryClass only, double writesPerQuery, Duration length) {
    return new Driver.ClosedLoop(name, only, writesPerQuery, concurrency, Duration.ZERO, length);
  }

  private Step run(Driver.OpenLoop step) throws IOException, InterruptedException {
    return shown(driver.run(step));
  }

  private Step run(Driver.ClosedLoop step) throws InterruptedException {
    return shown(driver.run(step));
  }

  private Step shown(Step step) {
    progress.accept(step);
    return step;
  }
}
