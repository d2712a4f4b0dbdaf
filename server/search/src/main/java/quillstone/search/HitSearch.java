package quillstone.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.store.Snapshot;

/** Finds a search's hits, total and facets, and then fetches the hits' text. */
final class HitSearch implements SteppedTask {
  private final SearchSetting setting;
  private final Task.Rank task;
  private final ShardSet shards;
  private final HitScan scan;
  private @Nullable HitFetcher fetcher;

  HitSearch(
      SearchContext context,
      Task.Rank task,
      Snapshot snapshot,
      ShardSet shards,
      SearchAccount account,
      CpuBudget budget,
      long remainingNanos) {
    this.task = task;
    this.shards = shards;
    setting = new SearchSetting(context, task, snapshot, account, budget, remainingNanos);
    scan = HitScan.of(setting, task, shards);
  }

  @Override
  public @Nullable Finding step() {
    if (fetcher == null) {
      if (scan.scanSome()) {
        return null;
      }
      List<HitCollector.Candidate> candidates = scan.hits();
      if (candidates.isEmpty()) {
        return finding(List.of());
      }
      fetcher =
          new HitFetcher(
              setting.context.collection().mapping(),
              task.search().query(),
              task.search().fetchFrom(setting.shareOf(shards)),
              false,
              candidates,
              setting.snapshot,
              setting.account);
    }
    return fetcher.fetchSome() ? null : finding(fetcher.hits());
  }

  @Override
  public boolean isWorthSplitting() {
    return fetcher == null && scan.isWorthSplitting();
  }

  private Finding finding(List<Hit> hits) {

    HitScan.Counts counts = scan.counts();
    return new Finding.Ranked(
        hits,
        Math.max(counts.total(), hits.size()),
        counts.isExact() || HitScan.areAllMatches(hits.size(), task),
        counts.facets());
  }
}
