package quillstone.engine.match;

import java.util.Arrays;
import java.util.List;
import quillstone.engine.segment.DocWindow;

/** Clauses whose scores add up. */
abstract class SumMatcher extends Matcher {
  /** The clauses that can score, those that can score most first. */
  final Matcher[] scoring;

  /** For each place among those, the most that the clauses from there on can score. */
  final double[] remaining;

  SumMatcher(List<Matcher> clauses, float maxScore, long estimate, boolean narrowsExactly) {
    super(maxScore, estimate, narrowsExactly);
    scoring = clauses.toArray(new Matcher[0]);
    Arrays.sort(scoring, (a, b) -> Float.compare(b.maxScore, a.maxScore));
    remaining = new double[scoring.length + 1];
    for (int i = scoring.length - 1; i >= 0; i--) {
      remaining[i] = remaining[i + 1] + scoring[i].maxScore;
    }
  }

  /** Whether a document that this clause does not match is no match. */
  abstract boolean requires(Matcher clause);

  /** What the clause must score if the sum is to meet the need. */
  final double needOf(Matcher clause, double need) {
    return need - (remaining[0] - clause.maxScore);
  }

  /** Adds up each document's bounds, and removes it once the remaining clauses cannot save it. */
  final void narrowByBounds(DocWindow window, double need) {
    if (!(need > 0) || scoring.length < 2 || scoring[1].maxScore == 0) {
      return;
    }
    DocBatch batch = DocBatch.ofThread();
    for (int word = 0; word < window.words(); ) {
      word = batch.take(window, word);
      Arrays.fill(batch.bounds, 0, batch.size, 0);
      for (int i = 0; i < scoring.length && remaining[i] > 0 && batch.size > 0; i++) {
        addBounds(scoring[i], batch);
        if (need > remaining[i + 1]) {
          batch.retainFrom((float) (need - remaining[i + 1]));
        }
      }
      batch.addTo(window);
    }
  }

  @Override
  final void bound(DocBatch batch) {
    Arrays.fill(batch.bounds, 0, batch.size, 0);
    for (Matcher clause : scoring) {
      addBounds(clause, batch);
    }
  }

  private void addBounds(Matcher clause, DocBatch batch) {
    DocBatch own = batch.spare();
    clause.bound(own);
    float least = requires(clause) ? NO_MATCH : 0;
    for (int i = 0; i < batch.size; i++) {
      batch.bounds[i] += Math.max(least, own.bounds[i]);
    }
  }

  /** As Lucene adds scores: as doubles, rounded at the end. */
  static float sumOfMaxScores(List<Matcher> clauses) {
    double sum = 0;
    for (Matcher clause : clauses) {
      sum += clause.maxScore;
    }
    return (float) sum;
  }
}
