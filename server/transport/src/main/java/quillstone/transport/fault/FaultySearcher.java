package quillstone.transport.fault;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/** Makes slow shards late. They are searched at once, as the contract demands, and answer later. */
public final class FaultySearcher implements ShardSearcher {
  /** An answer may be this much later still. A wake-up for each would cost more than its search. */
  private static final long TICK_MILLIS = 10;

  private final ShardSearcher searcher;
  private final Faults faults;
  private final Timer timer =
      new HashedWheelTimer(
          Thread.ofPlatform().name("late-shards").daemon().factory(),
          TICK_MILLIS,
          TimeUnit.MILLISECONDS);

  public FaultySearcher(ShardSearcher searcher, Faults faults) {
    this.searcher = searcher;
    this.faults = faults;
  }

  @Override
  public void search(List<? extends Job> jobs) {
    List<? extends Job> slowed = jobs;
    for (Fault fault : faults.active()) {
      if (fault instanceof Fault.SlowShards slow) {
        slowed = split(slowed, slow);
      }
    }
    searcher.search(slowed);
  }

  @Override
  public int parallelism() {
    return searcher.parallelism();
  }

  private List<Job> split(List<? extends Job> jobs, Fault.SlowShards slow) {
    var random = ThreadLocalRandom.current();
    Executor later =
        task -> timer.newTimeout(_ -> task.run(), slow.delayMillis(), TimeUnit.MILLISECONDS);
    var parts = new ArrayList<Job>(2 * jobs.size());
    for (Job job : jobs) {
      ShardSet late = job.shards().filter(_ -> random.nextDouble() < slow.share());
      if (late.isEmpty()) {
        parts.add(job);
      } else {
        if (!late.equals(job.shards())) {
          parts.add(new Part(job, job.shards().minus(late), Runnable::run));
        }
        parts.add(new Part(job, late, later));
      }
    }
    return parts;
  }

  private record Part(Job whole, ShardSet shards, Executor delivery) implements Job {
    @Override
    public Task task() {
      return whole.task();
    }

    @Override
    public boolean abandoned() {
      return whole.abandoned();
    }

    @Override
    public long remainingNanos() {
      return whole.remainingNanos();
    }

    @Override
    public boolean urgent() {
      return whole.urgent();
    }

    @Override
    public void computed(long nanos) {
      whole.computed(nanos);
    }

    @Override
    public void spent(ShardSet searched, long nanos) {
      whole.spent(searched, nanos);
    }

    @Override
    public void answer(ShardSet covered, Finding finding) {
      delivery.execute(() -> whole.answer(covered, finding));
    }

    @Override
    public void decline(ShardSet declined) {
      delivery.execute(() -> whole.decline(declined));
    }
  }
}
