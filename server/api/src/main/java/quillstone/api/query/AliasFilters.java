package quillstone.api.query;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.Rescans;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/**
 * Reads the filters of aliases. One may be older than the fields that it names, and it guards
 * documents, so it is refused where a clause could not run as it is written, and shows nothing
 * while {@linkplain DroppedClauses a field's absence} might widen it, or that of a {@linkplain
 * LateFields late field}'s values.
 */
public final class AliasFilters {
  private AliasFilters() {}

  /** Throws whatever a read through an alias with this filter would. */
  public static void requireUsable(Mapping mapping, String filter) {
    var _ = new QueryParser(mapping, System.currentTimeMillis()).limited(Queries.ALL, filter);
  }

  /**
   * Throws unless the mapping can run the filter, now or once it has the fields that this names.
   */
  public static void requireReadable(Mapping mapping, String filter) {
    var _ = read(mapping, filter, System.currentTimeMillis());
  }

  /** Whether both mappings can run the filter, and make the same query of it. */
  public static boolean readsAlike(Mapping one, Mapping other, String filter) {
    long nowMillis = System.currentTimeMillis();
    try {
      return read(one, filter, nowMillis).equals(read(other, filter, nowMillis));
    } catch (ApiException _) {
      return false;
    }
  }

  private static Query read(Mapping mapping, String filter, long nowMillis) {
    if (filter.isEmpty()) {
      return Queries.ALL;
    }
    Query read = Rescans.charged(() -> new QueryParser(mapping, nowMillis).filterOf(filter));
    return limit(Queries.ALL, read, /* secret= */ false);
  }

  /**
   * Gives the later mapping, unless it would spoil a filter that the earlier one can run, or change
   * what that shows.
   */
  public static Mapping requireUnspoilt(Mapping before, Mapping after, Map<String, Alias> aliases) {
    var change = new MappingChange(before, after);
    long nowMillis = System.currentTimeMillis();
    aliases.forEach(
        (name, alias) -> {
          String filter = alias.filter();
          ApiException fault = faultOf(after, filter);
          if (fault == null && keeps(change, filter, nowMillis)) {
            return;
          }
          if (faultOf(before, filter) != null) {
            return;
          }
          if (fault != null) {
            throw ApiException.badRequest(
                "the filter of alias [%s] would not fit the new mapping, so map its fields first: %s"
                    .formatted(name, fault.getMessage()));
          }
          if (!change.keepsSettings() || !awaitsOneOf(before, filter, after.rules().aliases())) {
            throw ApiException.badRequest(
                "these analyzers, field aliases or [default_field] would change what alias [%s] shows: name the fields and the [analyzer] in its filter first, or remove the alias and add it again afterwards"
                    .formatted(name));
          }
        });
    return after;
  }

  private static boolean keeps(MappingChange change, String filter, long nowMillis) {
    try {
      return change.keeps(mapping -> read(mapping, filter, nowMillis));
    } catch (ApiException _) {
      return false;
    }
  }

  /** A field alias may be the very name that a filter has been waiting for. */
  private static boolean awaitsOneOf(Mapping mapping, String filter, Map<String, String> names) {
    var parser = new QueryParser(mapping, System.currentTimeMillis());
    var _ = parser.filterOf(filter);
    return parser.missingNames().stream().anyMatch(names::containsKey);
  }

  /** Throws if documents may have values, by which the filter excludes, that the index lacks. */
  static void requireIndexed(Query filter, Mapping mapping) {
    Set<String> excluding = Exclusions.of(filter);
    LateFields late = excluding.isEmpty() ? LateFields.NONE : LateFields.of(mapping);
    for (String name : excluding) {
      String source = late.feeding(name, mapping);
      if (source != null) {
        throw excludesByLate(name, source);
      }
    }
  }

  /** The fields by which a filter excludes. None if the mapping cannot run it. */
  public static Set<String> exclusionsOf(Mapping mapping, String filter) {
    try {
      return Exclusions.of(new QueryParser(mapping, System.currentTimeMillis()).filterOf(filter));
    } catch (ApiException _) {
      return Set.of();
    }
  }

  /** For a filter that excludes by the named field, which lacks values of the source. */
  public static ApiException excludesByLate(String name, String source) {
    return new ApiException(
        400,
        UnmappedFields.IN_SEARCH,
        "an alias's filter excludes by [%s], and might show what it is to hide, since documents could store [%s] before it was mapped: run _update_by_query on the index itself, with no query"
            .formatted(name, source));
  }

  /** See {@link QueryParser#limited}. */
  static Query limit(Query query, Query filter, boolean secret) {
    return new QueryDraft.Shown(filter, secret)
        .around(
            QueryLimits.normalized(
                () -> new Query.Bool(List.of(query), List.of(), List.of(filter), List.of(), 0)));
  }

  private static @Nullable ApiException faultOf(Mapping mapping, String filter) {
    try {
      requireReadable(mapping, filter);
      return null;
    } catch (ApiException refusal) {
      return refusal;
    }
  }
}
