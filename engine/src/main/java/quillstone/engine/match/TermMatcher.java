package quillstone.engine.match;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;
import quillstone.model.schema.Mapping;

/** One term. */
final class TermMatcher extends Matcher {
  private final Postings postings;
  private final Bm25 bm25;
  private @Nullable Positions positions;

  private TermMatcher(Postings postings, Bm25 bm25, float maxScore) {
    super(maxScore, postings.size(), true);
    this.postings = postings;
    this.bm25 = bm25;
  }

  /** All documents of a keyword tie. Knowing their very score lets a search skip them by id. */
  static Matcher of(Postings postings, Bm25 bm25, boolean keyword) {
    float maxScore =
        keyword
            ? bm25.score(1, ImpactScale.norm(Mapping.Type.KEYWORD, 1))
            : bm25.boundOfImpact(postings.maxImpact());
    return new TermMatcher(postings, bm25, maxScore);
  }

  @Override
  void narrow(DocWindow window, double need) {
    postings.retain(window, bm25.minImpact(need));
  }

  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    postings.collect(among, bm25.minImpact(need), found);
  }

  @Override
  void accumulate(DocWindow among, ScoreSums sums) {
    DocBatch batch = DocBatch.ofThread();
    int count = postings.read(among.from(), among.to(), batch.docs, batch.impacts);
    while (count > 0) {
      for (int i = 0; i < count; i++) {
        sums.add(batch.docs[i], bm25.boundOfImpact(batch.impacts[i]));
      }
      count = postings.read(batch.docs[count - 1] + 1, among.to(), batch.docs, batch.impacts);
    }
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    postings.impacts(batch.docs, batch.size, batch.impacts);
    if (precision == Precision.IMPACTS || precision == Precision.MATCHES || maxScore == 0) {
      bm25.boundImpacts(batch);
    } else {
      bm25.scoreImpacts(batch, this::frequency);
    }
  }

  /** Never needed for a keyword, whose impact always gives the frequency 1. */
  private int frequency(int doc) {
    if (positions == null) {
      positions = postings.positions();
    }
    return positions.seek(postings.rank(doc));
  }
}
