package quillstone.api.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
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

/**
 * One of a collapse's {@code inner_hits}, or a {@code top_hits}: which hits to show of each group,
 * and how.
 */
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
          "from + size of [%s] may be at most %d, and %d over all groups of a page"
              .formatted(options.name(), MAX_WINDOW, SearchParser.MAX_WINDOW));
    }
    if (options.node("search_after") != null) {
      throw ApiException.malformed("[" + options.name() + "] does not support [search_after]");
    }
    SourceChoice source = SearchParser.source(NO_URL, options);
    HitFields fields = HitFields.parse(mapping, options, source);
    var inner =
        new InnerHits(
            options.text("name", field),
            from,
            size,
            Sorting.parse(mapping, queries.searched(), NO_URL, options, /* nowMillis= */ 0),
            fields,
            SearchParser.fetch(
                mapping, queries, fields == null ? source : fields.fetched(mapping), options),
            options.flag("version", true));
    var _ = options.choice("explain", "false");
    var _ = options.choice("ignore_unmapped", "false", "true");
    options.finish();
    return inner;
  }

  /** How many hits must be found for one group. */
  int limit() {
    return size == 0 ? 0 : from + size;
  }

  /** The search that finds them among the outer search's matches that pass some filters. */
  Search searchWithin(SearchRequest request, List<Query> filters) {
    Search outer = request.search();
    Query query = new Query.Bool(List.of(outer.query()), List.of(), filters, List.of(), 0);
    Fetch text = fetch.marking(requireNonNullElse(request.unfiltered(), outer.query()));
    // By these a percolation tells whether a saved search has been edited since it was tried.
    text = outer.fetch().revisions() ? text.withRevisions(true) : text;
    return new Search(query, limit(), sorting.indexedKeys(), null, 0, List.of(), text)
        .refinedBy(
            outer.rescoring() == null ? null : new Refinement(null, null, outer.rescoring()));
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
            groups.size() * limit(),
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
    HitWriter writer = writer(plan, own -> own.innerHits(place));
    return group ->
        json -> {
          json.writeObjectFieldStart(name);
          write(
              json,
              writer,
              hits.getOrDefault(group, List.of()),
              totals.getOrDefault(group, 0L),
              complete);
          json.writeEndObject();
        };
  }

  /** It takes the same options as each index reads them. */
  HitWriter writer(SearchPlan plan, Function<SearchRequest, InnerHits> asReadBy) {
    var writers = new FieldWriters(plan, own -> asReadBy.apply(own).fields);
    return new HitWriter(
        plan,
        sorting,
        own -> asReadBy.apply(own).sorting,
        writers,
        showsVersions,
        fetch.revisions(),
        _ -> "",
        plan.notes());
  }

  /** Writes the field {@code hits} of one group. */
  void write(JsonGenerator json, HitWriter writer, List<Hit> hits, long total, boolean complete)
      throws IOException {
    json.writeObjectFieldStart("hits");
    HitWriter.writeTotal(json, total, complete);
    writer.writeAll(json, hits, from, null);
    json.writeEndObject();
  }
}
