package quillstone.search.match;

import quillstone.index.io.Prefetcher;
import quillstone.index.segment.T;
import quillstone.index.segment.ScoreSums;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
/**
 * One clause of a sum, and how closely the sums of windows follow its scores. Costs are in summed
 * postings of a list, for each document of the segment.
 */
final class Addend {
  /** Each is closer and dearer than the last. */
  enum Level {
    /** Every document is taken to get the clause's bound. */
    ASSUMED,

    /** The postings of a tier add their own bounds, and all others of a bitmap the same. */
    PRESENCE,

    /** Each posting adds the bound of its impact. */
    IMPACTS
  }

  private static final double PRESENCE_COST = 1 / T.d("pc", 80);
  private static final double BITMAP_COST = 1 / T.d("bc", 40);
  private static final int SCORING_COST = 8;

  /** A tier with more than one document in so many is passed over for the next. */
  private static final int TIER_SPACING = T.i("ts", 40);

  /** By about this share a posting outside the tier scores less than it is given. */
  private static final double PRESENCE_EXCESS = T.d("pe", 0.25);

  static final boolean PRES=T.i("pres",0)>0;
final Matcher clause;
  Level level = Level.ASSUMED;

  private final double density;

  /** Null unless the clause scores by one list. */
  private final @Nullable PostingsMatcher word;

  // At the level of presence: the tier, if it has any posting to add, and the others' bound.
  private @Nullable Tier tier;
  private float base;

  Addend(Matcher clause, int segmentSize) {
    this.clause = clause;
    density = Math.min(1, clause.estimate / (double) segmentSize);
    word = clause instanceof PostingsMatcher own && own.narrowsExactly ? own : null;
    base = clause.bound;
    if (word != null && hasPresence()) {
      Tier best = word.source(0).better;
      while (best != null && best.better != null && best.size > segmentSize / TIER_SPACING) {
        best = best.better;
      }
      if (best != null && word.bm25.boundOfImpact(best.minImpact - 1) < base) {
        tier = best;
        base = word.bm25.boundOfImpact(best.minImpact - 1);
      }
    }
  }

  boolean hasPresence() {
    return PRES && word != null && word.rarest().isBitmap();
  }

  /** What going up to this level costs. */
  double cost(Level next) {
    if (hasPresence()) {
      return next == Level.IMPACTS
          ? BITMAP_COST
          : PRESENCE_COST + (tier == null ? 0 : density * tier.size / clause.estimate);
    }
    return word != null ? (word.rarest().isBitmap() ? BITMAP_COST : density) : PRESENCE_COST + (clause.isConstant() ? 0 : SCORING_COST * density);
  }

  /** By about so much that lowers the sum of a document near the bar, which has many of the words. */
  double gain(Level next) {
    double present = Math.sqrt(density) * base;
    double excess = clause.isConstant() ? 0 : PRESENCE_EXCESS * present;
    return next == Level.PRESENCE
        ? clause.bound - present
        : hasPresence() ? excess : clause.bound - present + excess;
  }

  /** The score that must be no more than {@link ScoreSums#MAX_WEIGHT} units. */
  double weight() {
    return word == null ? clause.maxScore : word.bm25.weight;
  }

  void prefetch(Prefetcher prefetcher, DocWindow window) {
    if (word != null && level == Level.IMPACTS) {
      word.rarest().prefetch(prefetcher, window.from(), window.to());
    } else if (tier != null && level == Level.PRESENCE) {
      tier.postings.prefetch(prefetcher, window.from(), window.to());
    }
  }

  /**
   * Adds to the sum of each document of the window, and perhaps of others.
   *
   * @param scale the units in a score of 1
   */
  void addTo(ScoreSums sums, DocWindow among, double scale) {
    if (level == Level.ASSUMED) {
      return;
    }
    if (word == null) {
      addByScoring(sums, among, scale);
      return;
    }
    word.space.account.poll(among.words());
    sums.weigh(word.bm25.weight * scale, word.bm25.curve());
    if (level == Level.IMPACTS) {
      word.rarest().addTo(sums);
    } else if (tier == null) {
      word.rarest().addPresence(sums, (int) Math.ceil(base * scale));
    } else {
      int units = sums.unitsOf(tier.minImpact - 1);
      word.rarest().addPresence(sums, units);
      sums.discount(units);
      tier.postings.addTo(sums);
    }
  }

  /** Lowers the documents' sums to those of the highest level, and keeps those with the need. */
  void refine(DocBatch batch, double need) {
    if (level == Level.ASSUMED) {
      batch.addToScores(-clause.bound);
      clause.check(batch, need, false);
    } else if (word != null && level == Level.PRESENCE) {
      for (int p = 0, present = word.find(batch); p < present; p++) {
        int excess = Float.floatToRawIntBits(base - word.bm25.boundOfImpact(batch.impacts[p]));
        batch.scores[batch.indexes[p]] -= Float.intBitsToFloat(Math.max(0, excess));
      }
      batch.retainFrom(need);
    }
  }

  private void addByScoring(ScoreSums sums, DocWindow among, double scale) {
    DocWindow found = among.emptySpare();
    clause.collect(among, 0, found);
    if (clause.isConstant()) {
      sums.addUnits(found, (int) Math.ceil(clause.maxScore * scale));
      return;
    }
    found.retainAll(among);
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(found); ) {
      clause.score(batch, Precision.IMPACTS);
      batch.retainFrom(0);
      for (int i = 0; i < batch.size; i++) {
        double bound = Math.min(clause.maxScore, batch.scores[i]);
        sums.addUnits(batch.docs[i], (int) Math.ceil(bound * scale));
      }
    }
  }
}
