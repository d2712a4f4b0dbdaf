package quillstone.testkit.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.MemoryStore;

/**
 * Searches a simulated node's store by brute force. It answers from what the shards held at the
 * call, which is the oldest state that the contract allows.
 */
public final class MemorySearcher implements ShardSearcher {
  private final BruteForce bruteForce;
  private final MemoryStore store;
  private final Loop worker;
  private Delay latency = Delay.fixed(200 * Delay.MICROS);

  private long rankingNanos;
  private double computingShare;
  private int allShards;
  private Predicate<Task> refuses = _ -> false;

  /** The shards of a job that finish at the same moment. */
  private record Piece(BitSet shards, List<Change> documents) {}

  public MemorySearcher(Boot boot, BruteForce bruteForce) {
    this.bruteForce = bruteForce;
    this.store = boot.store();
    this.worker = boot.newLoop();
  }

  /** Drawn for each shard of each job, and 0.2 ms at first. Equal draws are answered together. */
  public void setLatency(Delay latency) {
    this.latency = latency;
  }

  /** Makes only rankings longer. They spend the share computing, and the rest as if on a disk. */
  public void setRanking(long nanos, double computingShare) {
    this.rankingNanos = nanos;
    this.computingShare = computingShare;
  }

  /** Makes it count no further than it must, as a part of a collection of so many shards. */
  public void countLeast(int shardCount) {
    allShards = shardCount;
  }

  /** Makes it too busy for these tasks. */
  public void refuse(Predicate<Task> tasks) {
    refuses = tasks;
  }

  @Override
  public void search(List<? extends Job> jobs) {
    jobs.forEach(this::start);
  }

  private void start(Job job) {
    ShardSet held = job.shards().filter(store::holds);
    ShardSet absent = job.shards().minus(held);
    if (!absent.isEmpty()) {
      worker.execute(() -> job.decline(absent));
    }
    var piecesByDelay = new TreeMap<Long, Piece>();
    for (int shard : held) {
      Piece piece =
          piecesByDelay.computeIfAbsent(
              latency.nanos(worker.random()), _ -> new Piece(new BitSet(), new ArrayList<>()));
      piece.shards().set(shard);
      piece.documents().addAll(store.contents(shard));
    }
    long workNanos = job.task() instanceof Task.Rank ? rankingNanos : 0;
    for (long done = Delay.MILLIS; done <= workNanos; done += Delay.MILLIS) {
      worker.schedule(done, () -> job.computed((long) (computingShare * Delay.MILLIS)));
    }
    piecesByDelay.forEach(
        (delay, piece) -> worker.schedule(workNanos + delay, () -> finish(job, piece)));
  }

  private void finish(Job job, Piece piece) {
    ShardSet shards = ShardSet.copyOf(piece.shards());
    if (job.abandoned()) {
      job.decline(shards);
    } else if (refuses.test(job.task())) {
      job.answer(shards, Finding.Rejected.BUSY);
    } else {
      job.answer(
          shards, cutCount(job.task(), shards, bruteForce.run(job.task(), piece.documents())));
    }
  }

  private Finding cutCount(Task task, ShardSet shards, Finding finding) {
    if (allShards == 0
        || !(task instanceof Task.Rank rank)
        || !(finding instanceof Finding.Ranked ranked)) {
      return finding;
    }
    long limit = rank.search().countLimitIn(shards.size() / (double) allShards);
    return ranked.total() <= limit
        ? ranked
        : new Finding.Ranked(
            ranked.hits(), Math.max(limit + 1, ranked.hits().size()), false, ranked.facets());
  }
}
