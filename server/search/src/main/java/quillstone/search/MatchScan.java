package quillstone.search;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.search.facet.MatchCounter;
import quillstone.search.match.PassRanker;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;
import quillstone.search.match.WindowFilter;

/**
 * Finds a search's hits, total and facets in one pass over the segments. While anything is to be
 * counted, each window is first cut down to exactly its matches. Otherwise only what may be a hit
 * is looked at.
 */
final class MatchScan implements HitScan {
  /** A search that is split starts again. Past this share of its documents, it goes on instead. */
  private static final double MAX_SHARE_THROWN_AWAY = 0.25;

  private final SearchSetting setting;
  private final Task.Rank task;
  private final HitCollector collector;
  private final @Nullable MatchCounter facets;
  private ShardSet shards;

  /** The views that it is searching without the young table. */
  private List<SegmentView> views;

  /** Null once the table has nothing more to do. */
  private @Nullable TableStage table;

  // A search that the table answers alone needs none.
  private @Nullable WindowSizer windows;

  private int nextView;
  private int doneViews;
  private @Nullable SegmentSearch open;
  private @Nullable PassRanker passes;

  /** Whether the open segment is only to be counted. */
  private boolean hasItsHits;

  private long searchedDocs;
  private long total;
  private boolean countedAll = true;

  /** It counts until it has more matches than this. Negative once it need not count at all. */
  private long countLimit;

  /** A scan of some of the snapshot's views. */
  MatchScan(SearchSetting setting, Task.Rank task, List<SegmentView> wanted, ShardSet shards) {
    this.setting = setting;
    this.task = task;
    this.shards = shards;
    views = wanted;
    Search search = task.search();
    CollectionSpec collection = setting.context.collection();
    countLimit = search.countUpTo() == 0 ? -1 : search.countLimitIn(setting.shareOf(shards));
    setting.account.charge(search.limit() * Finding.ITEM_BYTES);
    var filters =
        new WindowFilter.Factory(
            collection, wanted, setting.snapshot::documents, shards, setting.account);
    HitCollector byScore = ScoreCollector.of(collection.mapping(), search, task.floor());
    collector = byScore == null ? new SortCollector(task, filters) : byScore;
    facets =
        search.facets().isEmpty()
            ? null
            : new MatchCounter(search, filters, setting.context.bucketTables());
    goOnWith(wanted, shards);
  }

  /** Has a scan that only ranks, and is done, add the hits of other documents. */
  void goOnWith(List<SegmentView> wanted, ShardSet theirShards) {
    shards = theirShards;
    views = wanted;
    nextView = 0;
    TableStage stage = TableStage.of(setting, task, wanted, shards);
    if (stage == null) {
      // A query that is too complex is refused, whether or not there is anything to search.
      var _ = setting.plan();
    } else {
      countedAll = false;
      views = stage.start(top());
      table = views.isEmpty() || views.size() == wanted.size() ? null : stage;
    }
  }

  /** The hits of a scan that only ranks. */
  TopScores top() {
    return requireNonNull(collector.topForPasses());
  }

  @Override
  public boolean scanSome() {
    if (open != null) {
      open = searchNextWindow(open) ? open : null;
    } else if (task.search().limit() == 0 && !isCounting()) {
      countedAll &= nextView == views.size();
      return false;
    } else if (passes != null || nextView < views.size()) {
      advance();
    } else if (table != null) {
      views = table.finish(views, top());
      table = null;
      nextView = 0;
      searchedDocs = Integer.MAX_VALUE; // It is too late to split.
    } else {
      return false;
    }
    return true;
  }

  @Override
  public boolean isWorthSplitting() {
    // Passes cover no windows, so the segments that are done count as well.
    double searched =
        Math.max(
            (double) searchedDocs,
            wantedDocs(open == null && passes == null ? nextView : doneViews));
    return searched < MAX_SHARE_THROWN_AWAY * wantedDocs(views.size());
  }

  @Override
  public List<HitCollector.Candidate> hits() {
    return collector.hits();
  }

  @Override
  public Counts counts() {
    return new Counts(total, countedAll, facets == null ? List.of() : facets.finish());
  }

  /** About how many documents of the wanted shards the first so many segments have. */
  private double wantedDocs(int count) {
    long documents = 0;
    for (SegmentView view : views.subList(0, count)) {
      documents += view.segment().size();
    }
    return documents * (shards.size() / (double) setting.snapshot.held().size());
  }

  /** Expanding a pattern cannot pause. If it outlasts the turn, it starts again in a longer one. */
  private void advance() {
    setting.mayInterruptBinding = true;
    try {
      if (passes == null) {
        openNextViews();
      }
      if (passes != null && !passes.rankSome()) {
        open = passes.takeForWindows();
        passes = open == null ? null : passes;
      }
    } catch (CancellationException _) {
      setting.budget.lengthenNextTurn();
    } finally {
      setting.mayInterruptBinding = false;
    }
  }

  private void openNextViews() {
    doneViews = nextView;
    TopScores top = collector.topForPasses();
    if (top != null && !isCounting() && !collector.startsEachSegment()) {
      passes = new PassRanker(setting.plan(), views.subList(nextView, views.size()), shards, top);
      nextView = views.size();
      countedAll = false;
      hasItsHits = false;
    } else {
      if (nextView == 0) {
        setting.plan().prefetch(views, shards);
      }
      SegmentView view = views.get(nextView);
      open =
          new SegmentSearch(setting.plan(), view, shards, isCounting() ? 0 : collector.barScore());
      nextView++;
      hasItsHits = task.search().limit() == 0 || collector.startSegment(view.segment(), open);
    }
  }

  private boolean searchNextWindow(SegmentSearch segment) {
    boolean counting = isCounting();
    countedAll &= counting;
    if (!counting && hasItsHits) {
      return false;
    }
    TopScores top = collector.topForPasses();
    if (!counting && top != null && passes == null) {
      passes = segment.turnToPasses(top);
      return false;
    }
    if (windows == null) {
      boolean startsShort = collector instanceof SortCollector || setting.plan().hasPhrases();
      windows = new WindowSizer(wantedDocs(views.size()), startsShort, setting.plan().readsText());
    }
    if (!segment.nextWindow(windows.start(counting ? docsToCount(segment) : Double.MAX_VALUE))) {
      return false;
    }
    searchedDocs += (long) segment.window().words() * Long.SIZE;
    if (!counting) {
      collector.collectAmong(segment);
    } else {
      countAndCollect(segment);
    }
    windows.end();
    // A total of 0 would read as no count at all.
    if (counting
        && total > 0
        && setting.mayCutCount(task.search())
        && setting.isLateForCounting()) {
      countLimit = -1;
    }
    return true;
  }

  private boolean isCounting() {
    return facets != null || total <= countLimit;
  }

  /** About how many more documents it takes to count enough matches. */
  private double docsToCount(SegmentSearch segment) {
    double density = searchedDocs == 0 ? segment.density() : (total + 1.0) / searchedDocs;
    return facets != null ? Double.MAX_VALUE : ((double) countLimit - total) / density;
  }

  private void countAndCollect(SegmentSearch segment) {
    DocWindow matches = segment.retainMatches();
    if (facets != null) {
      facets.countAndFilter(views.get(nextView - 1).segment(), matches);
    }
    int count = matches.count();
    if (count > 0) {
      total += count;
      if (!hasItsHits) {
        collector.collectMatches(segment);
      }
    }
  }
}
