package quillstone.index.search;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher.Job;

/**
 * One job on some of its shards, in one snapshot. It answers or declines them all together: the
 * floor that one shard sets hides the hits of the others, so no part of its finding stands alone.
 */
final class Execution implements Work {
  private static final Logger LOG = LoggerFactory.getLogger(Execution.class);

  /** What all executions of a node share. */
  record Context(
      Archive archive, Allowance memory, Consumer<ShardSet> onFailure, Counter slowSearches) {}

  private enum Stage {
    SHORTCUT,
    LEAVES,
    CONCLUDING
  }

  /** The shortcut cannot pause. Cut short, it starts again later with this many times as long. */
  private static final int RETRY_FACTOR = 4;

  private final Context context;
  private final Job job;
  private final Snapshot snapshot;
  private final Leaves leaves;
  private final HeldMemory memory;
  private final Kind kind;
  private ShardSet shards;
  private @Nullable Tally tally;
  private Steps steps = Steps.NONE;
  private Stage stage = Stage.SHORTCUT;
  private long shortcutNanos;
  private long spentNanos;

  /** Closes the snapshot when it is over. */
  Execution(Context context, Job job, ShardSet shards, Snapshot snapshot) {
    this.context = context;
    this.job = job;
    this.shards = shards;
    this.snapshot = snapshot;
    leaves = new Leaves(snapshot);
    memory = new HeldMemory(context.memory());
    kind = Kind.of(job.task(), shards.size(), job.remainingNanos());
  }

  @Override
  public Kind kind() {
    return kind;
  }

  @Override
  public long remainingNanos() {
    return job.remainingNanos();
  }

  @Override
  public Progress runFor(long nanos) {
    Finding finding = null;
    spentNanos -= System.nanoTime();
    try {
      var budget = new Budget(Math.max(nanos, shortcutNanos));
      while (finding == null && !job.abandoned()) {
        finding = step(budget);
        if (finding == null && budget.isSpent()) {
          shortcutNanos =
              stage == Stage.SHORTCUT ? RETRY_FACTOR * Math.max(nanos, shortcutNanos) : 0;
          return Progress.UNFINISHED;
        }
      }
    } catch (TooMuchWorkException e) {
      finding = new Finding.Rejected(String.valueOf(e.getMessage()));
    } catch (IndexSearcher.TooManyClauses e) {
      finding = new Finding.Rejected("a query may have " + e.getMaxClauseCount() + " clauses");
    } catch (TooComplexToDeterminizeException _) {
      finding = new Finding.Rejected("a wildcard pattern is too complex");
    } catch (CancellationException _) {
      // Abandoned in the middle of a step, or left no memory.
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("A search of shards {} failed", shards, e);
      context.onFailure().accept(shards);
    } finally {
      spentNanos += System.nanoTime();
    }
    finish(finding);
    return finding == null ? Progress.DROPPED : Progress.ANSWERED;
  }

  /** Gives away half of the shards not yet begun. */
  @Override
  public @Nullable Execution split() {
    int[] left = shards.stream().filter(shard -> !leaves.hasBegun(shard)).toArray();
    if (stage != Stage.LEAVES || left.length == 0 || shards.size() == 1) {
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

  @Override
  public void refuse() {
    finish(Finding.Rejected.BUSY);
  }

  /** Returns the finding once there is no more to do. */
  private @Nullable Finding step(Budget budget) throws IOException {
    if (tally == null) {
      tally =
          switch (job.task()) {
            case Task.Rank rank ->
                new Ranking(context.archive(), rank, snapshot, memory, job::abandoned);
            case Task.Measure measure ->
                new Measuring(context.archive().mapping(), measure.terms(), snapshot);
          };
    }
    if (steps.next()) {
      return null;
    }
    switch (stage) {
      case SHORTCUT -> {
        if (tally.takeShortcut(shards, () -> budget.isSpent() || job.abandoned())) {
          conclude(tally);
          // Usually one short step is left, which is not worth a wait in the backlog.
          return step(budget);
        } else if (!budget.isSpent()) {
          stage = Stage.LEAVES;
          context.slowSearches().increment();
        }
      }
      case LEAVES -> {
        Leaf leaf = leaves.next(shards);
        if (leaf == null) {
          conclude(tally);
        } else {
          steps = tally.visit(leaf);
        }
      }
      case CONCLUDING -> {
        return tally.finding(shards);
      }
    }
    return null;
  }

  private void conclude(Tally gathered) throws IOException {
    stage = Stage.CONCLUDING;
    steps = gathered.conclude();
  }

  private void finish(@Nullable Finding finding) {
    snapshot.close();
    memory.close();
    try {
      if (finding == null) {
        job.decline(shards);
      } else {
        job.spent(shards, spentNanos);
        job.answer(shards, finding);
      }
    } catch (RuntimeException e) {
      LOG.error("The caller could not take the result of a search", e);
    }
  }
}
