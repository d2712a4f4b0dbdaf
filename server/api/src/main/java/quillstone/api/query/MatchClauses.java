package quillstone.api.query;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.model.search.Query;

/** The options of {@code match}, {@code match_phrase} and {@code multi_match}. */
record MatchClauses(Context context) {
  Query match(String field, Options options) {
    return words(Fields.named(context, field, options.flag("lenient", false)), 0, options);
  }

  Query phrase(String field, Options options) {
    return phrase(Fields.named(context, field, false), 0, options);
  }

  Query multiMatch(Options options) {
    Fields fields = context.fields(options.texts("fields"), options);
    String type = options.choice("type", "best_fields", "most_fields", "phrase");
    float tieBreaker = options.real("tie_breaker", type.equals("most_fields") ? 1 : 0, 1);
    // As in OpenSearch, a phrase has no use for an operator or a minimum, nor the other types for a
    // slop.
    var _ = Queries.minimumOf(options);
    var _ = Context.isAnd(options, "operator");
    var _ = options.count("slop", 0, Context.MAX_SLOP);
    return type.equals("phrase")
        ? phrase(fields, tieBreaker, options)
        : words(fields, tieBreaker, options);
  }

  private Query words(Fields fields, float tieBreaker, Options options) {
    String text = options.required("query");
    boolean all = Context.isAnd(options, "operator");
    String minimum = Queries.minimumOf(options);
    Query ifNoTerms = ifNoTerms(options);
    return orNone(
        fields.best(
            tieBreaker,
            text.length(),
            field -> {
              Query query = context.text().words(field, text, all, context.dates());
              return query == null ? ifNoTerms : Queries.withMinimum(query, minimum);
            }));
  }

  private Query phrase(Fields fields, float tieBreaker, Options options) {
    String text = options.required("query");
    int slop = options.count("slop", 0, Context.MAX_SLOP);
    Query ifNoTerms = ifNoTerms(options);
    return orNone(
        fields.best(
            tieBreaker,
            text.length(),
            field ->
                Objects.requireNonNullElse(
                    context.text().phrase(field, text, slop, context.dates()), ifNoTerms)));
  }

  private Query ifNoTerms(Options options) {
    context.beginWords(options);
    boolean all = options.choice("zero_terms_query", "none", "all").equals("all");
    return all ? Queries.ALL : Queries.NONE;
  }

  private static Query orNone(@Nullable Query query) {
    return Objects.requireNonNullElse(query, Queries.NONE);
  }
}
