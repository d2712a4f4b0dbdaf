package quillstone.api.query;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.search.Query;

/** The options of {@code match}, {@code multi_match} and their forms for phrases and prefixes. */
record MatchClauses(Context context) {
  Query match(String field, Options options) {
    return words(field, MatchMode.Type.BEST_FIELDS, options);
  }

  Query boolPrefix(String field, Options options) {
    return words(field, MatchMode.Type.BOOL_PREFIX, options);
  }

  Query phrase(String field, Options options) {
    return phrase(field, MatchMode.Type.PHRASE, options);
  }

  Query phrasePrefix(String field, Options options) {
    return phrase(field, MatchMode.Type.PHRASE_PREFIX, options);
  }

  /**
   * As in OpenSearch, a phrase has no use for an operator or a minimum, nor the other types for a
   * slop.
   */
  Query multiMatch(Options options) {
    Fields fields = context.analyzedBy(options).fields(options.texts("fields"), options);
    MatchMode.Type type = MatchMode.Type.of(options);
    if (!type.takesFuzziness() && options.text(Fuzziness.OPTION) != null) {
      throw ApiException.badRequest("[fuzziness] cannot go with the type [" + type.spelled() + "]");
    }
    return search(
        fields,
        type,
        type.tieBreaker(options),
        Context.isAnd(options, "operator"),
        Queries.minimumOf(options),
        options.count("slop", 0, Context.MAX_SLOP),
        options);
  }

  private Query words(String field, MatchMode.Type type, Options options) {
    Fields fields =
        Fields.named(context.analyzedBy(options), field, options.flag("lenient", false));
    boolean all = Context.isAnd(options, "operator");
    return search(fields, type, 0, all, Queries.minimumOf(options), 0, options);
  }

  private Query phrase(String field, MatchMode.Type type, Options options) {
    if (options.text(Fuzziness.OPTION) != null) {
      throw ApiException.malformed("[" + options.name() + "] does not support [fuzziness]");
    }
    int slop = options.count("slop", 0, Context.MAX_SLOP);
    return search(
        Fields.named(context.analyzedBy(options), field, false),
        type,
        0,
        false,
        null,
        slop,
        options);
  }

  private Query search(
      Fields fields,
      MatchMode.Type type,
      float tieBreaker,
      boolean all,
      @Nullable String minimum,
      int slop,
      Options options) {
    String text = options.required("query");
    context.beginWords(options);
    var fuzziness = Fuzziness.ofMatch(options);
    boolean allIfNoTerms = options.choice("zero_terms_query", "none", "all").equals("all");
    if (context.dropped().isInExclusion()) {
      if (!allIfNoTerms) {
        fields.checkHasWords(text, type.isPhrase());
      }
      if (!all && !type.isPhrase()) {
        fields.checkAlternatives(text);
      }
    }
    var mode =
        new MatchMode(
            context.text(),
            context.dates(),
            type,
            tieBreaker,
            all,
            minimum,
            slop,
            options.text(Fuzziness.OPTION) == null ? null : fuzziness,
            fuzziness.limit(),
            allIfNoTerms ? Queries.ALL : Queries.NONE);
    return Objects.requireNonNullElse(mode.search(fields, text), Queries.NONE);
  }
}
