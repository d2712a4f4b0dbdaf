package quillstone.search.remember;

import java.util.ArrayList;
import java.util.Set;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Task;

/** All that statistics give to a query's scores: each term's idf and its field's average length. */
final class ScoreFactors {
  private ScoreFactors() {}

  /** The bits of both numbers, for each term and then each span query. */
  static int[] of(Task.Rank task) {
    var spanFields = new ArrayList<String>(0);
    Set<Query.Term> terms = ScoredTerms.of(task.search(), spanFields::add);
    int[] factors = new int[2 * (terms.size() + spanFields.size())];
    int count = 0;
    for (Query.Term term : terms) {
      factors[count++] = Float.floatToRawIntBits(task.statistics().idf(term));
      factors[count++] = Float.floatToRawIntBits(task.statistics().averageLength(term.field()));
    }
    for (String field : spanFields) {
      factors[count++] = Float.floatToRawIntBits(1); // Its idf is a part of the query.
      factors[count++] = Float.floatToRawIntBits(task.statistics().averageLength(field));
    }
    return factors;
  }

  /**
   * Before rounding, no score has grown by a greater ratio. BM25 grows as the idf does, and more
   * slowly than the average length. Clauses only add scores, scale them or take the greatest.
   */
  static double mostGrowth(int[] before, int[] now) {
    double[] most = {1, 1};
    for (int i = 0; i < now.length; i++) {
      double ratio = (double) Float.intBitsToFloat(now[i]) / Float.intBitsToFloat(before[i]);
      most[i % 2] = Math.max(most[i % 2], ratio);
    }
    return most[0] * most[1];
  }
}
