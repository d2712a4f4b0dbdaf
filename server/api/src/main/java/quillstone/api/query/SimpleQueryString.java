package quillstone.api.query;

import static quillstone.api.query.Queries.embed;

import java.util.ArrayList;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;

/** {@code simple_query_string}: Lucene's grammar, with leaves built as OpenSearch builds them. */
final class SimpleQueryString extends SimpleQueryParser {
  private final Context context;
  private final boolean loose;
  private final Fields fields;
  private final Fields quotedFields;
  private final boolean all;
  private final boolean analyzeWildcard;
  private final Fuzziness fuzziness;

  private SimpleQueryString(Context context, Options options) {
    super(null, Map.of(), flags(options));
    this.context = context;
    this.loose = LooseWords.areWanted(options);
    this.fields = context.queryStringFields(options.texts("fields"), options);
    this.quotedFields = fields.withSuffix(context, Context.quoteSuffix(options));
    this.all = Context.isAnd(options, "default_operator");
    this.analyzeWildcard = options.flag("analyze_wildcard", false);
    this.fuzziness = Fuzziness.ofQueryString(options);
    setDefaultOperator(all ? Occur.MUST : Occur.SHOULD);
  }

  static quillstone.model.search.Query fromClause(Context context, Options options) {
    context.beginWords(options);
    String text = QueryLimits.checkedText(options.required("query"), "(|+");
    String plain = (flags(options) & PHRASE_OPERATOR) == 0 ? text : CurlyQuotes.straighten(text);
    var parser = new SimpleQueryString(context, options);
    Query parsed = parser.parse(plain);
    if (context.dropped().isStrict() && !parser.loose) {
      if (context.dropped().isInExclusion()) {
        parser.fields.checkHasWords(plain, /* quoted= */ false);
      }
      parser.checkExcluded(parser.new Outline().parse(plain), context.dropped().isInExclusion());
    }
    return Queries.withMinimum(
        QueryLimits.checkedParse(
            parser.loose ? LooseWords.resolve(context, options, parsed) : parsed),
        Queries.minimumOf(options));
  }

  /**
   * Lucene's parser leaves no trace of a word that it has dropped. This one keeps each that will be
   * analyzed, as a term.
   */
  private final class Outline extends SimpleQueryParser {
    Outline() {
      super(null, Map.of(), SimpleQueryString.this.flags);
      setDefaultOperator(SimpleQueryString.this.getDefaultOperator());
    }

    @Override
    protected Query newDefaultQuery(String text) {
      return new TermQuery(new Term("", text));
    }

    @Override
    protected Query newPrefixQuery(String text) {
      return analyzeWildcard ? newDefaultQuery(text) : MatchNoDocsQuery.INSTANCE;
    }

    @Override
    protected Query newPhraseQuery(String text, int slop) {
      return MatchNoDocsQuery.INSTANCE;
    }

    @Override
    protected Query newFuzzyQuery(String text, int edits) {
      return MatchNoDocsQuery.INSTANCE;
    }
  }

  /** A stop word is idle only where something else is required with it. */
  private void checkExcluded(Query outline, boolean excluded) {
    if (excluded && outline instanceof TermQuery word) {
      fields.checkHasWords(word.getTerm().text(), /* quoted= */ false);
      if (!all) {
        fields.checkAlternatives(word.getTerm().text());
      }
    } else if (outline instanceof BooleanQuery group) {
      var together = new ArrayList<String>();
      boolean demandsMore = false;
      for (BooleanClause clause : group) {
        if (clause.isRequired() && clause.query() instanceof TermQuery word) {
          together.add(word.getTerm().text());
        } else {
          checkExcluded(clause.query(), excluded || clause.isProhibited());
          demandsMore |= clause.isRequired() && !isNegation(clause.query());
        }
      }
      if (excluded && !together.isEmpty() && !demandsMore) {
        fields.checkHasWords(String.join(" ", together), /* quoted= */ false);
      }
    }
  }

  private static boolean isNegation(Query outline) {
    return outline instanceof BooleanQuery group && !group.getClauses(Occur.MUST_NOT).isEmpty();
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    var words =
        fields.best(
            1, text.length(), field -> context.text().words(field, text, all, context.dates()));
    return loose ? new LooseWord(context, text, fields, words) : embed(words);
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    quotedFields.checkHasWords(text, /* quoted= */ true);
    int bounded = Math.min(slop, Context.MAX_SLOP);
    return embed(
        quotedFields.best(
            0,
            text.length(),
            field -> context.text().phrase(field, text, bounded, context.dates())));
  }

  @Override
  protected @Nullable Query newPrefixQuery(String text) {
    return embed(
        fields.best(
            1, text.length(), field -> context.text().prefix(field, text, analyzeWildcard, all)));
  }

  @Override
  protected @Nullable Query newFuzzyQuery(String text, int edits) {
    Fuzziness given = fuzziness.withEdits(edits);
    return embed(fields.best(1, text.length(), field -> TextQueries.fuzzy(field, text, given)));
  }

  private static int flags(Options options) {
    String names = options.text("flags");
    if (names == null) {
      return -1;
    }
    if (names.matches("-?\\d{1,9}")) {
      return Integer.parseInt(names);
    }
    int flags = 0;
    for (String name : names.toUpperCase(Locale.ROOT).split("\\|", -1)) {
      flags |=
          switch (name.trim()) {
            case "ALL" -> -1;
            case "NONE" -> 0;
            case "AND" -> AND_OPERATOR;
            case "OR" -> OR_OPERATOR;
            case "NOT" -> NOT_OPERATOR;
            case "PREFIX" -> PREFIX_OPERATOR;
            case "PHRASE" -> PHRASE_OPERATOR;
            case "PRECEDENCE" -> PRECEDENCE_OPERATORS;
            case "ESCAPE" -> ESCAPE_OPERATOR;
            case "WHITESPACE" -> WHITESPACE_OPERATOR;
            case "FUZZY" -> FUZZY_OPERATOR;
            case "NEAR", "SLOP" -> NEAR_OPERATOR;
            default -> throw options.invalid("flags", "names such as OR|AND|PREFIX");
          };
    }
    return flags;
  }
}
