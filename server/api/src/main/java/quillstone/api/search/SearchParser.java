package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.QueryParser;
import quillstone.api.search.SearchPolicy.Partials;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Values;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/** Reads a search's body and URL. Where both give an option, the URL wins. */
record SearchParser(Mapping declared) {
  /** What {@link SearchPolicy} reads, and options that cannot change an answer. */
  static final String POLICY_PARAMETERS =
      "timeout search_type allow_partial_search_results preference request_cache"
          + " max_concurrent_shard_requests pre_filter_shard_size batched_reduce_size"
          + " ccs_minimize_roundtrips ignore_unavailable allow_no_indices expand_wildcards "
          + UnmappedFields.OPTION;

  static final String PARAMETERS =
      "from size sort track_total_hits typed_keys version " + SourceChoice.PARAMETERS;

  private static final List<String> QUERY_PARAMETERS = List.of(QueryParser.PARAMETERS.split(" "));

  private static final int DEFAULT_SIZE = 20;
  private static final int MAX_WINDOW = 10_000;

  private static final long DEFAULT_COUNT = 10_000;

  private static final long NO_TOTAL = -1;

  SearchRequest search(Parameters url, Options body, SearchPolicy given) {
    Mapping mapping = mappingFor(url, body);
    int from = url.count("from", body.count("from", 0, MAX_WINDOW), MAX_WINDOW);
    int size = url.count("size", body.count("size", DEFAULT_SIZE, MAX_WINDOW), MAX_WINDOW);
    if (from + size > MAX_WINDOW) {
      throw ApiException.badRequest(
          "from + size may be at most " + MAX_WINDOW + ": use [search_after] to page further");
    }
    Sorting sorting = Sorting.parse(mapping, url, body);
    if (sorting.after() != null && from > 0) {
      throw ApiException.badRequest("[from] must be 0 when [search_after] is used");
    }
    List<Aggregation> aggregations = Aggregation.parseAll(mapping, body);
    var facets = new ArrayList<Facet>();
    aggregations.forEach(
        aggregation -> aggregation.facet().ifPresent(facet -> facets.add(facet.in(mapping))));
    Fetch fetch = fetch(mapping, url, body);
    long countUpTo = countUpTo(url, countUpTo(body, DEFAULT_COUNT));
    var parser = new QueryParser(mapping, System.currentTimeMillis());
    var search =
        new Search(
                query(parser, url, body),
                size == 0 ? 0 : from + size,
                sorting.indexedKeys(),
                sorting.after(),
                Math.max(0, countUpTo),
                facets,
                fetch)
            .shownFrom(from);
    if (!sorting.scoreCursor().isEmpty()) {
      search = ScoreCursor.resume(search, sorting.scoreCursor());
    }
    // Every hit shows its version, asked for or not.
    var _ = body.flag("version", true);
    var _ = body.choice("explain", "false");
    SearchPolicy policy = forWalk(given.timedBy(body).timedBy(url).forPageOf(size), sorting, size);
    body.finish();
    return new SearchRequest(
        search,
        from,
        countUpTo != NO_TOTAL,
        sorting,
        aggregations,
        url.flag("typed_keys", false),
        policy,
        parser.refusalIfNoMatch());
  }

  /** The hits that a partial page lacks would be on no later one. */
  private static SearchPolicy forWalk(SearchPolicy policy, Sorting sorting, int size) {
    if (sorting.followsPartial() && policy.partials() != Partials.ALL) {
      throw ApiException.badRequest(
          "[search_after] is from a partial page, whose missing hits no later page would have:"
              + " ask for that page again, or set [allow_partial_search_results] to go on without them");
    }
    if (sorting.after() != null) {
      return policy.narrowedTo(Partials.NONE);
    }
    return size > 0 && sorting.endsWithId() ? policy.narrowedTo(Partials.WITH_A_HIT) : policy;
  }

  /** A search that counts every match and returns none. */
  SearchRequest count(Parameters url, Options body, SearchPolicy policy) {
    var parser = new QueryParser(mappingFor(url, body), System.currentTimeMillis());
    Query query = query(parser, url, body);
    body.finish();
    var search = new Search(query, 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING);
    return new SearchRequest(
        search, 0, true, Sorting.NONE, List.of(), false, policy, parser.refusalIfNoMatch());
  }

  private Mapping mappingFor(Parameters url, Options body) {
    boolean ignore = url.flag(UnmappedFields.OPTION, body.flag(UnmappedFields.OPTION, false));
    return ignore ? declared.allowingUnmapped() : declared;
  }

  private static Fetch fetch(Mapping mapping, Parameters url, Options body) {
    SourceChoice source = SourceChoice.ALL.overriddenBy(body).overriddenBy(url);
    return new Fetch(
        source.wanted(),
        source.includes(),
        source.excludes(),
        Highlights.parse(mapping, body.object("highlight")));
  }

  private static Query query(QueryParser parser, Parameters url, Options body) {
    body.refuseNull("query");
    JsonNode query = body.node("query");
    if (url.text("q") != null) {
      if (query != null) {
        throw ApiException.badRequest("give parameter [q] or a [query] in the body, not both");
      }
      return parser.parse(url);
    }
    for (String name : QUERY_PARAMETERS) {
      if (url.text(name) != null) {
        throw ApiException.badRequest(url.describe(name) + " applies only to parameter [q]");
      }
    }
    return query == null ? new Query.MatchAll() : parser.parse(query);
  }

  private static long countUpTo(Values options, long ifAbsent) {
    return switch (options.text("track_total_hits")) {
      case null -> ifAbsent;
      case "true", "" -> Long.MAX_VALUE;
      case "false" -> NO_TOTAL;
      default -> options.number("track_total_hits", 0, NO_TOTAL, Integer.MAX_VALUE);
    };
  }
}
