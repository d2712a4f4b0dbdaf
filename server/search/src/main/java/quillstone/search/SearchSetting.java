package quillstone.search;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.QueryPlan;
import quillstone.store.Snapshot;

/** What the parts of one search share. Owned by one thread at a time. */
final class SearchSetting {
  final SearchContext context;
  final Snapshot snapshot;
  final SearchAccount account;
  final CpuBudget budget;

  /** Whether a binding that outlasts the turn is to throw, since its caller will try again. */
  boolean mayInterruptBinding;

  private final Task.Rank task;
  private final long countEndNanos;

  /** A search that the table answers alone needs none. */
  private @Nullable QueryPlan plan;

  SearchSetting(
      SearchContext context,
      Task.Rank task,
      Snapshot snapshot,
      SearchAccount account,
      CpuBudget budget,
      long remainingNanos) {
    this.context = context;
    this.task = task;
    this.snapshot = snapshot;
    this.account = account;
    this.budget = budget;
    countEndNanos = System.nanoTime() + remainingNanos / 3;
  }

  /**
   * Whether the count may stop {@linkplain #isLateForCounting early}, as a lower bound. One that
   * reads text can take far longer than the ranking, and must not cost the answer its hits. But one
   * with no limit never stops, and nor does the one that a coordinator sends to count again.
   */
  boolean mayCutCount(Search search) {
    return search.sharesCount() && search.countUpTo() < Long.MAX_VALUE && plan().readsText();
  }

  /** After a third of its time. The rest is for the hits' text, and for other jobs' turns. */
  boolean isLateForCounting() {
    return System.nanoTime() - countEndNanos >= 0;
  }

  QueryPlan plan() {
    if (plan == null) {
      plan =
          new QueryPlan(
              context.collection(),
              ScoreCollector.scoredQuery(context.collection().mapping(), task.search()),
              task.statistics(),
              snapshot::documents,
              account,
              () -> mayInterruptBinding && budget.isSpent());
    }
    return plan;
  }

  /** Of all the collection's shards. */
  double shareOf(ShardSet shards) {
    return (double) shards.size() / context.collection().shardCount();
  }
}
