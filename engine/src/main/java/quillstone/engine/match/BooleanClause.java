package quillstone.engine.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Boolean query. It is bound to the simplest matcher for the clauses that a segment can match.
 *
 * @param minimum how many should clauses have to match: at least one if nothing else is required
 */
record BooleanClause(List<Clause> required, List<Clause> should, int minimum, List<Clause> excluded)
    implements Clause {
  @Override
  public @Nullable Matcher bind(Scope scope) {
    var musts = new ArrayList<Matcher>(required.size());
    for (Clause clause : required) {
      Matcher matcher = clause.bind(scope);
      if (matcher == null) {
        return null;
      }
      musts.add(matcher);
    }
    List<Matcher> shoulds = scope.bindAll(should);
    if (shoulds.size() < minimum) {
      return null;
    }
    Matcher any =
        switch (shoulds.size()) {
          case 0 -> null;
          case 1 -> shoulds.getFirst();
          default -> new DisjunctionMatcher(shoulds, Math.max(1, minimum));
        };
    List<Matcher> nots = scope.bindAll(excluded);
    if (nots.isEmpty() && musts.size() + (any == null ? 0 : 1) == 1) {
      return any == null ? musts.getFirst() : any;
    }
    return ConjunctionMatcher.of(musts, any, minimum > 0, nots);
  }
}
