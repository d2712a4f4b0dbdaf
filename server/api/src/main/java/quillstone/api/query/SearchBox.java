package quillstone.api.query;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/**
 * {@code search_box}: what a person types or pastes, for the console and {@code quillstone search}.
 * {@link BoxTokenizer} cuts the text, {@link BoxParser} makes a {@link BoxTree} of the tokens, and
 * {@link BoxQueries} builds the query. docs/guides/queries.md has the grammar.
 */
final class SearchBox {
  /** Above any score that words get. */
  private static final float ID_BOOST = 1000;

  private SearchBox() {}

  /**
   * Tells {@code ifNoMatch} what the user is to hear in place of an empty result.
   *
   * @param endClause gets the query of the words, without the id that no field bears on
   */
  static Query fromClause(
      Context context,
      Mapping searched,
      Options options,
      Consumer<ApiException> ifNoMatch,
      UnaryOperator<Query> endClause) {
    String typed = QueryLimits.checkedText(options.required("query"), "(");
    // Connectors give lawyers /5, /s and neglig!. They are off by default so that "Yahoo!" and
    // "+1 555" stay text: turn them on for legal research (journal/proximity.md).
    boolean hasConnectors = options.flag("connectors", false);
    context.beginWords(options);

    var names = new BoxNames(context, searched);
    List<BoxToken> tokens = BoxTokenizer.tokens(typed, names, hasConnectors);
    BoxTree tree = BoxParser.parse(tokens, names, hasConnectors);
    if (tree == null && !typed.isBlank()) {
      tree = BoxTree.Word.plain(typed.strip());
    } else if (tree == null && context.dropped().isInExclusion()) {
      context.dropped().unfit("excludes a search box that is [empty]");
    }
    // Plain words score in all their fields. Whoever names a field gets the best one.
    var queries = new BoxQueries(context, BoxTokenizer.namesField(tokens) ? 0 : 1, ifNoMatch);
    var built = tree == null ? null : queries.of(tree);
    Query words =
        built == null
            ? Queries.NONE
            : QueryLimits.checkedParse(LooseWords.resolveRequired(context, built));
    return orId(endClause.apply(words), typed.strip());
  }

  /** Puts first the document whose id is the whole text, with or without quotes. */
  private static Query orId(Query words, String typed) {
    boolean quoted = typed.length() > 2 && typed.startsWith("\"") && typed.endsWith("\"");
    Query id =
        ValueQueries.ids(
            quoted ? List.of(typed, typed.substring(1, typed.length() - 1)) : List.of(typed));
    return id.equals(Queries.NONE) || typed.equals("*")
        ? words
        : Queries.joined(List.of(words, Queries.boosted(id, ID_BOOST)), false);
  }
}
