package quillstone.search;

import java.util.List;
import java.util.stream.Stream;
import quillstone.model.schema.Mapping;
import quillstone.model.search.EqualScores;
import quillstone.model.search.Query;

/** Knows the queries that give one score to all their matches, and test a document cheaply. */
final class ConstantScores {
  private static final int MAX_CLAUSES = 8;

  private ConstantScores() {}

  static boolean holdFor(Query query, Mapping mapping) {
    return EqualScores.in(query, mapping) && cost(query) <= MAX_CLAUSES;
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
