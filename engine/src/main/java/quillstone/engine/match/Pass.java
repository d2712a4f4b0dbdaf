package quillstone.engine.match;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.Segment;
import quillstone.model.cluster.ShardSet;

/**
 * Reads the postings of one term or phrase, its <em>driver</em>, in each segment of a group, and
 * looks those candidates up in the other clauses. That lowers the driver's {@link Matcher#bound}.
 */
final class Pass {
  private final Matcher root;
  private final SegmentGroup group;
  private final ShardSet shards;
  private final GroupMatcher driver;
  private final CandidateChecks checks = new CandidateChecks();

  /** The driver's bound afterwards. It reads only the postings that may score more. */
  private final float below;

  // The segment at hand, if the driver is not null there, and where its reading goes on.
  private int scope = -1;
  private @Nullable PostingsMatcher here;
  private double othersHere;
  private int lowestImpact;
  private int range;
  private int nextDoc;

  /** With a tier of the driver's lead it reads about that, and otherwise all that may be hits. */
  Pass(
      Matcher root,
      SegmentGroup group,
      ShardSet shards,
      GroupMatcher driver,
      @Nullable Postings tier,
      double need) {
    this.root = root;
    this.group = group;
    this.shards = shards;
    this.driver = driver;
    below = tier == null ? Matcher.NO_MATCH : driver.boundBelow(tier);
    checks.prepare(driver, need);
  }

  /** Ranks a batch of candidates. False, with the driver's bound lowered, if there are no more. */
  boolean rankBatch(DocBatch batch, TopScores top) {
    double need = root.needOf(top.barScore());
    while (here == null || Math.min(driver.bound, here.maxScore) < need - othersHere) {
      if (!enterNextSegment(need)) {
        driver.bound = below < need - checks.sumOfBounds() ? Matcher.NO_MATCH : below;
        return false;
      }
    }
    PostingsMatcher clause = here;
    Scope searched = group.scopes[scope];
    double own = need - othersHere;
    read(clause, searched, Math.max(lowestImpact, clause.minImpact(own)), batch);
    if (batch.size == 0) {
      return true;
    }
    clause.nominate(batch);
    if (driver.bound < driver.maxScore) {
      // An earlier pass has had those above the bound.
      batch.retainBetween(own, driver.bound);
    } else if (!clause.narrowsExactly) {
      batch.retainFrom(own);
    }
    checks.apply(batch, need);
    if (batch.size > 0) {
      batch.removeIf(searched.view.deletions()::contains);
      new CandidateScorer(root, searched).offerBestFirst(batch, top);
    }
    return true;
  }

  private boolean enterNextSegment(double need) {
    here = null;
    if (++scope == group.scopes.length) {
      return false;
    }
    if (group.isOpen(scope)
        && driver.in(scope) instanceof PostingsMatcher clause
        && clause.maxScore >= need - checks.sumOfBounds()
        && clause.maxScore > below) {
      group.current = scope;
      here = clause;
      othersHere = checks.enterSegment();
      lowestImpact = below < 0 ? ImpactScale.MIN : clause.bm25.firstImpactAbove(below);
      range = 0;
      nextDoc = 0;
    }
    return true;
  }

  private void read(PostingsMatcher clause, Scope searched, int minImpact, DocBatch batch) {
    Postings source = clause.source(minImpact);
    int[] ranges = searched.ranges;
    batch.size = 0;
    if (ranges.length > 2 && PassChooser.readsAcrossGaps(source, ranges.length / 2)) {
      nextDoc = source.read(nextDoc, searched.to(), minImpact, batch);
      range = nextDoc < searched.to() ? 0 : ranges.length;
      batch.retainRanges(ranges);
    } else {
      while (range < ranges.length && batch.hasRoom()) {
        nextDoc =
            source.read(Math.max(nextDoc, ranges[range]), ranges[range + 1], minImpact, batch);
        range += nextDoc < ranges[range + 1] ? 0 : 2;
      }
    }
    here = range < ranges.length ? here : null;
    Segment segment = searched.segment();
    if (!segment.hasExactRanges()) {
      batch.removeIf(doc -> !shards.contains(segment.shard(doc)));
    }
  }
}
