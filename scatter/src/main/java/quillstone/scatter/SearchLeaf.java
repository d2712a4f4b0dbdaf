package quillstone.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.serve.Order;
import quillstone.scatter.serve.Responder;
import quillstone.scatter.serve.SearchCost;

/**
 * The bottom of the query path: it searches the replicas that prove themselves fresh, and declines
 * the others. Owned by the replica's loop.
 */
public final class SearchLeaf implements Responder.Worker {
  /**
   * Enough to ask a busy peer and take a few changes from it. When proofs are slow because all
   * nodes are busy, a decline would only start the same wait again elsewhere.
   */
  private static final long PROOF_PATIENCE_NANOS = MILLISECONDS.toNanos(45);

  private final Loop loop;
  private final Prover prover;
  private final ShardSearcher searcher;
  private final SearchCost cost = new SearchCost();
  private final Counter ranked;
  private final Counter measured;
  private final Counter unproven;

  private SearchLeaf(Loop loop, Prover prover, ShardSearcher searcher, MeterRegistry meters) {
    this.loop = loop;
    this.prover = prover;
    this.searcher = searcher;
    ranked = meters.counter("quillstone.search.shard.searches", "task", "rank");
    measured = meters.counter("quillstone.search.shard.searches", "task", "measure");
    unproven = meters.counter("quillstone.search.shard.unproven");
  }

  /** Any thread may call it. */
  public static void start(
      Loop replicaLoop,
      Network network,
      Prover prover,
      ShardSearcher searcher,
      MeterRegistry meters) {
    var leaf = new SearchLeaf(replicaLoop, prover, searcher, meters);
    Responder.start(Level.LEAF, replicaLoop, network, leaf);
  }

  @Override
  public long shardNanos() {
    return cost.shardNanos();
  }

  @Override
  public void work(Evidence evidence, List<Order> orders) {
    prover.prove(
        ShardSet.unionOf(orders, Order::shards),
        evidence,
        PROOF_PATIENCE_NANOS,
        new Prover.Verdict() {
          @Override
          public void fresh(ShardSet shards) {
            // Invariant: the search starts inside the verdict. A moment later the replica may have
            // been dropped and created anew, and the proof would be about other data.
            searcher.search(jobs(orders, shards));
          }

          @Override
          public void unproven(ShardSet shards) {
            for (Order order : orders) {
              ShardSet declined = order.shards().intersect(shards);
              unproven.increment(declined.size());
              order.postDecline(declined);
            }
          }
        });
  }

  private List<Job> jobs(List<Order> orders, ShardSet fresh) {
    var jobs = new ArrayList<Job>(orders.size());
    for (Order order : orders) {
      ShardSet shards = order.shards().intersect(fresh);
      if (!shards.isEmpty()) {
        (order.task() instanceof Task.Rank ? ranked : measured).increment(shards.size());
        jobs.add(new Job(order, shards));
      }
    }
    return jobs;
  }

  /**
   * An order's proven shards, as the searcher's threads see them. If the searcher takes them in
   * pieces, the hits of the first set a floor for the rest, which then mostly find nothing.
   */
  private final class Job implements ShardSearcher.Job {
    private final Order order;
    private final ShardSet shards;
    private volatile float floor;

    Job(Order order, ShardSet shards) {
      this.order = order;
      this.shards = shards;
    }

    @Override
    public Task task() {
      Task task = order.task();
      return floor > 0 && task instanceof Task.Rank rank
          ? rank.narrowedTo(rank.search().limit(), floor)
          : task;
    }

    @Override
    public ShardSet shards() {
      return shards;
    }

    @Override
    public boolean abandoned() {
      return order.isCancelled() || remainingNanos() < 0;
    }

    @Override
    public long remainingNanos() {
      return order.cutoffNanos() - loop.nanos();
    }

    @Override
    public void spent(ShardSet searched, long nanos) {
      if (order.task() instanceof Task.Rank) {
        cost.add(searched.size(), nanos);
      }
    }

    @Override
    public void answer(ShardSet covered, Finding finding) {
      // Invariant: the floor only rises, so the part names at least the one it was searched with.
      var part = new Part(covered, finding, false, floor);
      if (!covered.equals(shards)) {
        raiseFloor(part.bar(order.task()));
      }
      order.postAnswer(part.shortenedTo(order.shortList()));
    }

    private synchronized void raiseFloor(float score) {
      floor = Math.max(floor, score);
    }

    @Override
    public void decline(ShardSet declined) {
      order.postDecline(declined);
    }
  }
}
