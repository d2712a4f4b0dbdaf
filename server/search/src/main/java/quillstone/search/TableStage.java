package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.TopScores;
import quillstone.search.sieve.TableRanker;
import quillstone.search.sieve.TableSearch;
import quillstone.search.table.TableView;
import quillstone.search.table.YoungTier;

/**
 * The part of a ranking that the young table does. It comes after the large segments, whose hits
 * give it a high bar.
 */
record TableStage(
    YoungTier tier,
    SearchSetting setting,
    Task.Rank task,
    List<SegmentView> wanted,
    ShardSet shards) {
  /** More matches that all tie are sooner read from the segments, in order of id. */
  private static final int MAX_TIES = 1 << 7;

  /** Tells the young tier of a search, if a table could serve it. */
  static void count(SearchContext context, Task.Rank task) {
    YoungTier tier = context.youngTier();
    if (tier != null && suits(task.search())) {
      tier.countSearch(task.statistics());
    }
  }

  /** Null unless the search wants just a few of the best hits by score. */
  static @Nullable TableStage of(
      SearchSetting setting, Task.Rank task, List<SegmentView> wanted, ShardSet shards) {
    YoungTier tier = setting.context.youngTier();
    return tier == null || wanted.isEmpty() || !suits(task.search())
        ? null
        : new TableStage(tier, setting, task, wanted, shards);
  }

  /** Whether the table seems to have even the largest segment. */
  static boolean coversAll(SearchSetting setting) {
    YoungTier tier = setting.context.youngTier();
    List<SegmentView> views = setting.snapshot.views();
    return views.isEmpty()
        || (tier != null && tier.coveredDocuments() >= views.getFirst().liveCount());
  }

  private static boolean suits(Search search) {
    return search.ranksOnly() && search.limit() >= 1 && search.limit() <= TableRanker.MAX_HITS;
  }

  /**
   * Ranks all the views at once if the table covers them. Returns those to search without it,
   * before {@link #finish}.
   */
  List<SegmentView> start(TopScores top) {
    try (TableView view = tier.open(setting.snapshot.views())) {
      if (view == null) {
        return wanted;
      }
      List<SegmentView> others = view.narrowTo(wanted);
      return !others.isEmpty() || rank(view, top) ? others : wanted;
    }
  }

  /** Ranks the views that have not been searched. Returns those that it cannot, after all. */
  List<SegmentView> finish(List<SegmentView> searched, TopScores top) {
    var left = new ArrayList<>(wanted);
    left.removeIf(view -> TableView.isAmong(view, searched));
    try (TableView view = tier.open(setting.snapshot.views())) {
      if (view == null) {
        return left;
      }
      List<SegmentView> others = view.narrowTo(left);
      return rank(view, top) ? others : left;
    }
  }

  private boolean rank(TableView view, TopScores top) {
    Mapping mapping = setting.context.collection().mapping();
    TableRanker ranker =
        TableRanker.of(task.search().query(), mapping, task.statistics(), view.table);
    if (ranker == null
        || (ranker.mostMatches() > MAX_TIES
            && !ranker.hasPrefix()
            && ConstantScores.holdFor(task.search().query(), mapping))) {
      return false;
    }
    int limit = task.search().limit();
    List<ScoredDoc> earlier = top.hits();
    String floorId = task.floor().lastId();
    byte[] barId =
        earlier.size() == limit
            ? earlier.getLast().id()
            : floorId == null ? null : floorId.getBytes(UTF_8);
    var search =
        new TableSearch(
            view,
            shards.containsAll(setting.snapshot.present()) ? null : shards,
            2 * shards.size() < setting.snapshot.held().size(),
            setting.account);
    List<ScoredDoc> hits = ranker.rank(search, limit, top.barScore(), barId);
    if (hits == null) {
      return false;
    }
    setting.context.tableRankings().increment();
    if (!hits.isEmpty()) {
      top.settle(hits);
    }
    return true;
  }
}
