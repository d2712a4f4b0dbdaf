package quillstone.system;

import java.util.List;
import java.util.Map;
import quillstone.model.search.Query;

/** Spells a plain analyzed query as a client would. */
final class QueryJson {
  private QueryJson() {}

  /** A client cannot ask for a phrase with gaps, as the standard analyzer drops no word. */
  static boolean canSpell(Query query) {
    return switch (query) {
      case Query.Phrase phrase -> phrase.positions().getLast() == phrase.terms().size() - 1;
      case Query.Bool bool -> bool.must().stream().allMatch(QueryJson::canSpell);
      default -> true;
    };
  }

  static Map<String, Object> of(Query query) {
    return switch (query) {
      case Query.Term term -> Map.of("term", Map.of(term.field(), term.text()));
      case Query.Phrase phrase ->
          Map.of(
              "match_phrase",
              Map.of(
                  phrase.field(),
                  Map.of("query", String.join(" ", phrase.terms()), "slop", phrase.slop())));
      case Query.Range range ->
          Map.of(
              "range",
              Map.of(
                  range.field(),
                  Map.of("gte", range.min(), "lte", range.max(), "format", "epoch_millis")));
      case Query.Bool bool ->
          Map.of(
              "bool",
              Map.of(
                  "must",
                  all(bool.must()),
                  "should",
                  all(bool.should()),
                  "filter",
                  all(bool.filter())));
      default -> throw new IllegalArgumentException("not a plain query: " + query);
    };
  }

  private static List<Map<String, Object>> all(List<Query> clauses) {
    return clauses.stream().map(QueryJson::of).toList();
  }
}
