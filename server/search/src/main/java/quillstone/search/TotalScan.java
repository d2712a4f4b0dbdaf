package quillstone.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/**
 * Ranks as if no total were wanted, and then counts. Counting needs windows, in which ranking costs
 * more than it does by passes, from the young table or from memory. And a ranking that finds fewer
 * hits than it wants has counted them all.
 */
final class TotalScan implements HitScan {
  private final SearchSetting setting;
  private final Task.Rank task;
  private final ShardSet shards;
  private final HitScan ranking;

  private List<HitCollector.Candidate> hits = List.of();
  private @Nullable HitScan counting;

  TotalScan(SearchSetting setting, Task.Rank task, ShardSet shards) {
    this.setting = setting;
    this.task = task;
    this.shards = shards;
    Search uncounted = task.search().trial(task.search().limit());
    ranking =
        HitScan.of(setting, new Task.Rank(uncounted, task.statistics(), task.floor()), shards);
  }

  /**
   * Whether it wants the best hits by score, and of the other matches only their number. Where
   * finding the matches is most of the work, one scan does both sooner, unless the count may have
   * to stop for the sake of the hits.
   */
  static boolean suits(SearchSetting setting, Search search) {
    return search.countUpTo() > 0
        && search.limit() > 0
        && search.facets().isEmpty()
        && search.trial(search.limit()).ranksOnly()
        && !ConstantScores.holdFor(search.query(), setting.context.collection().mapping())
        && (!setting.plan().isDearToMatch() || setting.mayCutCount(search));
  }

  @Override
  public boolean scanSome() {
    if (counting != null) {
      return counting.scanSome();
    }
    if (ranking.scanSome()) {
      return true;
    }
    hits = ranking.hits();
    if (HitScan.areAllMatches(hits.size(), task)) {
      return false;
    }
    Search search = task.search();
    var count =
        new Search(search.query(), 0, List.of(), null, search.countUpTo(), List.of(), Fetch.NOTHING)
            .sharingCount(search.sharesCount());
    counting =
        new MatchScan(
            setting,
            new Task.Rank(count, task.statistics(), ScoreFloor.NONE),
            setting.snapshot.views(),
            shards);
    return true;
  }

  /** If the ranking takes long, the count mostly takes longer. */
  @Override
  public boolean isWorthSplitting() {
    return counting == null || counting.isWorthSplitting();
  }

  @Override
  public List<HitCollector.Candidate> hits() {
    return hits;
  }

  @Override
  public Counts counts() {
    return counting == null ? Counts.NONE : counting.counts();
  }
}
