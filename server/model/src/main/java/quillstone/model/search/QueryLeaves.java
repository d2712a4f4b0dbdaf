package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Replaces the clauses of a query that have no others within them. A draft is one of those. */
public final class QueryLeaves {
  private QueryLeaves() {}

  /** In each of its queries. */
  public static Search changed(Search search, UnaryOperator<Query> change) {
    return SideQueries.changed(
        search.matching(changed(search.query(), change)), query -> changed(query, change));
  }

  public static Query changed(Query query, UnaryOperator<Query> change) {
    return switch (query) {
      case Query.Bool bool ->
          new Query.Bool(
              changed(bool.must(), change),
              changed(bool.should(), change),
              changed(bool.filter(), change),
              changed(bool.mustNot(), change),
              bool.minimumShouldMatch());
      case Query.DisMax best ->
          new Query.DisMax(changed(best.clauses(), change), best.tieBreaker());
      case Query.Boost boost -> new Query.Boost(changed(boost.query(), change), boost.boost());
      case Query.ConstantScore constant ->
          new Query.ConstantScore(changed(constant.query(), change));
      default -> change.apply(query);
    };
  }

  /** Whether any of them passes the test. */
  public static boolean any(Query query, Predicate<Query> test) {
    var leaves = new ArrayList<Query>();
    var _ =
        changed(
            query,
            leaf -> {
              leaves.add(leaf);
              return leaf;
            });
    return leaves.stream().anyMatch(test);
  }

  private static List<Query> changed(List<Query> clauses, UnaryOperator<Query> change) {
    return clauses.isEmpty() ? clauses : clauses.stream().map(it -> changed(it, change)).toList();
  }
}
