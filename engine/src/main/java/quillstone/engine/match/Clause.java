package quillstone.engine.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Segment;

/**
 * A compiled part of a query, which is the same for every segment.
 *
 * @param ceiling no document of any segment scores more, to within a rounding error
 */
record Clause(double ceiling, Binder binder) {
  static final Clause NONE = new Clause(0, (_, _) -> null);

  /** The documents of a segment from one up to another. No others will be asked about. */
  record Scope(Segment segment, int from, int to) {
    /** The matchers of those clauses that may match here with the need. */
    List<Matcher> bindAll(List<Clause> clauses, double need) {
      var matchers = new ArrayList<Matcher>(clauses.size());
      for (Clause clause : clauses) {
        Matcher matcher = clause.bind(this, need);
        if (matcher != null) {
          matchers.add(matcher);
        }
      }
      return matchers;
    }
  }

  /** Does the work of {@link #bind}. */
  interface Binder {
    @Nullable Matcher bind(Scope scope, double need);
  }

  /** A clause that looks at one field. */
  interface OnField {
    @Nullable Matcher bind(FieldIndex field, Scope scope);
  }

  static double sumOfCeilings(List<Clause> clauses) {
    double sum = 0;
    for (Clause clause : clauses) {
      sum += clause.ceiling;
    }
    return sum;
  }

  /**
   * Null if it is plain that nothing there matches with the need. Most segments are dismissed so,
   * after a look at few of the query's words. A document that falls short of the need may get too
   * low a score from the matcher, or none.
   */
  @Nullable Matcher bind(Scope scope, double need) {
    Matcher matcher = ceiling < need ? null : binder.bind(scope, need);
    return matcher == null || matcher.maxScore < need ? null : matcher;
  }
}
