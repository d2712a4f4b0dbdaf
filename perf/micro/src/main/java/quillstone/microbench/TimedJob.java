package quillstone.microbench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/** A job for a searcher with one thread, which notes that thread's CPU time. */
final class TimedJob implements ShardSearcher.Job {
  /** A finding, and what it cost. */
  record Result(Finding finding, double micros) {}

  private final Task task;
  private final ShardSet shards;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private long startNanos;

  private TimedJob(Task task, ShardSet shards) {
    this.task = task;
    this.shards = shards;
  }

  static Result run(ShardSearcher searcher, Task task, ShardSet shards) {
    var job = new TimedJob(task, shards);
    searcher.search(List.of(job));
    return job.result.join();
  }

  @Override
  public Task task() {
    return task;
  }

  @Override
  public ShardSet shards() {
    return shards;
  }

  /** The search thread asks this before it does anything else. */
  @Override
  public boolean abandoned() {
    startNanos = startNanos == 0 ? CpuClock.threadNanos() : startNanos;
    return false;
  }

  @Override
  public void answer(ShardSet covered, Finding finding) {
    result.complete(new Result(finding, (CpuClock.threadNanos() - startNanos) / 1e3));
  }

  @Override
  public void decline(ShardSet declined) {
    result.completeExceptionally(new IllegalStateException("declined: " + task));
  }
}
