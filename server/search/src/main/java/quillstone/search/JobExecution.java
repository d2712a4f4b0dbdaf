package quillstone.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.BlockUnavailableException;
import quillstone.index.io.Lease;
import quillstone.index.io.ReadWatcher;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.QueryText;
import quillstone.model.search.Task;
import quillstone.model.search.TermLists;
import quillstone.model.store.ShardSearcher.Job;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchStoppedException;
import quillstone.search.account.TooMuchWorkException;
import quillstone.store.Snapshot;

/**
 * One job on its held shards, in one snapshot. It answers or declines them all together: the bar
 * that one shard sets hides the hits of the others, so no part of its finding stands alone.
 */
final class JobExecution implements ScheduledWork {
  private static final Logger LOG = LoggerFactory.getLogger(JobExecution.class);

  /** With less time left, a search that overruns its turn soon ends anyway. */
  private static final long WORTH_RESTARTING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One overrun may have been code that was not compiled yet. */
  private static final int OVERRUNS_TO_BE_SURE = 2;

  private final SearchContext context;
  private final Job job;
  private final ShardSet shards;
  private final Snapshot snapshot;
  private final SearchKind kind;
  private final CpuBudget budget = new CpuBudget();

  private final ComputeMeter meter;
  private @Nullable SteppedTask task;
  private SearchAccount account;

  /** Taken with the task, whose postings it keeps in memory. */
  private @Nullable Lease lease;

  private boolean wasRecalled;
  private boolean isPart;
  private int overruns;
  private boolean overran;
  private long spentNanos;

  /**
   * The part of that which is no work to share out. Each piece of a search reads its lists whole,
   * so cutting up one that waits for the disk would only make more reads.
   */
  private long diskNanos;

  /** Closes the snapshot when it is over. */
  JobExecution(SearchContext context, Job job, ShardSet shards, Snapshot snapshot) {
    this.context = context;
    this.job = job;
    this.shards = shards;
    this.snapshot = snapshot;
    meter = new ComputeMeter(job::computed);
    account = new SearchAccount(context.heap(), this::mustStop);
    kind = SearchKind.of(job.task(), shards.size(), job.remainingNanos());
  }

  @SuppressWarnings("ReferenceEquality") // Two clients' equal searches share no floor.
  boolean ranksTheSameAs(JobExecution other) {
    return job.task() instanceof Task.Rank mine
        && other.job.task() instanceof Task.Rank theirs
        && mine.search() == theirs.search();
  }

  @Override
  public SearchKind kind() {
    return kind;
  }

  @Override
  public boolean urgent() {
    return job.urgent();
  }

  @Override
  public long remainingNanos() {
    return job.remainingNanos();
  }

  @Override
  public Progress runFor(long nanos) {
    Finding finding = null;
    ReadWatcher reads = ReadWatcher.current();
    diskNanos -= reads.diskNanos();
    spentNanos -= System.nanoTime();

    meter.startTurn();
    try {

      budget.startTurn(nanos);
      resume();
      boolean wanted = !isUnwanted();
      while (wanted && finding == null) {
        finding = task().step();
        if (finding == null && budget.hasRunLong()) {
          meter.poll();
          if (budget.isSpent()) {
            requireNonNull(lease).pause();
            return Progress.UNFINISHED;
          }
          wanted = !isUnwanted();
        }
      }

    } catch (TooMuchWorkException | QueryText.UnfitException e) {
      finding = new Finding.Rejected(String.valueOf(e.getMessage()));
    } catch (TooComplexToDeterminizeException _) {
      finding = new Finding.Rejected("a wildcard pattern is too complex");
    } catch (SearchStoppedException _) {
      if (overran) {
        overran = false;
        overruns++;
        startAfresh();
        return Progress.UNFINISHED;
      }
      // Abandoned in the middle of a step, or left no memory.
    } catch (BlockUnavailableException _) {
      // Another replica may have it.
    } catch (RuntimeException | Error e) {
      finding = null;
      LOG.warn("A search of shards {} failed", shards, e);
      context.source().suspect(shards);
    } finally {

      spentNanos += System.nanoTime();
      diskNanos += reads.diskNanos();
      meter.endTurn();
    }
    finish(finding);
    return finding == null ? Progress.DROPPED : Progress.ANSWERED;
  }

  @Override
  public boolean hasLongSteps() {
    return overruns >= OVERRUNS_TO_BE_SURE;
  }

  @Override
  public boolean isDivisible() {
    return !isPart && shards.size() > 1;
  }

  @Override
  public List<ScheduledWork> split(int most) {
    if (Math.min(most, shards.size()) < 2
        || task == null
        || !task.isWorthSplitting()
        || 2 * diskNanos > spentNanos) {
      return List.of();
    }
    var parts = new ArrayList<ScheduledWork>(most);
    for (ShardSet some : shards.cut(most)) {
      var part = new JobExecution(context.forgetful(), job, some, snapshot.pinAgain());
      part.isPart = true;
      parts.add(part);
    }
    release();
    return parts;
  }

  @Override
  public boolean isPart() {
    return isPart;
  }

  @Override
  public void giveUp() {
    finish(null);
  }

  @Override
  public void refuse() {
    finish(Finding.Rejected.BUSY);
  }

  private boolean isUnwanted() {
    return job.abandoned() || snapshot.isRecalled() || (lease != null && lease.isRecalled());
  }

  /** One that was recalled while it waited for its turn starts again, once. */
  private void resume() {
    if (lease != null && !lease.resume() && !wasRecalled) {
      wasRecalled = true;
      startAfresh();
    }
  }

  /**
   * A step cannot pause, and a few long ones would take every thread. So a search that overruns a
   * turn is thrown away and starts again, at last among the {@link LongSteps}.
   */
  private boolean mustStop() {
    meter.poll();
    if (isUnwanted()) {
      return true;
    }
    overran = !hasLongSteps() && budget.isOverrun() && hasTimeToRestart();
    return overran;
  }

  private boolean hasTimeToRestart() {
    long withThisTurnNanos = spentNanos + System.nanoTime();
    return job.remainingNanos() > Math.max(WORTH_RESTARTING_NANOS, 2 * withThisTurnNanos);
  }

  private void startAfresh() {
    task = null;
    endLease();
    account.close();
    account = new SearchAccount(context.heap(), this::mustStop);
  }

  private SteppedTask task() {
    if (task == null) {
      lease = context.source().lease();
      Task asked = job.task();
      TermLists lists = TermLists.of(asked);
      task =
          lists == null
              ? stepsOf(asked)
              : new CompletedTask(
                  new TermExpander(
                      context.collection(), lists.expansion(), lists, snapshot, shards, account),
                  found -> stepsOf(lists.completedWith(found)));
    }
    return task;
  }

  private SteppedTask stepsOf(Task plain) {
    Mapping mapping = context.collection().mapping();
    return switch (plain) {
      case Task.Rank rank when rank.search().isOutdatedIn(mapping) ->
          () -> Finding.Rejected.OUTDATED;
      case Task.Rank rank -> {
        context.source().countSearches(1, 0);
        yield new HitSearch(context, rank, snapshot, shards, account, budget, job.remainingNanos());
      }
      case Task.Read read -> new TextReader(mapping, read, snapshot, shards, account);
      case Task.Measure measure -> new TermSurvey(mapping, measure.terms(), snapshot, shards);
      case Task.Expand expand ->
          new TermExpander(context.collection(), expand, null, snapshot, shards, account);
      case Task.Tally tally -> new WordTally(mapping, tally, snapshot, shards);
    };
  }

  private void endLease() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  private void release() {
    endLease();
    snapshot.close();
    account.close();
  }

  private void finish(@Nullable Finding finding) {
    release();
    try {
      if (finding == null) {
        job.decline(shards);
      } else {
        job.spent(shards, spentNanos - diskNanos);
        job.answer(shards, finding);
      }
    } catch (RuntimeException e) {
      LOG.error("The caller could not take the result of a search", e);
    }
  }
}
