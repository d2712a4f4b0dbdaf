package quillstone.search.match;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.StoredPassages;
import quillstone.search.program.Bm25Formula;
import quillstone.search.proximity.RuleFinder;

/**
 * A {@link Query.Proximity}. A truncated word stands for all of a segment's terms that fit, so dead
 * text cannot change an answer.
 */
final class RuleClause extends LeafClause.OnField {
  final RuleFinder finder;
  final StoredPassages passages;

  private final boolean spans;
  private final Bm25.Weight weight;
  private final Workspace space;
  private final BooleanSupplier turnIsOver;
  private final List<TermSetClause.Expansion> expansions;

  RuleClause(
      Query.Proximity query,
      Mapping mapping,
      Bm25.Weight weight,
      StoredPassages.Documents documents,
      Workspace space,
      BooleanSupplier turnIsOver) {
    super(mapping.numberOf(query.field()), weight.weight());
    this.weight = weight;
    this.space = space;
    this.turnIsOver = turnIsOver;
    spans = query.spans();
    finder = RuleFinder.of(query, space.account);
    passages = new StoredPassages(mapping, query.field(), finder, documents, space.account);
    expansions = finder.shape().words().stream().map(word -> expand(word, space.account)).toList();
  }

  private static TermSetClause.Expansion expand(Query word, SearchAccount account) {
    return switch (word) {
      case Query.Term(String field, String text) ->
          TermSetClause.expand(new Query.Terms(field, List.of(text)), account);
      case Query.Terms terms -> TermSetClause.expand(terms, account);
      case Query.Wildcard like -> TermSetClause.expand(like, account);
      case Query.Regexp regexp -> TermSetClause.expand(regexp, account);
      case Query.Fuzzy fuzzy -> TermSetClause.expand(fuzzy, account);
      case Query.TermRange range -> TermSetClause.expand(range);
      default -> throw new IllegalArgumentException("not a query of terms: " + word.getClass());
    };
  }

  /** Lucene's intervals take no account of lengths or of how rare their words are. */
  float score(float frequency, FieldIndex field, int doc) {
    return spans
        ? Bm25Formula.score(
            weight.weight(),
            frequency,
            Bm25Formula.saturation(
                weight.k1(), weight.b(), weight.averageLength(), field.norm(doc)))
        : weight.weight() * (1 - 1 / (1 + frequency));
  }

  @Override
  @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
    var words = new RuleWord[expansions.size()];
    double[] sizes = new double[words.length];
    for (int i = 0; i < words.length; i++) {
      words[i] = new RuleWord(space);
      expansions
          .get(i)
          .forEach(
              field,
              finder.shape().words().get(i) instanceof Query.Term
                  ? () -> {}
                  : () -> TermSetClause.poll(space, turnIsOver),
              words[i]);
      sizes[i] = (double) words[i].size();
    }
    long estimate = (long) Math.min(scope.segment().size(), finder.shape().need().least(sizes));
    scope.readsText |= estimate > 0 && finder.shape().endsInPassage();
    return estimate == 0 ? null : new RuleMatcher(this, scope.segment(), field, words, estimate);
  }
}
