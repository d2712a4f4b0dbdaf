package quillstone.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Starts the jobs that share all cores as there is room, and when they have ended, those that need
 * cores of their own. A failure stops no other job. One thread runs it, and any may close it.
 */
final class JobScheduler {
  private static final Duration TICK = Duration.ofMillis(150);
  private static final Comparator<Job> LONGEST_FIRST =
      Comparator.comparingDouble((Job job) -> job.cost().seconds()).reversed();

  private record Started(Job job, List<Integer> ownCores, Future<Outcome> outcome) {}

  private final CorePool pool;
  private final Capacity capacity;
  private final StolenCores stolen;
  private final Path logs;
  private final Path scratch;
  private final Duration limit;
  private final Consumer<String> printer;
  private final UsageMeter meter = new UsageMeter();
  private final Map<Usage, Started> running = new LinkedHashMap<>();
  private final List<Future<Outcome>> started = new ArrayList<>();
  private volatile boolean closed;

  /**
   * A job that runs for longer than {@code limit} is taken to hang, and fails. The printer is told
   * of each failure and each end as it comes, on any thread.
   */
  JobScheduler(CorePool pool, Path logs, Path scratch, Duration limit, Consumer<String> printer) {
    this.pool = pool;
    // The rest is for the files that the jobs read and write, and for other programs.
    this.capacity = new Capacity(pool.all().size(), (CorePool.memoryBytes() >> 20) * 3 / 4);
    this.stolen = new StolenCores(pool.all());
    this.logs = logs;
    this.scratch = scratch;
    this.limit = limit;
    this.printer = printer;
  }

  /** The outcomes are in the order of the starts. */
  List<Outcome> run(List<Job> jobs) throws InterruptedException, ExecutionException {
    List<Job> sorted = jobs.stream().sorted(LONGEST_FIRST).toList();
    for (Job job : sorted.stream().filter(job -> !job.needs().alone()).toList()) {
      while (closed || !capacity.less(stolen.ofLate()).hasRoomFor(job, loads())) {
        tick();
      }
      start(job, pool.all(), List.of());
    }
    awaitAll();
    var waiting = new ArrayList<>(sorted.stream().filter(job -> job.needs().alone()).toList());
    while (!waiting.isEmpty()) {
      for (var each = waiting.iterator(); each.hasNext() && !closed; ) {
        Job job = each.next();
        if (pool.hasRoomFor(job.needs().cores())) {
          each.remove();
          List<Integer> cores = pool.take(job.needs().cores());
          start(job, cores, cores);
        }
      }
      tick();
    }
    awaitAll();
    var outcomes = new ArrayList<Outcome>();
    for (Future<Outcome> outcome : started) {
      outcomes.add(outcome.get());
    }
    return outcomes;
  }

  /** No job starts after this, so the process must be about to end. */
  void close() {
    closed = true;
  }

  private List<Capacity.Running> loads() {
    var loads = new ArrayList<Capacity.Running>();
    running.forEach(
        (usage, one) ->
            loads.add(new Capacity.Running(one.job(), usage.soFar().seconds(), usage.load())));
    return loads;
  }

  private void start(Job job, List<Integer> cores, List<Integer> ownCores) {
    var usage = new Usage(scratch.resolve(Integer.toString(started.size())));
    var task = new FutureTask<>(() -> run(job, cores, usage));
    started.add(task);
    running.put(usage, new Started(job, ownCores, task));
    Thread.startVirtualThread(task);
  }

  private Outcome run(Job job, List<Integer> cores, Usage usage)
      throws IOException, InterruptedException {
    return new JobProcess(job, logs.resolve(job.name() + ".log"), usage, printer)
        .run(cores, limit, meter);
  }

  private void awaitAll() throws InterruptedException {
    while (!running.isEmpty()) {
      tick();
    }
  }

  private void tick() throws InterruptedException {
    Thread.sleep(TICK);
    meter.sample(running.keySet());
    for (var each = running.values().iterator(); each.hasNext(); ) {
      Started one = each.next();
      if (one.outcome().isDone()) {
        pool.giveBack(one.ownCores());
        each.remove();
      }
    }
  }
}
