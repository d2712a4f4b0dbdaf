package quillstone.engine;

import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/** Merges a job's pieces, and fails if a shard is heard of twice. */
class TestJob implements ShardSearcher.Job {
  final CompletableFuture<Finding> finding = new CompletableFuture<>();
  private final Task task;
  private final ShardSet shards;
  private ShardSet waiting;
  private ShardSet declined = ShardSet.EMPTY;
  private Finding merged;

  TestJob(Task task, ShardSet shards) {
    this.task = task;
    this.shards = shards;
    waiting = shards;
    merged = Finding.empty(task);
  }

  @Override
  public Task task() {
    return task;
  }

  @Override
  public ShardSet shards() {
    return shards;
  }

  @Override
  public boolean abandoned() {
    return false;
  }

  @Override
  public synchronized void answer(ShardSet covered, Finding found) {
    merged = Finding.merge(task, merged, found);
    hear(covered);
  }

  @Override
  public synchronized void decline(ShardSet given) {
    declined = declined.union(given);
    hear(given);
  }

  synchronized ShardSet declined() {
    return declined;
  }

  private void hear(ShardSet heard) {
    if (!waiting.containsAll(heard)) {
      finding.obtrudeException(new AssertionError("heard twice of " + heard.minus(waiting)));
    }
    waiting = waiting.minus(heard);
    if (waiting.isEmpty()) {
      finding.complete(merged);
    }
  }
}
