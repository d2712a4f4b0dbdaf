package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.ScoredDoc;
import quillstone.search.match.TopScores;
import quillstone.search.sieve.TableRanker;
import quillstone.search.sieve.TableSearch;
import quillstone.search.table.TableView;
import quillstone.search.table.YoungTier;
import quillstone.store.Snapshot;

/**
 * The part of a ranking that the young table does. It comes after the large segments, whose hits
 * give it a high bar.
 */
record TableStage(
    YoungTier tier, Mapping mapping, Task.Rank task, Snapshot snapshot, ShardSet shards) {
  /** More matches that all tie are sooner read from the segments, in order of id. */
  private static final int MAX_TIES = 1 << 9;

  /** Null unless the search wants just a few of the best hits by score. */
  static @Nullable TableStage of(
      SearchContext context, Task.Rank task, Snapshot snapshot, ShardSet shards) {
    Search search = task.search();
    YoungTier tier = context.youngTier();
    if (tier == null
        || snapshot.views().isEmpty()
        || !search.ranksOnly()
        || search.refinement() != null
        || search.limit() < 1
        || search.limit() > TableRanker.MAX_HITS) {
      return null;
    }
    tier.countSearch(task.statistics());
    return new TableStage(tier, context.collection().mapping(), task, snapshot, shards);
  }

  /**
   * Ranks all views at once if the table covers them. Returns those to search without it, before
   * {@link #finish}.
   */
  List<SegmentView> start(TopScores top, SearchAccount account) {
    try (TableView view = tier.open(snapshot.views())) {
      if (view == null) {
        return snapshot.views();
      }
      List<SegmentView> others = view.uncovered();
      return !others.isEmpty() || rank(view, top, account) ? others : snapshot.views();
    }
  }

  /** Ranks the views that have not been searched. Returns those that it cannot, after all. */
  List<SegmentView> finish(List<SegmentView> searched, TopScores top, SearchAccount account) {
    List<SegmentView> left = snapshot.views();
    try (TableView view = tier.open(left)) {
      if (view != null) {
        view.leaveOut(searched);
        left = rank(view, top, account) ? view.uncovered() : left;
      }
    }
    return left.size() == searched.size()
        ? List.of()
        : left.stream().filter(view -> !TableView.isAmong(view, searched)).toList();
  }

  private boolean rank(TableView view, TopScores top, SearchAccount account) {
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
        new TableSearch(view, shards.containsAll(snapshot.present()) ? null : shards, account);
    List<ScoredDoc> hits = ranker.rank(search, limit, top.barScore(), barId);
    if (hits != null && !hits.isEmpty()) {
      top.settle(hits);
    }
    return hits != null;
  }
}
