package quillstone.api.aggregation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.OpenNames;
import quillstone.api.query.QueryParser;
import quillstone.api.search.MappingUnions;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Query;

/**
 * Where an aggregation stands: within which filters and buckets.
 *
 * @param repeats whether the same is counted for an earlier one of some {@code filters}
 */
record AggregationScope(
    Mapping mapping,
    QueryParser queries,
    long nowMillis,
    boolean typedKeys,
    Shared shared,
    boolean repeats,
    List<Query> filters,
    List<Facet> buckets) {
  private static final int MAX_FACETS = 128;
  private static final int MAX_REPEATED_FACETS = 4096;
  private static final int MAX_DEPTH = 8;

  /** What all the scopes of one search have asked for so far. */
  static final class Shared {
    final List<Facet> facets = new ArrayList<>();
    final Set<String> fields = new LinkedHashSet<>();

    /** The milliseconds of each date that they name. */
    final List<Double> dates = new ArrayList<>();

    final List<TopHitsAggregation> topHits = new ArrayList<>();

    /** About the heap of their lists of keys. */
    long listBytes;

    /** Whether a later request may go on from the buckets, or this one does. */
    boolean pages;

    private int unrepeated;
  }

  AggregationScope {
    if (filters.size() + buckets.size() > MAX_DEPTH) {
      throw ApiException.badRequest("aggregations may nest at most " + MAX_DEPTH + " deep");
    }
  }

  AggregationScope filteredBy(Query filter) {
    return filter instanceof Query.MatchAll
        ? this
        : new AggregationScope(
            mapping,
            queries,
            nowMillis,
            typedKeys,
            shared,
            repeats,
            with(filters, filter),
            buckets);
  }

  AggregationScope within(Facet outer) {
    return new AggregationScope(
        mapping, queries, nowMillis, typedKeys, shared, repeats, filters, with(buckets, outer));
  }

  AggregationScope repeated() {
    return new AggregationScope(
        mapping, queries, nowMillis, typedKeys, shared, true, filters, buckets);
  }

  /** Has the shards count a facet here, and returns its place in the search. */
  int count(Facet own) {
    List<Facet> facets = shared.facets;
    if (facets.size() == MAX_REPEATED_FACETS) {
      throw ApiException.badRequest(
          "a search may have %d aggregations, counted once for each of their [filters]"
              .formatted(MAX_REPEATED_FACETS));
    }
    if (!repeats && shared.unrepeated++ == MAX_FACETS) {
      throw ApiException.badRequest(
          "a search may have %d aggregations, counted once for each range or filter that they have or are in"
              .formatted(MAX_FACETS));
    }
    Facet facet = own;
    for (Facet outer : buckets.reversed()) {
      facet = new Facet.Nested(outer, facet);
    }
    for (Query filter : filters.reversed()) {
      facet = new Facet.Filtered(filter, facet);
    }
    facets.add(facet);
    return facets.size() - 1;
  }

  /**
   * The field that the options name. One that the mapping lacks has no values, and this type unless
   * another of the indices has it.
   */
  Mapping.Field field(Options options, Mapping.Type ifUnmapped) {
    String name = options.required("field");
    Mapping.Field field = mapping.field(name);
    // OpenSearch has dropped _type, which opensearch-py's example of facets still names.
    if (name.equals("_type")) {
      return Mapping.Field.of(name, ifUnmapped);
    }
    if (name.startsWith("_")
        || (field != null
            && field.type() == Mapping.Type.TEXT
            && !MappingJson.hasFielddata(field))) {
      throw ApiException.badRequest(
          "cannot aggregate ["
              + name
              + "]: use a keyword, date or number field, or a text with [fielddata]");
    }
    if (field == null) {
      UnmappedFields.requireIgnored(mapping, name);
      OpenNames.note(name);
      Mapping.Field other = queries.searched().field(name);
      return other == null
          ? Mapping.Field.of(name, ifUnmapped)
          : MappingUnions.borrowed(name, other);
    }
    if (ifUnmapped.isDate()
        ? !field.type().isDate()
        : !ifUnmapped.isTextual() && field.type().isTextual()) {
      throw ApiException.badRequest(
          "[%s] needs a date%s, not [%s]"
              .formatted(options.name(), ifUnmapped.isDate() ? "" : " or a number", name));
    }
    shared.fields.add(name);
    return field;
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
