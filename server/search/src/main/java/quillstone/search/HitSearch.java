package quillstone.search;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.search.account.SearchAccount;
import quillstone.search.facet.MatchCounter;
import quillstone.search.match.PassRanker;
import quillstone.search.match.QueryPlan;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;
import quillstone.search.match.WindowFilter;
import quillstone.store.Snapshot;

/**
 * Finds a search's hits, total and facets in one pass over the segments, and then fetches the hits'
 * text. While anything is to be counted, each window is first cut down to exactly its matches.
 * Otherwise only what may be a hit is looked at.
 */
final class HitSearch implements SteppedTask {
  /** A search that is split starts again. Past this share of its documents, it goes on instead. */
  private static final double MAX_SHARE_THROWN_AWAY = 0.25;

  /** Counting apart from ranking pays if it will end within this share of the documents. */
  private static final double MAX_SHARE_COUNTED_APART = 0.5;

  private final SearchContext context;
  private final Task.Rank task;
  private final Mapping mapping;
  private final Search search;
  private final Snapshot snapshot;
  private final ShardSet shards;

  /** Of all the collection's shards. */
  private final double share;

  private final SearchAccount account;
  private final CpuBudget budget;
  private final HitCollector collector;
  private final @Nullable MatchCounter facets;
  private final boolean hasFloor;

  /** The views that it is searching without the young table. */
  private List<SegmentView> views;

  /** Null once the table has nothing more to do. */
  private @Nullable TableStage table;

  // A search that the table answers alone needs neither.
  private @Nullable QueryPlan plan;
  private @Nullable WindowSizer windows;

  private int nextView;
  private int doneViews;
  private boolean opening;
  private @Nullable SegmentSearch open;
  private @Nullable PassRanker passes;

  /** Whether the open segment is only to be counted. */
  private boolean hasItsHits;

  private long searchedDocs;
  private long total;
  private boolean countedAll = true;

  /** It counts until it has more matches than this. Negative once it need not count at all. */
  private long countLimit;

  /** Whether it is only counting, and will then start again to rank. */
  private boolean ranksLater;

  private boolean countedAllApart;
  private @Nullable HitFetcher fetcher;

  HitSearch(
      SearchContext context,
      Task.Rank task,
      Snapshot snapshot,
      ShardSet shards,
      SearchAccount account,
      CpuBudget budget) {
    this.context = context;
    this.task = task;
    this.snapshot = snapshot;
    this.shards = shards;
    this.account = account;
    this.budget = budget;
    mapping = context.collection().mapping();
    search = task.search();
    share = (double) shards.size() / context.collection().shardCount();
    countLimit = search.countUpTo() == 0 ? -1 : search.countLimitIn(share);
    hasFloor = task.floor().score() > 0 || task.floor().lastId() != null;
    account.charge(search.limit() * Finding.ITEM_BYTES);
    views = snapshot.views();
    var filters = new WindowFilter.Factory(context.collection(), views, shards, account);
    HitCollector byScore = ScoreCollector.of(mapping, search, task.floor());
    collector = byScore == null ? new SortCollector(task, filters) : byScore;
    facets =
        search.facets().isEmpty()
            ? null
            : new MatchCounter(search, filters, context.bucketTables());
    TableStage stage = TableStage.of(context, task, snapshot, shards);
    if (stage == null) {
      // A query that is too complex is refused, whether or not there is anything to search.
      var _ = plan();
    } else {
      countedAll = false;
      views = stage.start(requireNonNull(collector.topForPasses()), account);
      table = views.isEmpty() || views.size() == snapshot.views().size() ? null : stage;
    }
  }

  @Override
  public @Nullable Finding step() {
    if (ranksLater && (!isCounting() || (open == null && nextView == views.size()))) {
      turnToRanking();
    } else if (open != null) {
      open = searchNextWindow(open) ? open : null;
    } else if (passes != null || nextView < views.size()) {
      advance();
    } else if (table != null) {
      views = table.finish(views, requireNonNull(collector.topForPasses()), account);
      table = null;
      nextView = 0;
      searchedDocs = Integer.MAX_VALUE; // It is too late to split.
    } else {
      return fetchSome();
    }
    return null;
  }

  @Override
  public boolean isWorthSplitting() {
    // Passes cover no windows, so the segments that are done count as well.
    double searched =
        Math.max(
            (double) searchedDocs,
            wantedDocs(open == null && passes == null ? nextView : doneViews));
    return fetcher == null && searched < MAX_SHARE_THROWN_AWAY * wantedDocs(views.size());
  }

  private void turnToRanking() {
    countedAllApart = isCounting();
    countLimit = -1;
    ranksLater = false;
    open = null;
    nextView = 0;
  }

  private QueryPlan plan() {
    if (plan == null) {
      plan =
          new QueryPlan(
              context.collection(),
              ScoreCollector.scoredQuery(mapping, search),
              task.statistics(),
              account,
              () -> opening && budget.isSpent());
    }
    return plan;
  }

  /** About how many documents of the wanted shards the first so many segments have. */
  private double wantedDocs(int count) {
    long documents = 0;
    for (SegmentView view : views.subList(0, count)) {
      documents += view.segment().size();
    }
    return documents * (shards.size() / (double) snapshot.held().size());
  }

  /** Expanding a pattern cannot pause. If it outlasts the turn, it starts again in a longer one. */
  private void advance() {
    opening = true;
    try {
      if (passes == null) {
        openNextViews();
      }
      if (passes != null && !passes.rankSome()) {
        open = passes.takeForWindows();
        passes = open == null ? null : passes;
      }
    } catch (CancellationException _) {
      budget.lengthenNextTurn();
    } finally {
      opening = false;
    }
  }

  private void openNextViews() {
    if (nextView == 0) {
      plan().prefetch(views);
    }
    doneViews = nextView;
    TopScores top = collector.topForPasses();
    if (top != null && !isCounting() && !collector.startsEachSegment()) {
      passes = new PassRanker(plan(), views.subList(nextView, views.size()), shards, top);
      nextView = views.size();
      countedAll = false;
      hasItsHits = false;
    } else {
      SegmentView view = views.get(nextView);
      open = new SegmentSearch(plan(), view, shards, isCounting() ? 0 : collector.barScore());
      nextView++;
      hasItsHits = collector.startSegment(view.segment(), open);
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
      boolean startsShort = collector instanceof SortCollector || plan().hasPhrases();
      windows = new WindowSizer(wantedDocs(views.size()), startsShort);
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
      ranksLater |=
          total == count
              && collector.topForPasses() != null
              && !collector.startsEachSegment()
              && docsToCount(segment) < MAX_SHARE_COUNTED_APART * wantedDocs(views.size());
      if (!hasItsHits && !ranksLater) {
        collector.collectMatches(segment);
      }
    }
  }

  private @Nullable Finding fetchSome() {
    if (fetcher == null) {
      List<HitCollector.Candidate> candidates = collector.hits();
      if (candidates.isEmpty()) {
        return finding(List.of());
      }
      fetcher =
          new HitFetcher(
              mapping,
              search.query(),
              search.fetchFrom(share),
              false,
              candidates,
              snapshot,
              account);
    }
    return fetcher.fetchSome() ? null : finding(fetcher.hits());
  }

  private Finding finding(List<Hit> hits) {
    boolean hitsAreAll =
        hits.size() < search.limit()
            && !hasFloor
            && search.after() == null
            && search.refinement() == null;
    return new Finding.Ranked(
        hits,
        Math.max(total, hits.size()),
        countedAll || countedAllApart || hitsAreAll,
        facets == null ? List.of() : facets.finish());
  }
}
