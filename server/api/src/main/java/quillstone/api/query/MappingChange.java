package quillstone.api.query;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/**
 * Tells whether two mappings of one index give a query the same meaning. New fields are no change:
 * a pattern is meant to take them in, and they index no document that is older than they are. But
 * both must take in the same ones.
 */
public final class MappingChange {
  private final Mapping one;
  private final Mapping other;
  private final boolean keepsSettings;

  /** They may come in either order. */
  public MappingChange(Mapping one, Mapping other) {
    int shared = Math.min(one.added().size(), other.added().size());
    List<Field> later = laterDefaults(Context.defaultFieldsOf(one), Context.defaultFieldsOf(other));
    this.one = with(one.asOf(shared), later);
    this.other = with(other.asOf(shared), later);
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

  /** For each pattern among default fields that differ, a text that stands for its later fields. */
  private static List<Field> laterDefaults(List<String> some, List<String> others) {
    return some.equals(others)
        ? List.of()
        : Stream.concat(some.stream(), others.stream())
            .map(spec -> spec.split("\\^", 2)[0])
            .filter(name -> name.contains("*"))
            .distinct()
            .map(pattern -> Field.of(pattern, Mapping.Type.TEXT))
            .toList();
  }

  private static Mapping with(Mapping mapping, List<Field> more) {
    return more.isEmpty()
        ? mapping
        : new Mapping(
            Stream.concat(mapping.fields().stream(), more.stream()).toList(),
            mapping.k1(),
            mapping.b(),
            mapping.disabled(),
            mapping.allowsUnmapped(),
            mapping.unindexed(),
            mapping.analysisSettings(),
            mapping.added(),
            mapping.fieldRules(),
            mapping.sort());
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
    return QueryLimits.normalized(() -> new Query.ConstantScore(unboosted(query)));
  }

  private static Query unboosted(Query query) {
    return switch (query) {
      case Query.Boost boost -> unboosted(boost.query());
      case Query.ConstantScore constant -> unboosted(constant.query());
      case Query.DisMax best -> new Query.DisMax(unboosted(best.clauses()), 0);
      case Query.Bool bool ->
          new Query.Bool(
              unboosted(bool.must()),
              unboosted(bool.should()),
              unboosted(bool.filter()),
              unboosted(bool.mustNot()),
              bool.minimumShouldMatch());
      default -> query;
    };
  }

  private static List<Query> unboosted(List<Query> clauses) {
    return clauses.stream().map(MappingChange::unboosted).toList();
  }
}
