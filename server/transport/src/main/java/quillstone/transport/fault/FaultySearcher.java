package quillstone.transport.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/** Makes slow shards late. They are searched at once, as the contract demands, and answer later. */
public record FaultySearcher(ShardSearcher searcher, Faults faults, ScheduledExecutorService timer)
    implements ShardSearcher {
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
        task -> {
          var _ = timer.schedule(task, slow.delayMillis(), TimeUnit.MILLISECONDS);
        };
    var parts = new ArrayList<Job>();
    for (Job job : jobs) {
      ShardSet late = job.shards().filter(_ -> random.nextDouble() < slow.share());
      parts.add(new Part(job, job.shards().minus(late), Runnable::run));
      parts.add(new Part(job, late, later));
    }
    parts.removeIf(part -> part.shards().isEmpty());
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
