package quillstone.engine.match;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import quillstone.engine.segment.DocWindow;

/** The best of some clauses, plus the others times a tie breaker from 0 to 1. */
final class DisMaxMatcher extends Matcher {
  private final Matcher[] clauses;
  private final float tieBreaker;
  private final double sumOfMaxScores;

  DisMaxMatcher(List<Matcher> clauses, float tieBreaker) {
    super(
        combine(clauses.toArray(new Matcher[0]), tieBreaker, clause -> clause.maxScore),
        Matchers.sumOfEstimates(clauses),
        Matchers.allNarrowExactly(clauses));
    this.clauses = clauses.toArray(new Matcher[0]);
    this.tieBreaker = tieBreaker;
    sumOfMaxScores = SumMatcher.sumOfMaxScores(clauses);
  }

  @Override
  void narrow(DocWindow window, double need) {
    DocWindow found = window.emptySpare();
    collect(window, need, found);
    window.retainAll(found);
  }

  /** Each document is found through its best clause. */
  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    for (Matcher clause : clauses) {
      double own = need - tieBreaker * (sumOfMaxScores - clause.maxScore);
      if (!(clause.maxScore < own)) {
        clause.collect(among, own, found);
      }
    }
  }

  @Override
  void retainMatches(DocWindow window) {
    Matchers.retainMatchesOfAny(clauses, window);
  }

  @Override
  void bound(DocBatch batch) {
    clauses[0].bound(batch);
    DocBatch others = batch.spare();
    Arrays.fill(others.bounds, 0, batch.size, 0);
    for (int c = 1; c < clauses.length; c++) {
      DocBatch own = others.spare();
      clauses[c].bound(own);
      for (int i = 0; i < batch.size; i++) {
        others.bounds[i] += Math.max(0, Math.min(batch.bounds[i], own.bounds[i]));
        batch.bounds[i] = Math.max(batch.bounds[i], own.bounds[i]);
      }
    }
    for (int i = 0; i < batch.size; i++) {
      batch.bounds[i] += tieBreaker * others.bounds[i];
    }
  }

  @Override
  float score(int doc) {
    return combine(clauses, tieBreaker, clause -> clause.score(doc));
  }

  @Override
  boolean matches(int doc) {
    for (Matcher clause : clauses) {
      if (clause.matches(doc)) {
        return true;
      }
    }
    return false;
  }

  private static float combine(
      Matcher[] clauses, float tieBreaker, ToDoubleFunction<Matcher> scores) {
    double best = NO_MATCH;
    double others = 0;
    for (Matcher clause : clauses) {
      double score = scores.applyAsDouble(clause);
      others += Math.max(0, Math.min(best, score));
      best = Math.max(best, score);
    }
    return (float) (best + others * tieBreaker);
  }
}
