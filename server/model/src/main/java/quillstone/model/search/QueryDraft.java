package quillstone.model.search;

import java.util.List;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * A clause whose terms or weights depend on the whole collection. The coordinator makes plain
 * clauses of it, by {@link DraftResolver}, so that every shard ranks the same ones.
 */
public sealed interface QueryDraft {
  /** Any of a pattern's terms. All are scored as the commonest, or a rare misspelling would win. */
  @Tag(1)
  record Variants(WordPattern pattern) implements QueryDraft {}

  /** A phrase whose last term is any of a pattern's, scored as the commonest of those. */
  @Tag(2)
  record OpenPhrase(Query.Phrase phrase, WordPattern pattern) implements QueryDraft {}

  /** One word in the best of several fields, scored as in the field where it is commonest. */
  @Tag(3)
  record AcrossFields(List<Query.Term> terms, List<Float> boosts, float tieBreaker)
      implements QueryDraft {}

  /** Spans, which are weighed by all their terms together, or intervals with a fuzzy word. */
  @Tag(4)
  record OpenProximity(Query.Proximity query) implements QueryDraft {}

  /**
   * Says that the client may see only the matches of a filter, which the query applies elsewhere.
   * All of the search's patterns then stand only for terms that those documents hold, since the
   * choice of terms shows in scores and hits. The clause itself matches everything.
   *
   * @param secret whether the statistics, too, must be of those documents alone
   */
  @Tag(5)
  record Shown(Query filter, @Added(1) boolean secret) implements QueryDraft {
    public Query around(Query limited) {
      return new Query.Bool(
          List.of(limited), List.of(), List.of(new Query.Draft(this)), List.of(), 0);
    }
  }

  /** The terms that it names outright. */
  static List<Query.Term> termsOf(QueryDraft draft) {
    return switch (draft) {
      case Variants _, Shown _ -> List.of();
      case OpenPhrase(Query.Phrase phrase, _) ->
          phrase.terms().subList(0, phrase.terms().size() - 1).stream()
              .map(text -> new Query.Term(phrase.field(), text))
              .toList();
      case AcrossFields across -> across.terms;
      case OpenProximity open -> ProximityTerms.named(open.query);
    };
  }

  static List<WordPattern> patternsOf(QueryDraft draft) {
    return switch (draft) {
      case Variants variants -> List.of(variants.pattern);
      case OpenPhrase open -> List.of(open.pattern);
      case AcrossFields _, Shown _ -> List.of();
      case OpenProximity open -> ProximityTerms.patterns(open.query);
    };
  }

  /** The names under which statistics hold what its patterns are scored by. */
  static List<Query.Term> weightsOf(QueryDraft draft) {
    return patternsOf(draft).stream()
        .map(draft instanceof OpenProximity ? WordPattern::summed : WordPattern::blended)
        .toList();
  }

  /** The most terms that it comes to. */
  static int sizeOf(QueryDraft draft) {
    return switch (draft) {
      case Variants variants -> variants.pattern.limit();
      case OpenPhrase open -> open.pattern.limit() * open.phrase.terms().size();
      case AcrossFields across -> across.terms.size();
      case Shown _ -> 0;
      case OpenProximity open ->
          ProximityRule.wordsOf(open.query.rule()).stream()
              .mapToInt(word -> word instanceof Query.Draft(QueryDraft inner) ? sizeOf(inner) : 1)
              .sum();
    };
  }
}
