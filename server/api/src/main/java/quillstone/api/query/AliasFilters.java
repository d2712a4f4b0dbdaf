package quillstone.api.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/**
 * Reads the filters of aliases. One may be older than the fields that it names, and it guards
 * documents, so it is refused where a field's type would change its meaning, and shows nothing
 * while {@linkplain MissingFields a field's absence} might widen it, or that of a {@linkplain
 * LateFields late field}'s values.
 */
public final class AliasFilters {
  private static final Pattern DATE_MATH = Pattern.compile("(?i)now([-+/].*)?|\\d.*\\|\\|.*");
  private static final Pattern DATE_OR_NUMBER = Pattern.compile("[-+]?\\d.*");

  private AliasFilters() {}

  /** Throws unless the mapping has the fields that the filter needs. */
  public static void requireUsable(Mapping mapping, String filter) {
    if (!filter.isEmpty()) {
      var parser = new QueryParser(mapping, System.currentTimeMillis());
      var _ = limit(Queries.ALL, parser.filterOf(filter), /* secret= */ false);
      parser.requireFilterFields();
    }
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
    return filter.isEmpty()
        ? Queries.ALL
        : limit(
            Queries.ALL, new QueryParser(mapping, nowMillis).filterOf(filter), /* secret= */ false);
  }

  /** Gives the later mapping, unless it would spoil a filter that the earlier one can run. */
  public static Mapping requireUnspoilt(Mapping before, Mapping after, Map<String, Alias> aliases) {
    aliases.forEach(
        (name, alias) -> {
          ApiException fault = faultOf(after, alias.filter());
          if (fault != null && faultOf(before, alias.filter()) == null) {
            throw ApiException.badRequest(
                "the filter of alias [%s] would not fit the new mapping, so map its fields first: %s"
                    .formatted(name, fault.getMessage()));
          }
          if (fault == null
              && !before.rules().defaultFields().equals(after.rules().defaultFields())
              && !readsAlike(before, after, alias.filter())) {
            throw ApiException.badRequest(
                "this [default_field] would change what alias [%s] shows: name the fields in its filter first"
                    .formatted(name));
          }
        });
    return after;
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

  static Query parse(String json, Context context, Function<JsonNode, Query> parser) {
    JsonNode clause =
        Options.parse("alias", ("{\"filter\":" + json + "}").getBytes(UTF_8))
            .requiredNode("filter");
    Query filter =
        context
            .expansion()
            .checkingRanges(
                range -> check(range, context.mapping()),
                () -> QueryLimits.normalized(() -> parser.apply(clause)));
    checkRanges(filter, context.mapping());
    return filter;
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

  /** These leave no trace in the query: each would just match nothing, or drop its format. */
  private static void check(FieldExpansion.NamedRange range, Mapping mapping) {
    Field field = mapping.field(range.name());
    if (field == null) {
      String within = range.name() + ".";
      if (mapping.fields().stream().anyMatch(each -> each.name().startsWith(within))) {
        throw mistyped(range.name(), "a bound, so that field must not be an object");
      }
    } else if (range.hasFormat() && field.type().isTextual()) {
      throw mistyped(range.name(), "a bound that has a [format], so that field must be a date");
    } else {
      try {
        var _ = ValueQueries.range(field, range.from(), range.to(), range.dates());
      } catch (InvalidValueException unfit) {
        throw mistyped(range.name(), "a bound that does not fit it: " + unfit.getMessage());
      }
    }
  }

  private static ApiException mistyped(String field, String bound) {
    return new ApiException(
        400,
        "alias_filter_parsing_exception",
        "an alias's filter compares [%s] with %s".formatted(field, bound));
  }

  private static void checkRanges(Query query, Mapping mapping) {
    switch (query) {
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter(), bool.mustNot())
              .flatMap(List::stream)
              .forEach(clause -> checkRanges(clause, mapping));
      case Query.DisMax best -> best.clauses().forEach(clause -> checkRanges(clause, mapping));
      case Query.Boost boost -> checkRanges(boost.query(), mapping);
      case Query.ConstantScore constant -> checkRanges(constant.query(), mapping);
      case Query.TermRange range -> {
        Field field = requireNonNull(mapping.field(range.field()));
        checkBound(field, range.from());
        checkBound(field, range.to());
      }
      default -> {}
    }
  }

  /** Every digit sorts before the word "now", and a text is in a range if any of its words is. */
  private static void checkBound(Field field, @Nullable String bound) {
    if (bound == null) {
      return;
    }
    boolean isMath = DATE_MATH.matcher(bound).matches();
    if (isMath || (field.type() == Mapping.Type.TEXT && DATE_OR_NUMBER.matcher(bound).matches())) {
      throw mistyped(
          field.name(),
          "[%s], so that field must be a %s"
              .formatted(bound, isMath ? "date" : "date, a number or a keyword"));
    }
  }
}
