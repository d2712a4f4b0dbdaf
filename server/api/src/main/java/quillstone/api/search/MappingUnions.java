package quillstone.api.search;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import quillstone.api.index.Index;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.Mapping;

/** The mappings by which a request to several indices is checked. */
public final class MappingUnions {
  private MappingUnions() {}

  /** Which names an index lets a search use, though it does not index them. */
  private record Leniency(boolean allowsUnmapped, FieldRules rules, List<Mapping.Field> unindexed) {
    static final Leniency ANY = new Leniency(true, FieldRules.NONE, List.of());

    static Leniency of(Mapping mapping) {
      return mapping.allowsUnmapped()
          ? ANY
          : new Leniency(false, mapping.rules(), mapping.unindexed());
    }

    Mapping over(
        Map<String, Mapping.Field> fields, List<String> disabled, Map<String, String> aliases) {
      var indexed = new LinkedHashMap<>(fields);
      unindexed.forEach(field -> indexed.remove(field.name()));
      return new Mapping(
          List.copyOf(indexed.values()),
          Mapping.DEFAULT.k1(),
          Mapping.DEFAULT.b(),
          disabled,
          allowsUnmapped,
          unindexed,
          "",
          List.of(),
          rules.withAliases(aliases));
    }
  }

  /** Another index's field, under a name by which an index that lacks it finds no values. */
  public static Mapping.Field borrowed(String name, Mapping.Field other) {
    return other.name().equals(name)
        ? other
        : new Mapping.Field(
            name,
            name,
            other.type(),
            other.analysis(),
            other.ignoreAbove(),
            other.format(),
            other.ignoreMalformed(),
            other.nullValue(),
            List.of(),
            other.leadingWildcards(),
            other.tuning(),
            other.analyzer(),
            other.searchAnalyzer(),
            other.quoteAnalyzer(),
            other.distinctTerms());
  }

  /**
   * The fields of all the indices, under each of their rules. The first has every field. Each is
   * built only when it is taken, since all together may not fit the heap.
   */
  public static Iterator<Mapping> of(List<Index> indices) {
    var fields = new LinkedHashMap<String, Mapping.Field>();
    var disabled = new LinkedHashSet<String>();
    var aliases = new LinkedHashMap<String, String>();
    var leniencies = new LinkedHashSet<Leniency>();
    for (Index index : indices) {
      Mapping mapping = index.spec().mapping();
      mapping.fields().forEach(field -> fields.putIfAbsent(field.name(), field));
      mapping.rules().aliases().forEach(aliases::putIfAbsent);
      disabled.addAll(mapping.disabled());
      leniencies.add(Leniency.of(mapping));
    }
    for (Index index : indices) {
      Mapping own = index.spec().mapping();
      own.rules()
          .aliases()
          .forEach(
              (alias, target) -> {
                // Another index's field of the target's name says nothing about the alias.
                Mapping.Field meant = own.field(target);
                Mapping.Field first = fields.get(target);
                if (meant != null
                    && first != null
                    && !fields.containsKey(alias)
                    && (meant.type() != first.type() || !meant.format().equals(first.format()))) {
                  fields.put(alias, borrowed(alias, meant));
                  aliases.remove(alias);
                }
              });
    }
    if (leniencies.isEmpty()
        || leniencies.getFirst().unindexed().stream()
            .anyMatch(field -> fields.containsKey(field.name()))) {
      leniencies.addFirst(Leniency.ANY);
    }
    return leniencies.stream()
        .map(each -> each.over(fields, List.copyOf(disabled), aliases))
        .iterator();
  }
}
