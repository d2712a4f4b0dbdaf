package quillstone.model.search;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the terms whose statistics a search needs. */
public final class ScoredTerms {
  private ScoredTerms() {}

  public static Set<Query.Term> of(Search search) {
    var terms = new LinkedHashSet<Query.Term>();
    if (hasScores(search)) {
      collect(search.query(), terms);
    }
    return terms;
  }

  public static boolean hasScores(Search search) {
    List<SortKey> sort = search.sort();
    return search.limit() > 0
        && (sort.isEmpty() || sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE)));
  }

  private static void collect(List<Query> clauses, Set<Query.Term> terms) {
    for (int i = 0; i < clauses.size(); i++) {
      collect(clauses.get(i), terms);
    }
  }

  private static void collect(Query query, Set<Query.Term> terms) {
    switch (query) {
      case Query.Term term -> terms.add(term);
      case Query.Phrase phrase -> {
        for (String text : phrase.terms()) {
          terms.add(new Query.Term(phrase.field(), text));
        }
      }
      case Query.Bool bool -> {
        collect(bool.must(), terms);
        collect(bool.should(), terms);
      }
      case Query.DisMax best -> collect(best.clauses(), terms);
      case Query.Boost boosted -> collect(boosted.query(), terms);
      case Query.Draft(QueryDraft draft) -> terms.addAll(QueryDraft.termsOf(draft));
      case Query.ConstantScore _,
          Query.Ranges _,
          Query.Proximity _,
          Query.Regexp _,
          Query.Terms _,
          Query.Range _,
          Query.TermRange _,
          Query.Wildcard _,
          Query.Ids _,
          Query.Exists _,
          Query.MatchAll _,
          Query.MatchNone _ -> {}
    }
  }
}
