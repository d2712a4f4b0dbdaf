package quillstone.api.query;

import java.util.List;
import quillstone.analysis.InvalidValueException;
import quillstone.model.schema.Glob;
import quillstone.model.search.Query;

/** Queries on {@code _index}, which hold for all of an index's documents or for none. */
final class IndexQueries {
  private IndexQueries() {}

  /** As in OpenSearch, a value may be an alias, and may have stars. */
  static Query decided(Query query, List<String> names) {
    return patternsOf(query).stream()
            .map(Glob::new)
            .anyMatch(glob -> names.stream().anyMatch(glob::matches))
        ? Queries.ALL
        : Queries.NONE;
  }

  private static List<String> patternsOf(Query query) {
    return switch (query) {
      case Query.ConstantScore(Query.Term(_, String text)) -> List.of(text);
      case Query.Terms(_, List<String> texts) -> texts;
      case Query.Wildcard(_, String pattern) when !pattern.contains("?") -> List.of(pattern);
      case Query.Exists _ -> List.of("*");
      case Query.MatchNone _ -> List.of();
      default -> throw new InvalidValueException("it takes names, and patterns of them with stars");
    };
  }
}
