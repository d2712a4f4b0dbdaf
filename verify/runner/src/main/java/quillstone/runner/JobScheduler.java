package quillstone.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Starts jobs as cores fall free. A failure stops no other job. */
final class JobScheduler {
  /** Narrow jobs fill the gaps that wide ones leave, and short ones those at the end. */
  private static final Comparator<Cost> WIDEST_THEN_LONGEST =
      Comparator.comparingInt(Cost::cores).thenComparingInt(Cost::seconds).reversed();

  private final CorePool pool;
  private final Path logs;
  private final Path scratch;
  private final Duration limit;

  /** A job that runs for longer than {@code limit} is taken to hang, and fails. */
  JobScheduler(CorePool pool, Path logs, Path scratch, Duration limit) {
    this.pool = pool;
    this.logs = logs;
    this.scratch = scratch;
    this.limit = limit;
  }

  /** Tells {@code onEnd} of each outcome as it comes, on any thread. */
  List<Outcome> run(List<Job> jobs, Consumer<Outcome> onEnd)
      throws InterruptedException, ExecutionException {
    var waiting = new ArrayList<>(jobs);
    waiting.sort(Comparator.comparing(Job::cost, WIDEST_THEN_LONGEST));
    var started = new ArrayList<Future<Outcome>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      while (!waiting.isEmpty()) {
        Job job = removeFirstThatFits(waiting);
        List<Integer> cores = pool.take(job.cost().cores());
        Path folder = scratch.resolve(Integer.toString(started.size()));
        started.add(threads.submit(() -> run(job, cores, folder, onEnd)));
      }
    }
    var outcomes = new ArrayList<Outcome>();
    for (Future<Outcome> outcome : started) {
      outcomes.add(outcome.get());
    }
    return outcomes;
  }

  private Job removeFirstThatFits(List<Job> waiting) throws InterruptedException {
    pool.awaitRoomFor(waiting.getLast().cost().cores());
    int first = 0;
    while (!pool.hasRoomFor(waiting.get(first).cost().cores())) {
      first++;
    }
    return waiting.remove(first);
  }

  private Outcome run(Job job, List<Integer> cores, Path folder, Consumer<Outcome> onEnd)
      throws IOException, InterruptedException {
    try {
      Outcome outcome =
          new JobProcess(job, logs.resolve(job.name() + ".log"), folder).run(cores, limit);
      onEnd.accept(outcome);
      return outcome;
    } finally {
      pool.giveBack(cores);
    }
  }
}
