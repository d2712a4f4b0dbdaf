package quillstone.api.aggregation;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Query;

/**
 * Where an aggregation stands: within which filters and buckets.
 *
 * @param facets all of the search's so far, which its scopes share
 * @param fields all that those read, shared too
 * @param dates the milliseconds of each date that they name, shared too
 */
record AggregationScope(
    Mapping mapping,
    QueryParser queries,
    long nowMillis,
    boolean typedKeys,
    List<Facet> facets,
    Set<String> fields,
    List<Double> dates,
    List<Query> filters,
    List<Facet> buckets) {
  private static final int MAX_FACETS = 128;
  private static final int MAX_DEPTH = 8;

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
            facets,
            fields,
            dates,
            with(filters, filter),
            buckets);
  }

  AggregationScope within(Facet outer) {
    return new AggregationScope(
        mapping,
        queries,
        nowMillis,
        typedKeys,
        facets,
        fields,
        dates,
        filters,
        with(buckets, outer));
  }

  /** Has the shards count a facet here, and returns its place in the search. */
  int count(Facet own) {
    if (facets.size() == MAX_FACETS) {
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
    if (name.startsWith("_") || (field != null && field.type() == Mapping.Type.TEXT)) {
      throw ApiException.badRequest(
          "cannot aggregate [" + name + "]: use a keyword, date or number field");
    }
    if (field == null) {
      UnmappedFields.requireIgnored(mapping, name);
      return requireNonNullElse(queries.searched().field(name), Mapping.Field.of(name, ifUnmapped));
    }
    if (ifUnmapped.isDate()
        ? !field.type().isDate()
        : !ifUnmapped.isTextual() && field.type().isTextual()) {
      throw ApiException.badRequest(
          "[%s] needs a date%s, not [%s]"
              .formatted(options.name(), ifUnmapped.isDate() ? "" : " or a number", name));
    }
    fields.add(name);
    return field;
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
