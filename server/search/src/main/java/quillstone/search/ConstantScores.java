package quillstone.search;

import java.util.List;
import java.util.stream.Stream;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/** Knows the queries that give one score to all their matches, and test a document cheaply. */
final class ConstantScores {
  private static final int MAX_CLAUSES = 8;

  private ConstantScores() {}

  static boolean holdFor(Query query, Mapping mapping) {
    return isConstant(query, mapping) && cost(query) <= MAX_CLAUSES;
  }

  private static boolean isConstant(Query query, Mapping mapping) {
    return switch (query) {
      case Query.Term term -> {
        Mapping.Field field = mapping.field(term.field());
        yield field != null && field.type() == Mapping.Type.KEYWORD;
      }
      case Query.Phrase _, Query.Proximity _, Query.DisMax _, Query.Draft _ -> false;
      case Query.Boost boost -> isConstant(boost.query(), mapping);
      case Query.Bool bool -> bool.should().isEmpty() && areConstant(bool.must(), mapping);
      case Query.ConstantScore _,
          Query.Terms _,
          Query.TermRange _,
          Query.Wildcard _,
          Query.Regexp _,
          Query.Range _,
          Query.Ids _,
          Query.Ranges _,
          Query.Exists _,
          Query.MatchAll _,
          Query.MatchNone _ ->
          true;
    };
  }

  private static boolean areConstant(List<Query> clauses, Mapping mapping) {
    for (int i = 0; i < clauses.size(); i++) {
      if (!isConstant(clauses.get(i), mapping)) {
        return false;
      }
    }
    return true;
  }

  /** In clauses. A phrase reads positions, so it counts as too many. */
  private static int cost(Query query) {
    return switch (query) {
      case Query.Phrase _, Query.Proximity _ -> MAX_CLAUSES + 1;
      case Query.Terms terms -> Math.min(terms.texts().size(), MAX_CLAUSES / 2);
      case Query.Boost(Query inner, _) -> cost(inner);
      case Query.ConstantScore(Query inner) -> cost(inner);
      case Query.DisMax disMax -> disMax.clauses().stream().mapToInt(ConstantScores::cost).sum();
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter(), bool.mustNot())
              .flatMap(List::stream)
              .mapToInt(ConstantScores::cost)
              .sum();
      default -> 1;
    };
  }
}
