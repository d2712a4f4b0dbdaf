package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.ScoreSums;
import quillstone.model.schema.Mapping;

/** One term. */
final class TermMatcher extends PostingsMatcher {
  /** Vectors add up a bitmap at the cost of a list that has this share of the documents. */
  private static final double BITMAP_COST = 1 / 12.0;

  // A word that nearly all long texts have occurs dozens of times in each.
  private static final double NEARLY_ALL = 0.9;
  private static final int LONG_TEXT = 500;

  private final Postings postings;
  private @Nullable Positions positions;

  private TermMatcher(Workspace space, Postings postings, Bm25 bm25, float maxScore) {
    super(space, new Postings[] {postings}, false, bm25, maxScore, true);
    this.postings = postings;
  }

  /** All documents of a keyword tie. Knowing their very score lets a search skip them by id. */
  static Matcher of(Workspace space, Postings postings, Bm25 bm25, boolean keyword) {
    float maxScore =
        keyword
            ? bm25.score(1, ImpactScale.norm(Mapping.Type.KEYWORD, 1))
            : bm25.boundOfImpact(postings.maxImpact());
    return new TermMatcher(space, postings, bm25, maxScore);
  }

  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    postings.collect(among, bm25.minImpact(need), found);
  }

  @Override
  void accumulate(DocWindow among, ScoreSums sums, double scale, double density) {
    sums.weigh((int) Math.ceil(bm25.weight * scale), bm25.curve(), bm25.densityFactor);
    if (isSaturated(density)) {
      sums.addByReading(postings);
    } else {
      postings.addTo(sums);
    }
  }

  @Override
  void prefetch(Prefetcher prefetcher, DocWindow window) {
    postings.prefetch(prefetcher, window.from(), window.to());
  }

  @Override
  double maxAccumulated() {
    return bm25.weight;
  }

  @Override
  double costOfAccumulating(double density) {
    return isSaturated(density) ? density : Math.min(density, BITMAP_COST);
  }

  /** It spends nothing on the documents that lack the term, which are most in a long query. */
  @Override
  void addScoresTo(DocBatch batch, Precision precision) {
    DocBatch own = batch.spare();
    int present = find(own);
    if (precision == Precision.IMPACTS || precision == Precision.MATCHES || maxScore == 0) {
      bm25.boundImpacts(own, present);
    } else if (present > 0) {
      scorePresent(own, present, precision, false);
    }
    for (int p = 0; p < present; p++) {
      int i = own.indexes[p];
      batch.scores[i] += own.scores[i];
      batch.counts[i]++;
    }
  }

  @Override
  void scorePresent(DocBatch batch, int present, Precision precision, boolean unscored) {
    bm25.scoreImpacts(batch, present, this::frequency);
  }

  /** Whether its scores are so near its weight that bounds of one byte cannot tell them apart. */
  private boolean isSaturated(double density) {
    return density > NEARLY_ALL && bm25.field.impactScale().averageLength() > LONG_TEXT;
  }

  /** Never needed for a keyword, whose impact always gives the frequency 1. */
  private int frequency(int doc) {
    if (positions == null) {
      positions = postings.positions();
    }
    return positions.seek(postings.rank(doc));
  }
}
