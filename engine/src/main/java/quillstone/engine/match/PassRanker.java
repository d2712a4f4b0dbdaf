package quillstone.engine.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.engine.io.Prefetcher;
import quillstone.engine.segment.Deletions;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.Segment;
import quillstone.engine.segment.SegmentView;
import quillstone.model.cluster.ShardSet;

/**
 * Ranks a segment by MaxScore, in passes. A pass reads the postings of one term or phrase, its
 * <em>driver</em>, and looks those candidates up in the other clauses. That lowers the driver's
 * {@link Matcher#bound}, and the segment is done once the query's is below the bar. So the cost
 * follows the shortest lists, and not the size of the segment.
 */
final class PassRanker {
  /** Looking up one candidate costs about as much as taking so many documents through windows. */
  private static final int DOCS_PER_LOOKUP = 32;

  /** The same for starting on windows at all. */
  private static final int WINDOWS_COST = 1000;

  /** Scoring a document that ties costs so many lookups. Windows drop a term's ties unscored. */
  private static final int TIE_COST = 12;

  private final Matcher root;
  private final Segment segment;
  private final Deletions deletions;
  private final ShardSet shards;
  private final int[] ranges;
  private final CandidateScorer scorer;
  private final PassChooser chooser;
  private final CandidateChecks checks = new CandidateChecks();

  /** The work that passes may still take before windows would have been cheaper. */
  private double budget;

  // The pass at hand, if any, and where it goes on.
  private @Nullable PostingsMatcher driver;
  private int range;
  private int nextDoc;

  PassRanker(
      Matcher root, SegmentView view, ShardSet shards, int[] ranges, CandidateScorer scorer) {
    this.root = root;
    this.shards = shards;
    this.ranges = ranges;
    this.scorer = scorer;
    segment = view.segment();
    deletions = view.deletions();
    int docs = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      docs += ranges[i + 1] - ranges[i];
    }
    chooser = new PassChooser(docs / (double) segment.size(), ranges.length / 2);
    budget = WINDOWS_COST + docs / DOCS_PER_LOOKUP;
    var prefetcher = new Prefetcher();
    root.prefetch(prefetcher);
    prefetcher.load();
  }

  /** Whether no document that is still to be found can be a hit. */
  boolean isDone(TopScores top) {
    return driver == null && root.refreshBound() < root.needOf(top.barScore());
  }

  /** Ranks a batch of candidates. False, with nothing done, if the rest is left to windows. */
  boolean rankBatch(TopScores top) {
    double need = root.needOf(top.barScore());
    if (driver == null && !startPass(need)) {
      return false;
    }
    PostingsMatcher clause = requireNonNull(driver);
    Postings source = requireNonNull(chooser.source);
    double own = need - checks.sumOfBounds();
    DocBatch batch = DocBatch.ofThread();
    read(source, clause.minImpact(own), batch);
    clause.nominate(batch);
    if (!clause.narrowsExactly) {
      batch.retainFrom(own);
    }
    checks.apply(batch, need);
    if (batch.size > 0) {
      batch.removeIf(deletions::contains);
      budget -=
          top.hasTied() && root.equals(clause) && root.narrowsExactly ? TIE_COST * batch.size : 0;
      scorer.offerBestFirst(batch, top);
    }
    if (range == ranges.length || clause.bound < own) {
      clause.finishPass(source, root.needOf(top.barScore()) - checks.sumOfBounds());
      driver = null;
    } else if (budget < 0) {
      driver = null;
    }
    return true;
  }

  private boolean startPass(double need) {
    chooser.reset();
    root.propose(chooser, need, 1);
    if (chooser.driver == null || chooser.work > budget) {
      budget = 0;
      return false;
    }
    budget -= chooser.work / 2;
    driver = chooser.driver;
    checks.prepare(driver, need);
    range = 0;
    nextDoc = ranges[0];
    return true;
  }

  private void read(Postings source, int minImpact, DocBatch batch) {
    batch.size = 0;
    if (ranges.length > 2 && chooser.readsAcrossGaps(source)) {
      int end = ranges[ranges.length - 1];
      nextDoc = source.read(nextDoc, end, minImpact, batch);
      range = nextDoc < end ? 0 : ranges.length;
      batch.retainRanges(ranges);
    } else {
      while (range < ranges.length && batch.hasRoom()) {
        nextDoc =
            source.read(Math.max(nextDoc, ranges[range]), ranges[range + 1], minImpact, batch);
        range += nextDoc < ranges[range + 1] ? 0 : 2;
      }
    }
    if (!segment.hasExactRanges()) {
      batch.removeIf(doc -> !shards.contains(segment.shard(doc)));
    }
  }
}
