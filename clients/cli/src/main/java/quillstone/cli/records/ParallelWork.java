package quillstone.cli.records;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Does the work on many items, such as a backup's shards, several at a time. */
public final class ParallelWork {
  static final int MAX_PARALLEL = 128;

  /** The work on one of many items. */
  public interface Job {
    void run(int item) throws IOException, InterruptedException;
  }

  private ParallelWork() {}

  /** For work that needs only this machine. */
  public static int localParallel() {
    return Math.min(MAX_PARALLEL, Runtime.getRuntime().availableProcessors());
  }

  static int requireParallel(int parallel) {
    if (parallel < 1 || parallel > MAX_PARALLEL) {
      throw new IllegalArgumentException("--parallel must be from 1 to " + MAX_PARALLEL);
    }
    return parallel;
  }

  /** Runs the job on each item, so many at a time, and stops at the first failure. */
  public static void forEach(int items, int parallel, Job job)
      throws IOException, InterruptedException {
    try (var threads = Executors.newFixedThreadPool(requireParallel(parallel))) {
      var ended = new ExecutorCompletionService<Integer>(threads);
      for (int item : IntStream.range(0, items).toArray()) {
        var _ =
            ended.submit(
                () -> {
                  job.run(item);
                  return item;
                });
      }
      try {
        for (int i = 0; i < items; i++) {
          ended.take().get();
        }
      } catch (ExecutionException e) {
        threads.shutdownNow();
        throw new CompletionException(e.getCause());
      }
    }
  }
}
