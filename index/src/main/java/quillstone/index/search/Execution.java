package quillstone.index.search;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Recent;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher.Job;

/**
 * One job on some of its shards, in one snapshot. It answers or declines them all together: the
 * floor that one shard sets hides the hits of the others, so no part of its finding stands alone.
 */
final class Execution implements Scheduler.Work {
  private static final Logger LOG = LoggerFactory.getLogger(Execution.class);

  /** What all executions of a node share. */
  record Context(Archive archive, Consumer<ShardSet> onFailure) {}

  private final Context context;
  private final Job job;
  private final Snapshot snapshot;
  private final Queue<Leaf> leaves = new ArrayDeque<>();
  private ShardSet shards;
  private @Nullable Tally tally;
  private Steps steps = Steps.NONE;
  private int nextShard;
  private boolean recentQueued;
  private boolean concluding;

  /** Closes the snapshot when it is over. */
  Execution(Context context, Job job, ShardSet shards, Snapshot snapshot) {
    this.context = context;
    this.job = job;
    this.shards = shards;
    this.snapshot = snapshot;
  }

  @Override
  public boolean runUntil(long deadlineNanos) {
    Finding finding = null;
    try {
      while (finding == null && !job.abandoned()) {
        finding = step();
        if (finding == null && System.nanoTime() - deadlineNanos >= 0) {
          return false;
        }
      }
    } catch (TooMuchWorkException e) {
      finding = new Finding.Rejected(String.valueOf(e.getMessage()));
    } catch (IndexSearcher.TooManyClauses e) {
      finding = new Finding.Rejected("a query may have " + e.getMaxClauseCount() + " clauses");
    } catch (TooComplexToDeterminizeException _) {
      finding = new Finding.Rejected("a wildcard pattern is too complex");
    } catch (CancellationException _) {
      // Abandoned in the middle of a step.
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("A search of shards {} failed", shards, e);
      context.onFailure().accept(shards);
    }
    finish(finding);
    return true;
  }

  /** Gives away half of the shards not yet begun. */
  @Override
  public @Nullable Execution split() {
    int[] left = shards.stream().filter(shard -> shard >= nextShard).toArray();
    if (left.length == 0 || shards.size() == 1) {
      return null;
    }
    ShardSet given = shards.filter(shard -> shard >= left[left.length / 2]);
    shards = shards.minus(given);
    return new Execution(context, job, given, snapshot.pinAgain());
  }

  @Override
  public void giveUp() {
    finish(null);
  }

  /** Returns the finding once there is no more to do. */
  private @Nullable Finding step() throws IOException {
    if (tally == null) {
      tally =
          switch (job.task()) {
            case Task.Rank rank -> new Ranking(context.archive(), rank, job::abandoned);
            case Task.Measure measure ->
                new Measuring(context.archive().mapping(), measure.terms(), snapshot);
          };
    }
    if (steps.next()) {
      return null;
    }
    if (concluding) {
      return tally.finding(shards);
    }
    Leaf leaf = nextLeaf();
    concluding = leaf == null;
    steps = leaf == null ? tally.conclude() : tally.visit(leaf);
    return null;
  }

  /** The recent changes come last, when the set of shards can no longer be split. */
  private @Nullable Leaf nextLeaf() {
    while (leaves.isEmpty() && !recentQueued) {
      int shard = shards.next(nextShard);
      if (shard >= 0) {
        queueSegments(shard);
        nextShard = shard + 1;
      } else {
        queueRecent(snapshot.frozen());
        queueRecent(snapshot.recent());
        recentQueued = true;
      }
    }
    return leaves.poll();
  }

  private void queueSegments(int shard) {
    for (MaskedSegment masked : snapshot.shard(shard).segments()) {
      LeafReader reader = masked.segment().reader();
      if (reader != null) {
        leaves.add(new Leaf.OnDisk(shard, reader, masked.segment().rows(), masked.current()));
      }
    }
  }

  private void queueRecent(Recent.@Nullable View view) {
    if (view != null && view.reader().maxDoc() > 0) {
      leaves.add(new Leaf.InMemory(snapshot, view, shards));
    }
  }

  private void finish(@Nullable Finding finding) {
    snapshot.close();
    try {
      if (finding == null) {
        job.decline(shards);
      } else {
        job.answer(shards, finding);
      }
    } catch (RuntimeException e) {
      LOG.error("The caller could not take the result of a search", e);
    }
  }
}
