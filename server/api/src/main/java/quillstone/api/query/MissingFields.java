package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.search.Query;

/**
 * The names in one query that stand for no indexed field, whatever excuses them in a search. Any
 * may be a slip, and a query that removes or guards documents must not match more for that.
 *
 * <p>A name can only narrow a query if its clause then matches nothing, and is not excluded. That
 * holds for every type of clause and every grammar, so none of them needs a rule of its own.
 */
final class MissingFields {
  private record Clause(List<String> names, Query query, boolean excluded) {
    boolean onlyNarrows() {
      return !excluded && QueryLimits.normalized(() -> query) instanceof Query.MatchNone;
    }
  }

  private final List<Clause> clauses = new ArrayList<>(0);

  /** Those of the clause that is being read. */
  private final List<String> open = new ArrayList<>(0);

  void note(String name) {
    open.add(name);
  }

  /** Takes the query of the clause that has just been read, and gives it back. */
  Query endClause(Query query, boolean excluded) {
    if (!open.isEmpty()) {
      clauses.add(new Clause(List.copyOf(open), query, excluded));
      open.clear();
    }
    return query;
  }

  boolean isEmpty() {
    return clauses.isEmpty();
  }

  /** A name whose clause has come to nothing, or null. */
  @Nullable String anyThatEmpties() {
    return clauses.stream()
        .filter(clause -> QueryLimits.normalized(clause::query) instanceof Query.MatchNone)
        .map(clause -> clause.names.getFirst())
        .findFirst()
        .orElse(null);
  }

  /**
   * Throws for any name that may widen the query, or is not expected.
   *
   * @param refusal has a {@code %s} for the name
   */
  void requireHarmless(Predicate<String> expected, String refusal) {
    for (Clause clause : clauses) {
      boolean narrows = clause.onlyNarrows();
      for (String name : clause.names) {
        if (!narrows || !expected.test(name)) {
          throw new ApiException(400, UnmappedFields.IN_SEARCH, refusal.formatted(name));
        }
      }
    }
  }
}
