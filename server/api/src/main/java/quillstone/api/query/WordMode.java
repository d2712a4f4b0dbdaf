package quillstone.api.query;

import java.util.function.Function;
import quillstone.http.Values;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;

/** How a query string takes the words that stand in it with no field and no quotes. */
enum WordMode {
  /** As OpenSearch does. */
  STANDARD,
  /** Each word by itself, in whichever field has it. */
  EACH,
  /** The same, but for words that the index may omit: to require "§" would find nothing. */
  EACH_INDEXED;

  /** Parses in the mode that {@code words_in_any_field} asks for. */
  static Query parse(Values options, Function<WordMode, Query> parse) {
    if (!options.flag("words_in_any_field", false)) {
      return parse.apply(STANDARD);
    }
    Query query = parse.apply(EACH_INDEXED);
    return LuceneRewrite.of(query) instanceof Query.MatchNone ? parse.apply(EACH) : query;
  }

  boolean skips(String word, Fields fields) {
    return this == EACH_INDEXED && fields.mayOmit(word);
  }
}
