package quillstone.engine.match;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/** One term. */
final class TermMatcher extends Matcher {
  private final FieldIndex field;
  private final Postings postings;
  private final Bm25 bm25;
  private @Nullable Positions positions;

  TermMatcher(FieldIndex field, Postings postings, Bm25 bm25) {
    super(bm25.boundOfImpact(postings.maxImpact()), postings.size(), true);
    this.field = field;
    this.postings = postings;
    this.bm25 = bm25;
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
  void bound(DocBatch batch) {
    postings.impacts(batch.docs, batch.size, batch.impacts);
    bm25.boundImpacts(batch);
  }

  @Override
  float score(int doc) {
    int impact = postings.impact(doc);
    if (impact == 0) {
      return NO_MATCH;
    }
    int norm = field.norm(doc);
    int frequency = field.impactScale().frequency(impact, norm);
    return bm25.score(frequency > 0 ? frequency : countPositions(doc), norm);
  }

  @Override
  boolean matches(int doc) {
    return postings.rank(doc) >= 0;
  }

  /** Never needed for a keyword, whose impact always gives the frequency 1. */
  private int countPositions(int doc) {
    if (positions == null) {
      positions = postings.positions();
    }
    return positions.seek(postings.rank(doc));
  }
}
