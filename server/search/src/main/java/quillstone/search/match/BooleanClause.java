package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Boolean query. It is bound to the simplest matcher for the clauses that a segment can match.
 */
final class BooleanClause extends Clause {
  private record Part(Clause clause, boolean required) {}

  /** Those that can score most first, since they are the likeliest to be absent. */
  private final Part[] parts;

  private final int minimum;
  private final List<Clause> excluded;

  /** So many should clauses have to match: at least one if nothing else is required. */
  BooleanClause(List<Clause> required, List<Clause> should, int minimum, List<Clause> excluded) {
    super(sumOfCeilings(required) + sumOfCeilings(should));
    this.minimum = minimum;
    this.excluded = excluded;
    parts = new Part[required.size() + should.size()];
    for (int i = 0; i < parts.length; i++) {
      boolean must = i < required.size();
      parts[i] = new Part(must ? required.get(i) : should.get(i - required.size()), must);
    }
    var _ = FewItems.sort(parts, parts.length, part -> -part.clause.ceiling);
  }

  @Override
  @Nullable Matcher bind(Binding binding, double need) {
    var musts = new ArrayList<Matcher>();
    var shoulds = new ArrayList<Matcher>();
    double others = ceiling;
    for (Part part : parts) {
      others -= part.clause.ceiling;
      // Rounding may leave the others' sum a little below 0.
      double own = need - Math.max(0, others);
      Matcher matcher = binding.bind(part.clause, own);
      if (matcher != null) {
        others += matcher.maxScore;
        (part.required ? musts : shoulds).add(matcher);
      } else if (part.required || own > 0) {
        return null;
      }
    }
    if (shoulds.size() < minimum) {
      return null;
    }
    Matcher any =
        switch (shoulds.size()) {
          case 0 -> null;
          case 1 -> shoulds.getFirst();
          default -> new DisjunctionMatcher(shoulds, Math.max(1, minimum));
        };
    List<Matcher> nots = binding.bindAll(excluded, 0);
    if (nots.isEmpty() && musts.size() + (any == null ? 0 : 1) == 1) {
      return any == null ? musts.getFirst() : any;
    }
    return new ConjunctionMatcher(musts, any, minimum > 0, nots);
  }
}
