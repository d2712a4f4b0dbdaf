package quillstone.api.search;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.Search;
import quillstone.model.search.Value;

/** One of a collapse's {@code inner_hits}: which hits to show of each group, and how. */
record InnerHits(
    String name,
    int from,
    int size,
    Sorting sorting,
    @Nullable HitFields fields,
    Fetch fetch,
    boolean showsVersions) {
  private static final int DEFAULT_SIZE = 3;
  private static final int MAX_WINDOW = 100;
  private static final Parameters NO_URL = new Parameters(Map.of());

  static InnerHits parse(
      Mapping mapping, QueryParser queries, String field, Options options, int groups) {
    int from = options.count("from", 0, MAX_WINDOW);
    int size = options.count("size", DEFAULT_SIZE, MAX_WINDOW);
    if (from + size > MAX_WINDOW || groups * (from + size) > SearchParser.MAX_WINDOW) {
      throw ApiException.badRequest(
          "from + size of [inner_hits] may be at most %d, and %d over all groups of a page"
              .formatted(MAX_WINDOW, SearchParser.MAX_WINDOW));
    }
    if (options.node("search_after") != null) {
      throw ApiException.malformed("[inner_hits] does not support [search_after]");
    }
    SourceChoice source = SearchParser.source(NO_URL, options);
    HitFields fields = HitFields.parse(mapping, options, source);
    var inner =
        new InnerHits(
            options.text("name", field),
            from,
            size,
            Sorting.parse(mapping, NO_URL, options, /* nowMillis= */ 0),
            fields,
            SearchParser.fetch(
                mapping, queries, fields == null ? source : fields.fetched(mapping), options),
            options.flag("version", true));
    options.finish();
    return inner;
  }

  /** The search that finds them for these groups of the outer search, and counts each group. */
  Search search(SearchRequest request, List<Value> groups) {
    Search outer = request.search();
    Grouping grouping = requireNonNull(request.grouping());
    List<Query> members = List.of(grouping.members(groups));
    UnaryOperator<Query> inGroups =
        query -> new Query.Bool(List.of(query), List.of(), members, List.of(), 0);
    String field = grouping.field().name();
    Query filter = outer.postFilter();
    Facet sizes = new Facet.ByValue(field);
    return new Search(
            inGroups.apply(outer.query()),
            size == 0 ? 0 : groups.size() * (from + size),
            sorting.indexedKeys(),
            null,
            Long.MAX_VALUE,
            List.of(filter == null ? sizes : new Facet.Filtered(filter, sizes)),
            fetch.marking(
                request.unfiltered() == null ? null : inGroups.apply(request.unfiltered())))
        .refinedBy(new Refinement(filter, new Collapse(field, from + size), outer.rescoring()));
  }

  /**
   * What writes the field of each group, from all that its search found.
   *
   * @param place its own among the request's inner hits
   */
  Function<Value, Response.JsonWriter> byGroup(
      SearchPlan plan, int place, Finding.Ranked found, boolean complete) {
    Map<Value, List<Hit>> hits =
        found.hits().stream().collect(Collectors.groupingBy(Collapse::groupOf));
    FacetCounts sizes = found.facets().getFirst();
    Map<Value, Long> totals = sizes.toMap();
    totals.put(new Value.Missing(), found.total() - Arrays.stream(sizes.counts()).sum());
    var writer =
        new HitWriter(
            plan,
            sorting,
            new FieldWriters(plan, own -> own.innerHits(place).fields),
            showsVersions,
            _ -> "");
    return group ->
        json -> {
          json.writeObjectFieldStart(name);
          json.writeObjectFieldStart("hits");
          HitWriter.writeTotal(json, totals.getOrDefault(group, 0L), complete);
          writer.writeAll(json, hits.getOrDefault(group, List.of()), from, null);
          json.writeEndObject();
          json.writeEndObject();
        };
  }
}
