package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.model.schema.Mapping;

/** One term. */
final class TermMatcher extends PostingsMatcher {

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
    int doubts = bm25.scoreImpacts(batch, present);
    if (doubts > 0) {
      scoreByPositions(batch, doubts);
    }
  }

  /** Never needed for a keyword, whose impact always gives the frequency 1. */
  private void scoreByPositions(DocBatch batch, int count) {
    if (positions == null) {
      positions = postings.positions();
    }
    int[] ranks = batch.impacts;
    for (int p = 0; p < count; p++) {
      ranks[p] = postings.rank(batch.docs[batch.indexes[p]]);
    }
    positions.prefetch(ranks, count);
    for (int p = 0; p < count; p++) {
      int i = batch.indexes[p];
      batch.scores[i] = bm25.scoreDoc(batch.docs[i], positions.seek(ranks[p]));
    }
  }
}
