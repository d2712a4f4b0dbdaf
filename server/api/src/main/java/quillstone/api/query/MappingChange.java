package quillstone.api.query;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/**
 * Tells whether two mappings of one index give a query the same meaning. New fields are no change:
 * a pattern is meant to take them in, and they index no document that is older than they are.
 */
public final class MappingChange {
  private final Mapping one;
  private final Mapping other;
  private final boolean keepsSettings;

  /** They may come in either order. */
  public MappingChange(Mapping one, Mapping other) {
    int shared = Math.min(one.added().size(), other.added().size());
    this.one = one.asOf(shared);
    this.other = other.asOf(shared);
    keepsSettings = settingsOf(this.one).equals(settingsOf(this.other));
  }

  /** Whether the query that is read matches the same by both. It passes any refusal on. */
  public boolean keeps(Function<Mapping, Query> read) {
    return (keepsSettings && one.rules().aliases().equals(other.rules().aliases()))
        || unscored(read.apply(one)).equals(unscored(read.apply(other)));
  }

  /** Whether they differ in nothing that bears on a query, except for their field aliases. */
  boolean keepsSettings() {
    return keepsSettings;
  }

  private static List<?> settingsOf(Mapping mapping) {
    return List.of(
        mapping.rules().defaultFields(),
        mapping.analysisSettings(),
        mapping.fields().stream()
            .map(field -> Arrays.asList(field.searchAnalyzer(), field.quoteAnalyzer()))
            .toList());
  }

  private static Query unscored(Query query) {
    return QueryLimits.normalized(() -> new Query.ConstantScore(query));
  }
}
