package quillstone.api.query;

import static quillstone.api.query.Queries.embed;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.Fields.Leniency;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Values;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query.Boost;

/**
 * {@code query_string} and {@code ?q=}: Lucene's classic grammar, with leaves built as OpenSearch
 * builds them. Where the text names no field, the overrides get the default field, or null if the
 * clause lists {@code fields}.
 */
final class QueryString extends org.apache.lucene.queryparser.classic.QueryParser {
  /** Lucene's codes for {@code OR} before a clause, and for {@code -} or {@code NOT}. */
  private static final int CONJ_OR = 2;

  private static final int MOD_NOT = 10;

  private final Context context;
  private final Fields defaultFields;

  /** Whether each word may be in another field: see {@link LooseWords}. */
  private final boolean loose;

  private final boolean all;
  private final boolean analyzeWildcard;
  private final boolean leadingWildcards;
  private final float tieBreaker;
  private final String quoteSuffix;
  private final DateMath dates;
  private final Fuzziness fuzziness;
  private final MatchMode unquoted;

  /** For the fields that the text itself names, as {@code Re: habeas} does by chance. */
  private final Context ofNames;

  /** The query of the clause being read, if that is several words with no operator between. */
  private @Nullable Query run;

  /** One for each run of plain words. They matter once the query proves to exclude something. */
  private final List<Runnable> wordChecks = new ArrayList<>(0);

  /** By each leaf of a run whose words are alternatives, what to check if that is excluded. */
  private final IdentityHashMap<Query, Runnable> alternativeChecks = new IdentityHashMap<>(0);

  private boolean excludes;

  private final Alternatives alternatives = new Alternatives();

  private QueryString(
      Context context,
      @Nullable String defaultField,
      List<String> specs,
      Values options,
      boolean loose) {
    super(defaultField, null);
    this.context = context;
    this.loose = loose;
    this.defaultFields =
        context.queryStringFields(defaultField == null ? specs : List.of(defaultField), options);
    this.all = Context.isAnd(options, "default_operator");
    this.analyzeWildcard = options.flag("analyze_wildcard", false);
    this.leadingWildcards = options.flag("allow_leading_wildcard", true);
    MatchMode.Type type = MatchMode.Type.of(options);
    this.tieBreaker = type.tieBreaker(options);
    this.fuzziness = Fuzziness.ofQueryString(options);
    // It is on unasked wherever all fields are searched, and must then hide no misspelt name.
    this.ofNames = options.flag("lenient", false) ? context.allowingUnmapped() : context;
    this.quoteSuffix = Context.quoteSuffix(options);
    this.dates =
        DateMath.of(DateFormat.DEFAULT, options.text("time_zone"), context.dates().nowMillis());
    setDefaultOperator(all ? Operator.AND : Operator.OR);
    setSplitOnWhitespace(loose);
    setPhraseSlop(options.count("phrase_slop", 0, Context.MAX_SLOP));
    this.unquoted =
        new MatchMode(
            context.text(),
            dates,
            type,
            tieBreaker,
            all,
            null,
            getPhraseSlop(),
            null,
            fuzziness.limit(),
            null);
  }

  static quillstone.model.search.Query fromClause(Context context, Options options) {
    String given = QueryLimits.checkedText(options.required("query"), "(");
    String text = options.flag("escape", false) ? escape(given) : CurlyQuotes.straighten(given);
    List<String> specs = options.texts("fields");
    String defaultField = options.text("default_field");
    if (defaultField != null && !specs.isEmpty()) {
      throw ApiException.badRequest("[query_string] takes [fields] or [default_field], not both");
    }
    context.beginWords(options);
    // Regular expressions have a bound of their own.
    var _ = options.node("max_determinized_states");
    var _ = options.choice("enable_position_increments", "true");
    String field = defaultField == null && specs.isEmpty() ? unnamed(context) : defaultField;
    return withMinimum(
        new QueryString(context, field, specs, options, LooseWords.areWanted(options))
            .read(options, text),
        Queries.minimumOf(options));
  }

  static quillstone.model.search.Query fromUrl(Context context, Parameters url) {
    return new QueryString(
            context,
            url.text("df") == null ? unnamed(context) : url.text("df"),
            List.of(),
            url,
            /* loose= */ false)
        .read(url, CurlyQuotes.straighten(QueryLimits.checkedText(url.required("q"), "(")));
  }

  private static @Nullable String unnamed(Context context) {
    return context.defaultFields().equals(List.of("*")) ? "*" : null;
  }

  /** Here alone, OpenSearch looks inside boosts for the clauses that the minimum counts. */
  private static quillstone.model.search.Query withMinimum(
      quillstone.model.search.Query query, @Nullable String spec) {
    return query instanceof Boost(var inner, float boost)
        ? new Boost(withMinimum(inner, spec), boost)
        : Queries.withMinimum(query, spec);
  }

  private quillstone.model.search.Query read(Values options, String text) {
    try {
      if (text.isBlank()) {
        if (context.dropped().isInExclusion()) {
          context.dropped().unfit("excludes a query string that is [empty]");
        }
        return Queries.NONE;
      }
      Query parsed = parse(text);
      if (excludes || context.dropped().isInExclusion()) {
        wordChecks.forEach(Runnable::run);
        leavesOf(parsed, context.dropped().isInExclusion())
            .map(alternativeChecks::get)
            .filter(Objects::nonNull)
            .distinct()
            .forEach(Runnable::run);
      }
      return QueryLimits.checkedParse(
          loose ? LooseWords.resolve(context, options, parsed) : parsed);
    } catch (ParseException | IllegalArgumentException e) {
      if (e.getCause() instanceof IndexSearcher.TooManyClauses tooMany) {
        throw tooMany;
      }
      String problem = String.valueOf(e.getMessage()).split("\\RWas expecting", 2)[0];
      throw new ApiException(400, "query_shard_exception", "bad query string: " + problem);
    }
  }

  /** All of them, or else only those that it excludes. */
  private static Stream<Query> leavesOf(Query query, boolean every) {
    return switch (query) {
      case BoostQuery boosted -> leavesOf(boosted.getQuery(), every);
      case BooleanQuery group ->
          group.clauses().stream()
              .flatMap(each -> leavesOf(each.query(), every || each.isProhibited()));
      default -> every ? Stream.of(query) : Stream.empty();
    };
  }

  @Override
  protected @Nullable Query getFieldQuery(@Nullable String name, String text, boolean quoted) {
    if (quoted) {
      return getFieldQuery(name, text, getPhraseSlop());
    }
    if ("_exists_".equals(name)) {
      return exists(text);
    }
    if (name != null && text.length() > 1 && (text.startsWith(">") || text.startsWith("<"))) {
      boolean included = text.length() > 2 && text.charAt(1) == '=';
      String value = text.substring(included ? 2 : 1);
      return text.startsWith(">")
          ? getRangeQuery(name, value, null, included, true)
          : getRangeQuery(name, null, value, true, included);
    }
    Fields fields = fieldsOf(name);
    if (loose) {
      return new LooseWord(context, text, fields, unquoted.search(fields, text));
    }
    Query words = embed(unquoted.search(fields, text));
    if (context.dropped().isStrict()) {
      // Among plain words a stop word is idle, but nobody names a field for nothing.
      Runnable check = () -> fields.checkHasWords(text, /* quoted= */ false);
      wordChecks.add(check);
      if (words == null && name != null && !name.equals(getField())) {
        check.run();
      }
      if (words != null && !all && !unquoted.type().isPhrase()) {
        Runnable each = () -> fields.checkAlternatives(text);
        leavesOf(words, /* every= */ true).forEach(leaf -> alternativeChecks.put(leaf, each));
      }
    }
    run = text.contains(" ") ? words : null;
    return words;
  }

  @Override
  protected @Nullable Query getFieldQuery(@Nullable String name, String text, int slop) {
    if ("_exists_".equals(name)) {
      return exists(text);
    }
    int bounded = Math.clamp(slop, 0, Context.MAX_SLOP);
    Fields fields = fieldsOf(name).withSuffix(context, quoteSuffix);
    fields.checkHasWords(text, /* quoted= */ true);
    return best(fields, text.length(), each -> context.text().phrase(each, text, bounded, dates));
  }

  @Override
  protected @Nullable Query getRangeQuery(
      @Nullable String name,
      @Nullable String from,
      @Nullable String to,
      boolean fromIncluded,
      boolean toIncluded) {
    var lower = new Bound(from, fromIncluded);
    var upper = new Bound(to, toIncluded);
    if (name != null && !name.equals(getField())) {
      context.ranges().checkWritten(name, lower, upper, dates, /* hasFormat= */ false);
    }
    return best(
        fieldsOf(name),
        (from == null ? 0 : from.length()) + (to == null ? 0 : to.length()),
        each -> ValueQueries.range(each, lower.normalized(each), upper.normalized(each), dates));
  }

  @Override
  protected @Nullable Query getPrefixQuery(@Nullable String name, String text) {
    Fields fields = fieldsOf(name);
    if (analyzeWildcard && context.dropped().isStrict()) {
      wordChecks.add(() -> fields.checkHasWords(text, /* quoted= */ false));
    }
    return best(
        fields, text.length(), each -> context.text().prefix(each, text, analyzeWildcard, all));
  }

  @Override
  protected @Nullable Query getWildcardQuery(@Nullable String name, String pattern) {
    if (!pattern.equals("*")) {
      if (!leadingWildcards && (pattern.startsWith("*") || pattern.startsWith("?"))) {
        throw ApiException.badRequest(
            "[allow_leading_wildcard] is false, and so [" + pattern + "] is refused");
      }
      return best(fieldsOf(name), pattern.length(), each -> TextQueries.wildcard(each, pattern));
    }
    if (name == null) {
      return best(defaultFields, 0, each -> ValueQueries.exists(context, each.name()));
    }
    return name.equals("*") ? embed(Queries.ALL) : exists(name);
  }

  @Override
  protected float getFuzzyDistance(Token tilde, String word) {
    return tilde.image.length() == 1
        ? fuzziness.editsOf(word)
        : super.getFuzzyDistance(tilde, word);
  }

  @Override
  protected @Nullable Query getFuzzyQuery(@Nullable String name, String text, float edits) {
    Fuzziness given = fuzziness.withEdits((int) edits);
    return best(fieldsOf(name), text.length(), each -> TextQueries.fuzzy(each, text, given));
  }

  @Override
  protected @Nullable Query getRegexpQuery(@Nullable String name, String text) {
    return best(
        fieldsOf(name),
        text.length(),
        each -> RegularExpressions.typed(context, each, text, Options.empty("query_string")));
  }

  @Override
  protected @Nullable Query getBooleanQuery(List<BooleanClause> read) throws ParseException {
    List<BooleanClause> clauses = groupsAlternatives() ? alternatives.grouped(read) : read;
    return clauses.isEmpty() ? null : Alternatives.allOf(clauses);
  }

  /** As in OpenSearch, each word of a run in one field counts for minimum_should_match. */
  @Override
  protected void addClause(List<BooleanClause> clauses, int conj, int mods, @Nullable Query query) {
    excludes |= mods == MOD_NOT;
    if (groupsAlternatives()) {
      alternatives.add(clauses, conj == CONJ_OR, mods == MOD_NOT, query);
    } else if (query instanceof BooleanQuery words && words.equals(run) && conj == 0 && mods == 0) {
      clauses.addAll(words.clauses());
    } else {
      super.addClause(clauses, conj, mods, query);
    }
    run = null;
  }

  private boolean groupsAlternatives() {
    return all && loose;
  }

  private @Nullable Query exists(String name) {
    return embed(ValueQueries.exists(ofNames, name));
  }

  private Fields fieldsOf(@Nullable String name) {
    return name == null || name.equals(getField())
        ? defaultFields
        : Fields.matching(
            ofNames, List.of(name), Leniency.asked(defaultFields.leniency() != Leniency.NONE));
  }

  private @Nullable Query best(
      Fields fields, int chars, Function<Field, quillstone.model.search.@Nullable Query> build) {
    return embed(fields.best(tieBreaker, chars, build));
  }
}
