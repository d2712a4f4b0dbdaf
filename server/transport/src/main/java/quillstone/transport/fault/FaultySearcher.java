package quillstone.transport.fault;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

/**
 * Makes slow shards late. They are searched at once, as the contract demands, and answer later.
 *
 * <p>It can also <i>drill</i> a node that has just started: a few of its first jobs get one shard
 * that is a little late. Compiled code that has never met a straggler is thrown away at the first,
 * here and at the askers, and that would be at peak load. See journal/warming-up.md.
 */
public final class FaultySearcher implements ShardSearcher, AutoCloseable {
  /** An answer may be this much later still. A wake-up for each would cost more than its search. */
  private static final long TICK_MILLIS = 10;

  /** The compiler has seen all that it will of the path by then, if it is not far behind. */
  public static final int DRILLED_JOBS = 30_000;

  private static final int JOBS_PER_DRILL = 100;

  /** The wheel, once started, would tick for the rest of the node's life. */
  private static final Executor AFTER_DRILL =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

  /** A job with so much time left is in time even if no other replica can take its hedge. */
  private static final long DRILL_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(180);

  private final AtomicInteger drillJobsLeft;
  private final ShardSearcher searcher;
  private final Faults faults;
  private final Timer timer =
      new HashedWheelTimer(
          Thread.ofPlatform().name("late-shards").daemon().factory(),
          TICK_MILLIS,
          TimeUnit.MILLISECONDS);

  public FaultySearcher(ShardSearcher searcher, Faults faults, int drilledJobs) {
    this.drillJobsLeft = new AtomicInteger(drilledJobs);
    this.searcher = searcher;
    this.faults = faults;
  }

  @Override
  public void search(List<? extends Job> jobs) {
    List<? extends Job> slowed = jobs;
    for (Fault fault : faults.active()) {
      if (fault instanceof Fault.SlowShards slow) {
        Executor later =
            task -> timer.newTimeout(_ -> task.run(), slow.delayMillis(), TimeUnit.MILLISECONDS);
        slowed = split(slowed, later, job -> drawSlow(job, slow.share()));
      }
    }
    if (drillJobsLeft.get() > 0) {
      slowed = split(slowed, AFTER_DRILL, this::drawDrilled);
    }
    searcher.search(slowed);
  }

  @Override
  public int parallelism() {
    return searcher.parallelism();
  }

  /** Drops the answers that are being held back. */
  @Override
  public void close() {
    var _ = timer.stop();
  }

  private static ShardSet drawSlow(Job job, double share) {
    var random = ThreadLocalRandom.current();
    return job.shards().filter(_ -> random.nextDouble() < share);
  }

  private ShardSet drawDrilled(Job job) {
    boolean due = drillJobsLeft.decrementAndGet() % JOBS_PER_DRILL == 0;
    return due && job.shards().size() > 1 && job.remainingNanos() > DRILL_SLACK_NANOS
        ? ShardSet.of(job.shards().next(0))
        : ShardSet.EMPTY;
  }

  private static List<Job> split(
      List<? extends Job> jobs, Executor later, Function<Job, ShardSet> draw) {
    var parts = new ArrayList<Job>(2 * jobs.size());
    for (Job job : jobs) {
      ShardSet late = draw.apply(job);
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
