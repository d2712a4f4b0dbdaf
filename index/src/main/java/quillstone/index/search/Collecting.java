package quillstone.index.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;
import quillstone.index.search.BestHits.Candidate;
import quillstone.index.search.Fetcher.Winner;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/** Runs any search with Lucene's own queries. The best hits so far set one floor for all leaves. */
final class Collecting {
  /**
   * The documents of a leaf's first step. Steps then grow or shrink to take about a millisecond.
   */
  private static final int FIRST_WINDOW = 4096;

  private static final int MIN_WINDOW = 256;
  private static final long STEP_NANOS = 1_000_000;

  private final Search search;
  private final LuceneQuery query;
  private final BestHits best;
  private final List<FacetCounts> facets;
  private final ScoreMode mode;
  private long total;
  private boolean totalExact = true;
  private int window = FIRST_WINDOW;

  Collecting(Archive archive, Task.Rank task, HeldMemory memory, BooleanSupplier abandoned) {
    search = task.search();
    query = new LuceneQuery(archive, search.query(), task.statistics(), abandoned);
    best = new BestHits(archive.mapping(), search, task.floor().score());
    facets =
        search.facets().stream()
            .map(facet -> new FacetCounts(archive.mapping(), facet, memory))
            .toList();
    if (!best.needsScores()) {
      mode = ScoreMode.COMPLETE_NO_SCORES;
    } else if (best.byScore() && facets.isEmpty() && search.countUpTo() < Integer.MAX_VALUE) {
      mode = ScoreMode.TOP_SCORES;
    } else {
      mode = ScoreMode.COMPLETE;
    }
  }

  Steps visit(Leaf leaf) throws IOException {
    if (search.limit() == 0 && facets.isEmpty() && countedEnough()) {
      totalExact = false;
      return Steps.NONE;
    }
    BulkScorer scorer = query.scorer(leaf, mode);
    return scorer == null ? Steps.NONE : new Pass(leaf, scorer);
  }

  List<Winner> winners() throws IOException {
    var winners = new ArrayList<Winner>();
    for (Candidate each : best.inOrder()) {
      winners.add(
          new Winner(
              each.shard(),
              each.id().utf8ToString(),
              each.score(),
              each.sortValues(),
              each.held().row().caption(),
              each::held));
    }
    return winners;
  }

  Finding finding(List<Hit> hits) {
    return new Finding.Ranked(
        hits, total, totalExact, facets.stream().map(FacetCounts::counts).toList());
  }

  private boolean countedEnough() {
    return search.countUpTo() == 0 || total > search.countUpTo();
  }

  /** One leaf's matches, a window of documents at a time. */
  private final class Pass implements Steps, LeafCollector {
    private final Leaf leaf;
    private final BulkScorer bulkScorer;
    private final BestHits.InLeaf contest;
    private final FacetCounts.InLeaf[] counters = new FacetCounts.InLeaf[facets.size()];
    private @Nullable Scorable scorer;
    private float floorTold;
    private int next;

    Pass(Leaf leaf, BulkScorer bulkScorer) throws IOException {
      this.leaf = leaf;
      this.bulkScorer = bulkScorer;
      contest = best.in(leaf);
      for (int i = 0; i < counters.length; i++) {
        counters[i] = facets.get(i).in(leaf.reader());
      }
    }

    @Override
    public boolean next() throws IOException {
      int end = leaf.reader().maxDoc();
      long start = System.nanoTime();
      // Superseded versions are masked here, while collecting. Filtered afterwards, they would
      // have pushed live documents out of the best hits.
      next = bulkScorer.score(this, leaf.accepted(), next, next + Math.min(window, end - next));
      long took = System.nanoTime() - start;
      if (took > 2 * STEP_NANOS) {
        window = Math.max(MIN_WINDOW, window / 2);
      } else if (took < STEP_NANOS / 2 && next < end) {
        window *= 2;
      }
      if (next < end) {
        return true;
      }
      for (FacetCounts.InLeaf counter : counters) {
        counter.finish();
      }
      return false;
    }

    @Override
    public void setScorer(Scorable scorable) throws IOException {
      scorer = scorable;
      floorTold = 0;
      tellFloor(scorable);
    }

    @Override
    public void collect(int document) throws IOException {
      total++;
      for (FacetCounts.InLeaf counter : counters) {
        counter.count(document);
      }
      if (search.limit() > 0 && scorer != null) {
        contest.offer(document, mode.needsScores() ? scorer.score() : Float.NaN);
        tellFloor(scorer);
      }
    }

    /** Lucene skips only what is below the floor. A document that ties may still win by its id. */
    private void tellFloor(Scorable scorable) throws IOException {
      if (mode == ScoreMode.TOP_SCORES && best.floor() > floorTold && countedEnough()) {
        floorTold = best.floor();
        totalExact = false;
        scorable.setMinCompetitiveScore(floorTold);
      }
    }
  }
}
