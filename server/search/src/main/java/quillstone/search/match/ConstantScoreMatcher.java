package quillstone.search.match;

import quillstone.index.segment.DocWindow;

/** The matches of another clause, all with the same score. */
final class ConstantScoreMatcher extends Matcher {
  private final Matcher clause;

  ConstantScoreMatcher(Matcher clause, float score) {
    super(score, clause.estimate, clause.narrowsExactly);
    this.clause = clause;
  }

  @Override
  void narrow(DocWindow window, double need) {
    clause.narrow(window, 0);
  }

  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    clause.collect(among, 0, found);
  }

  @Override
  boolean isConstant() {
    return true;
  }

  @Override
  void retainMatches(DocWindow window) {
    clause.retainMatches(window);
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    clause.score(batch, precision.isExact() ? Precision.MATCHES : Precision.IMPACTS);
    for (int i = 0; i < batch.size; i++) {
      batch.scores[i] = batch.scores[i] == NO_MATCH ? NO_MATCH : maxScore;
    }
  }
}
