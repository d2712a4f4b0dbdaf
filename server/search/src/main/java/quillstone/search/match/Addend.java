package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ScoreSums;
import quillstone.index.segment.Vectors;

/** One clause of a sum. Costs are in summed postings of a list. */
final class Addend {
  // For each document of a window's stretch.
  private static final double CONSTANT_COST = 1 / 80.0;
  private static final double BITMAP_COST = 1.0 / (Vectors.EXPAND_BYTES ? 40 : 16);

  /** For each posting of a bitmap, whose impact has to come from memory. */
  private static final double IMPACT_COST = 0.1;

  /** For each match of a clause with several lists. */
  private static final int SCORING_COST = 8;

  /** About the share of its bound that a clause gives a good document. */
  private static final double USUAL_SHARE = 0.6;

  final Matcher clause;
  private final boolean constant;

  /** What summing it costs for each document of the segment. */
  final double cost;

  /** By about so much its bound is above its score in a document near the bar. */
  final double gain;

  /** Null unless the clause scores by one list. */
  private final @Nullable PostingsMatcher word;

  Addend(Matcher clause, boolean required, int segmentSize) {
    this.clause = clause;
    double density = Math.min(1, clause.estimate / (double) segmentSize);
    word = clause instanceof PostingsMatcher own && own.narrowsExactly ? own : null;
    constant = word == null && clause.isConstant();
    cost =
        word == null
            ? CONSTANT_COST + (constant ? 0 : SCORING_COST * density)
            : word.rarest().isBitmap()
                ? Math.min(density, BITMAP_COST + IMPACT_COST * density)
                : density;
    double present = required ? 1 : Math.sqrt(density);
    gain = clause.bound * (1 - present * (constant ? 1 : USUAL_SHARE));
  }

  /** The score that must be no more than {@link ScoreSums#MAX_WEIGHT} units. */
  double weight() {
    return word == null ? 0 : word.bm25.weight;
  }

  void prefetch(Prefetcher prefetcher, DocWindow window) {
    if (word != null) {
      word.rarest().prefetch(prefetcher, window.from(), window.to());
    }
  }

  /**
   * Adds to the sum of each document of the window, and perhaps of others.
   *
   * @param scale the units in a score of 1
   */
  void addTo(ScoreSums sums, DocWindow among, double scale) {

    if (word == null) {
      addByScoring(sums, among, scale);
      return;
    }
    word.space.account.poll(among.words());
    sums.weigh(word.bm25.weight * scale, word.bm25.curve());
    word.rarest().addTo(sums);
  }

  private void addByScoring(ScoreSums sums, DocWindow among, double scale) {
    DocWindow found = among.emptySpare();
    clause.collect(among, 0, found);
    if (constant) {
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
        sums.addUnits(batch.docs[i], (int) Math.min(ScoreSums.MAX, Math.ceil(bound * scale)));
      }
    }
  }
}
