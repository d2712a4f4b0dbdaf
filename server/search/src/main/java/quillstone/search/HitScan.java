package quillstone.search;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/** The part of a search that finds its hits, before their text is fetched. */
interface HitScan {
  /** What has been counted of the matches. */
  record Counts(long total, boolean isExact, List<FacetCounts> facets) {
    static final Counts NONE = new Counts(0, false, List.of());
  }

  static HitScan of(SearchSetting setting, Task.Rank task, ShardSet shards) {
    if (TotalScan.suits(setting, task.search())) {
      return new TotalScan(setting, task, shards);
    }
    TableStage.count(setting.context, task);
    HitScan remembering = RememberingScan.of(setting, task, shards);
    return remembering == null
        ? new MatchScan(setting, task, setting.snapshot.views(), shards)
        : remembering;
  }

  /** Whether a search that has found so many hits can have no other match. */
  static boolean areAllMatches(int hits, Task.Rank task) {
    Search search = task.search();
    boolean hasFloor = task.floor().score() > 0 || task.floor().lastId() != null;
    return hits < search.limit()
        && !hasFloor
        && search.after() == null
        && search.refinement() == null;
  }

  /** Does a little. False once there was nothing left. */
  boolean scanSome();

  boolean isWorthSplitting();

  /** The best first. */
  List<HitCollector.Candidate> hits();

  Counts counts();
}
