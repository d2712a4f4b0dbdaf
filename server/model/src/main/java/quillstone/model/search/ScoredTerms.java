package quillstone.model.search;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the terms whose statistics a search needs. */
public final class ScoredTerms {
  private ScoredTerms() {}

  public static Set<Query.Term> of(Search search) {
    return of(search, _ -> {});
  }

  /** It also names the field of each scored span query, which needs only that field's totals. */
  public static Set<Query.Term> of(Search search, Consumer<String> spanFields) {
    var terms = new LinkedHashSet<Query.Term>();
    if (hasScores(search)) {
      collect(search.query(), terms, spanFields);
    }
    return terms;
  }

  public static boolean hasScores(Search search) {
    List<SortKey> sort = search.sort();
    return search.limit() > 0
        && (sort.isEmpty() || sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE)));
  }

  private static void collect(
      List<Query> clauses, Set<Query.Term> terms, Consumer<String> spanFields) {
    for (int i = 0; i < clauses.size(); i++) {
      collect(clauses.get(i), terms, spanFields);
    }
  }

  private static void collect(Query query, Set<Query.Term> terms, Consumer<String> spanFields) {
    switch (query) {
      case Query.Term term -> terms.add(term);
      case Query.Phrase phrase -> {
        for (String text : phrase.terms()) {
          terms.add(new Query.Term(phrase.field(), text));
        }
      }
      case Query.Bool bool -> {
        collect(bool.must(), terms, spanFields);
        collect(bool.should(), terms, spanFields);
      }
      case Query.DisMax best -> collect(best.clauses(), terms, spanFields);
      case Query.Boost boosted -> collect(boosted.query(), terms, spanFields);
      case Query.Draft(QueryDraft draft) -> terms.addAll(QueryDraft.termsOf(draft));
      case Query.Proximity near when near.spans() -> spanFields.accept(near.field());
      case Query.ConstantScore _,
          Query.Ranges _,
          Query.Proximity _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.LaterFields _,
          Query.HashedIds _,
          Query.LaterTerms _,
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
