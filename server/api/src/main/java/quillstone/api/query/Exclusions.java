package quillstone.api.query;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/**
 * The fields by which a query excludes: those under an odd number of {@code must_not}s. Only there
 * can a value that the index lacks make it match more.
 */
public final class Exclusions {
  private Exclusions() {}

  public static Set<String> of(Query query) {
    var names = new TreeSet<String>();
    collect(query, /* excluded= */ false, names);
    return names;
  }

  private static void collect(Query query, boolean excluded, Set<String> names) {
    switch (query) {
      case Query.Bool bool -> {
        Stream.of(bool.must(), bool.should(), bool.filter())
            .flatMap(List::stream)
            .forEach(clause -> collect(clause, excluded, names));
        bool.mustNot().forEach(clause -> collect(clause, !excluded, names));
      }
      case Query.DisMax best -> best.clauses().forEach(clause -> collect(clause, excluded, names));
      case Query.Boost boost -> collect(boost.query(), excluded, names);
      case Query.ConstantScore constant -> collect(constant.query(), excluded, names);
      default -> {
        if (excluded) {
          names.addAll(fieldsOf(query));
        }
      }
    }
  }

  /** Those that the clause itself reads, and not the clauses within it. */
  private static List<String> fieldsOf(Query clause) {
    return switch (clause) {
      case Query.Term term -> List.of(term.field());
      case Query.Phrase phrase -> List.of(phrase.field());
      case Query.Terms terms -> List.of(terms.field());
      case Query.Range range -> List.of(range.field());
      case Query.Ranges ranges -> List.of(ranges.field());
      case Query.TermRange range -> List.of(range.field());
      case Query.Wildcard wildcard -> List.of(wildcard.field());
      case Query.Regexp regexp -> List.of(regexp.field());
      case Query.Fuzzy fuzzy -> List.of(fuzzy.pattern().field());
      case Query.Exists exists -> List.of(exists.field());
      case Query.Proximity proximity -> List.of(proximity.field());
      case Query.Draft(QueryDraft.Variants variants) -> List.of(variants.pattern().field());
      case Query.Draft(QueryDraft.OpenPhrase open) -> fieldsOf(open.phrase());
      case Query.Draft(QueryDraft.OpenProximity open) -> fieldsOf(open.query());
      case Query.Draft(QueryDraft.AcrossFields across) ->
          across.terms().stream().map(Query.Term::field).toList();
      case Query.Draft(QueryDraft.Shown _),
          Query.Ids _,
          Query.LaterFields _,
          Query.HashedIds _,
          Query.LaterTerms _,
          Query.MatchAll _,
          Query.MatchNone _ ->
          List.of();
      case Query.Bool _, Query.DisMax _, Query.Boost _, Query.ConstantScore _ -> List.of();
    };
  }
}
