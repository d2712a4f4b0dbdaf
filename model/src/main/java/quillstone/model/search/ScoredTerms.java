package quillstone.model.search;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the terms whose statistics a search needs. */
public final class ScoredTerms {
  private ScoredTerms() {}

  public static Set<Query.Term> of(Search search) {
    var terms = new LinkedHashSet<Query.Term>();
    List<SortKey> sort = search.sort();
    if (search.limit() > 0
        && (sort.isEmpty() || sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE)))) {
      collect(search.query(), terms);
    }
    return terms;
  }

  private static void collect(Query query, Set<Query.Term> terms) {
    switch (query) {
      case Query.Term term -> terms.add(term);
      case Query.Phrase phrase ->
          phrase.terms().forEach(text -> terms.add(new Query.Term(phrase.field(), text)));
      case Query.Bool bool -> {
        bool.must().forEach(clause -> collect(clause, terms));
        bool.should().forEach(clause -> collect(clause, terms));
      }
      case Query.DisMax best -> best.clauses().forEach(clause -> collect(clause, terms));
      case Query.Boost boosted -> collect(boosted.query(), terms);
      case Query.ConstantScore _,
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
