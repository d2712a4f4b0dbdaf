package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a tree of matchers from a plan's clauses, for one segment or for several at once. */
abstract class Binding {
  /**
   * Null if it is plain that nothing there matches with the need. Most segments are dismissed so,
   * after a look at few of the query's words. A document that falls short of the need may get too
   * low a score from the matcher, or none.
   */
  @Nullable Matcher bind(Clause clause, double need) {
    Matcher matcher = clause.ceiling < need ? null : clause.bind(this, need);
    return matcher == null || matcher.maxScore < need ? null : matcher;
  }

  /** For how many segments it makes new leaves. With none, it takes over the last binding's. */
  abstract int segments();

  abstract @Nullable Matcher bindLeaf(LeafClause leaf, double need);

  /** The matchers of those clauses that may match with the need. */
  final List<Matcher> bindAll(List<Clause> clauses, double need) {
    var matchers = new ArrayList<Matcher>(clauses.size());
    for (int i = 0; i < clauses.size(); i++) {
      Matcher matcher = bind(clauses.get(i), need);
      if (matcher != null) {
        matchers.add(matcher);
      }
    }
    return matchers;
  }
}
