package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/**
 * A search for nothing, which shows whether a leaf would get a hedge done. Its finding goes
 * nowhere, so it needs no proof of freshness.
 */
public final class TrialJob implements ShardSearcher.Job {
  private static final Task NOTHING = new Task.Measure(List.of());

  /** A leaf that needs longer for nothing is of no use to a hedge. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1_000);

  private final Loop loop;
  private final ShardSet shards;
  private final Runnable onAnswer;
  private final long cutoffNanos;
  private final AtomicBoolean answered = new AtomicBoolean();

  /** Runs the action at most once, when the first shards answer. */
  public TrialJob(Loop loop, ShardSet shards, Runnable onAnswer) {
    this.loop = loop;
    this.shards = shards;
    this.onAnswer = onAnswer;
    cutoffNanos = loop.nanos() + PATIENCE_NANOS;
  }

  @Override
  public Task task() {
    return NOTHING;
  }

  @Override
  public ShardSet shards() {
    return shards;
  }

  @Override
  public boolean abandoned() {
    return remainingNanos() < 0;
  }

  @Override
  public long remainingNanos() {
    return cutoffNanos - loop.nanos();
  }

  @Override
  public boolean urgent() {
    return true;
  }

  @Override
  public void answer(ShardSet covered, Finding finding) {
    if (!abandoned() && !answered.getAndSet(true)) {
      onAnswer.run();
    }
  }

  @Override
  public void decline(ShardSet declined) {}
}
