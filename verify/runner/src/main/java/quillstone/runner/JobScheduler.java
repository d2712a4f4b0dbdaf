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

/** Starts jobs as cores fall free, longest first. A failure stops no other job. */
final class JobScheduler {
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
    var started = new ArrayList<Future<Outcome>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Job job :
          jobs.stream().sorted(Comparator.comparingInt(j -> -j.cost().seconds())).toList()) {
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
