package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.aggregation.SearchAggregations;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.LikenessSource;
import quillstone.api.query.QueryParser;
import quillstone.api.query.RegularExpressions;
import quillstone.api.search.SearchPolicy.Partials;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Values;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;

/**
 * Reads a search's body and URL. Where both give an option, the URL wins.
 *
 * @param index gives the name of the one that it reads for, and then its aliases
 * @param searched has the fields of all the indices that the request names
 * @param filter the JSON of a query that every hit must match too, or empty
 * @param secret whether what that hides must count for nothing in scores
 * @param clockMillis this node's time, read once for all those indices
 * @param catalog in which the names were looked up, or null if the request can have no slice
 */
record SearchParser(
    Supplier<List<String>> index,
    Mapping declared,
    Mapping searched,
    String filter,
    boolean secret,
    RegularExpressions regexps,
    LikenessSource likenesses,
    long clockMillis,
    @Nullable CollectionCatalog catalog) {
  /** What {@link SearchPolicy} reads, and options that cannot change an answer. */
  static final String POLICY_PARAMETERS =
      "timeout search_type allow_partial_search_results preference routing request_cache"
          + " max_concurrent_shard_requests pre_filter_shard_size batched_reduce_size"
          + " ccs_minimize_roundtrips ignore_unavailable allow_no_indices expand_wildcards "
          + UnmappedFields.OPTION;

  static final String PARAMETERS =
      "from size sort track_total_hits typed_keys version scroll stored_fields seq_no_primary_term "
          + SourceChoice.PARAMETERS;

  /**
   * OpenSearch's older Java client sends it with every search, and cannot read a hit's {@code
   * _shard}. No release that promised that member took this parameter.
   */
  static final String OF_HIGH_LEVEL_CLIENT = "ignore_throttled";

  private static final String SEQ_NO = "seq_no_primary_term";
  private static final List<String> QUERY_PARAMETERS = List.of(QueryParser.PARAMETERS.split(" "));

  private static final int DEFAULT_SIZE = 20;
  static final int MAX_WINDOW = 10_000;

  private static final long DEFAULT_COUNT = 10_000;

  private static final long COUNT_ALL = Long.MAX_VALUE;
  private static final long NO_TOTAL = -1;

  /** One late page would end an export, so the smallest gets the time of so many hits. */
  private static final int EXPORTED_HITS = 1000;

  private static final String STORED = "stored_fields";

  /** For a search of one index. */
  SearchParser(
      Supplier<List<String>> index,
      Mapping declared,
      String filter,
      boolean secret,
      RegularExpressions regexps,
      LikenessSource likenesses) {
    this(
        index,
        declared,
        declared,
        filter,
        secret,
        regexps,
        likenesses,
        System.currentTimeMillis(),
        null);
  }

  /** The same for one of a request's several searches. */
  SearchParser sharing(RegularExpressions ofRequest) {
    return new SearchParser(
        index, declared, searched, filter, secret, ofRequest, likenesses, clockMillis, catalog);
  }

  SearchParser in(CollectionCatalog names) {
    return new SearchParser(
        index, declared, searched, filter, secret, regexps, likenesses, clockMillis, names);
  }

  /** Reads a search, or one page of the scroll whose search it is. */
  SearchRequest search(
      Parameters url, Options body, SearchPolicy given, @Nullable ScrollId scroll) {
    Mapping mapping = mappingFor(url, body);
    int from = url.count("from", body.count("from", 0, MAX_WINDOW), MAX_WINDOW);
    int size = sizeOf(url, body);
    if (from + size > MAX_WINDOW) {
      throw ApiException.badRequest(
          "from + size may be at most " + MAX_WINDOW + ": use [search_after] to page further");
    }
    Sorting sorting = Sorting.parse(mapping, searched, url, body, clockMillis);
    if (sorting.after() != null && from > 0) {
      throw ApiException.badRequest("[from] must be 0 when [search_after] is used");
    }
    PitId pit = PitId.of(body);
    long nowMillis = pit == null ? clockMillis : pit.nowMillis();
    nowMillis = scroll == null ? nowMillis : scroll.nowMillis();
    var parser = new QueryParser(mapping, nowMillis, regexps, likenesses).among(searched).on(index);
    var aggregations =
        SearchAggregations.parse(mapping, parser, nowMillis, url.flag("typed_keys", false), body);
    long countUpTo = countUpTo(url, countUpTo(body, DEFAULT_COUNT));
    boolean showTotal = countUpTo != NO_TOTAL;
    if (scroll != null) {
      if (from > 0 || size == 0 || sorting.after() != null || pit != null) {
        throw ApiException.badRequest(
            "[scroll] cannot go with [from], a [size] of 0, [search_after] or [pit]");
      }
      sorting = sorting.forScroll(scroll.after(), nowMillis);
      // The count says whether the matches can be listed, and the list's length is the total.
      countUpTo = scroll.isOpening() ? COUNT_ALL : 0;
      aggregations = scroll.isOpening() ? aggregations : SearchAggregations.NONE;
    }
    var topHits = new ArrayList<InnerHits>(0);
    // Within filters, the same options stand once for each.
    var readTopHits = new IdentityHashMap<JsonNode, InnerHits>(0);
    for (JsonNode options : aggregations.topHits()) {
      if (scroll != null) {
        throw ApiException.badRequest("[top_hits] cannot go with [scroll]");
      }
      topHits.add(
          readTopHits.computeIfAbsent(
              options,
              _ -> InnerHits.parse(mapping, parser, "", Options.of("top_hits", options), 1)));
    }
    SourceChoice source = source(url, body);
    HitFields fields = HitFields.parse(mapping, body, source);

    Grouping grouping = Grouping.parse(mapping, parser, body, size);
    if (grouping != null) {
      grouping.requirePageable(sorting, scroll != null);
      fields = fields == null ? null : fields.with(grouping.field());
    }
    boolean isWalk = scroll != null || pit != null;
    boolean listed = scroll != null && scroll.place() != null;
    Query asked = query(parser, url, body, listed);
    if (parser.shufflesByTime()
        && !isWalk
        && sorting.after() != null
        && sorting.keys().stream().anyMatch(key -> key.name().equals(SortKey.SCORE))) {
      throw ApiException.badRequest(
          "each page would have another order: give [random_score] a [seed], and start at the first page");
    }
    Query unfiltered = filter.isEmpty() ? null : asked;
    boolean showsRevisions = url.flag(SEQ_NO, body.flag(SEQ_NO, false));
    var search =
        new Search(
                limited(asked),
                size == 0 ? 0 : from + size,
                sorting.indexedKeys(),
                listed ? null : sorting.after(),
                Math.max(0, countUpTo),
                aggregations.facets(),
                fetch(mapping, parser, fields == null ? source : fields.fetched(mapping), body)
                    .marking(unfiltered)
                    .withRevisions(showsRevisions))
            .shownFrom(from)
            .refinedBy(refinement(parser, body, grouping, listed))
            .within(Slices.of(body, scroll, pit, index, catalog));
    if (!sorting.scoreCursor().isEmpty() && !parser.isProvisional()) {
      try {
        search = scoredAsBefore(search, sorting.scoreCursor(), url, body, nowMillis, listed);
      } catch (ApiException otherWords) {
        // The order of a list no longer rests on scores.
        if (!listed) {
          throw otherWords;
        }
      }
    }
    // Helpers give the hits of an export to _bulk, where a version would be a condition.
    boolean showsVersions = url.flag("version", body.flag("version", !isWalk));
    var _ = body.choice("explain", "false");
    SearchPolicy policy =
        forPage(given.timedBy(body).timedBy(url), sorting, size, isWalk, aggregations.pages());
    body.finish();
    if (parser.percolates()) {
      if (grouping != null) {
        throw ApiException.badRequest("[collapse] cannot go with [percolate]");
      }
      // The alerts that a partial answer lacks would never be sent.
      policy = policy.narrowedTo(Partials.NONE);
      search = search.fetching(search.fetch().withRevisions(true));
    }
    return new SearchRequest(
        search,
        from,
        showTotal,
        showsVersions,
        showsRevisions,
        url.text(OF_HIGH_LEVEL_CLIENT) == null,
        sorting,
        aggregations,
        policy,
        listed ? null : parser.refusalIfNoMatch(),
        fields,
        scroll,
        pit,
        grouping,
        topHits,
        unfiltered,
        List.of());
  }

  /**
   * A later page matches by today's fields, and is scored by those that the first page knew. Even a
   * clause that matches nothing changes the order in which the others' scores are rounded.
   */
  private Search scoredAsBefore(
      Search search, String cursor, Parameters url, Options body, long nowMillis, boolean listed) {
    int known = ScoreCursor.fieldsKnownTo(cursor, search, declared);
    if (known == declared.added().size()) {
      return ScoreCursor.resume(search, cursor);
    }
    var parser =
        new QueryParser(declared.asOf(known).allowingUnmapped(), nowMillis, regexps, likenesses)
            .among(searched)
            .on(index);
    Query first = limited(query(parser, url, body, listed));
    if (first.equals(search.query())) {
      return ScoreCursor.resume(search, cursor);
    }
    return parser.isProvisional()
        ? search
        : ScoreCursor.resume(search.matching(first), cursor)
            .matching(
                new Query.Bool(List.of(), List.of(first), List.of(search.query()), List.of(), 0));
  }

  private static @Nullable Refinement refinement(
      QueryParser parser, Options body, @Nullable Grouping grouping, boolean listed) {
    Query asked = postFilter(parser, body);
    Query filter = listed ? null : asked;
    return filter == null && grouping == null && parser.rescoring() == null
        ? null
        : new Refinement(
            filter,
            grouping == null ? null : new Collapse(grouping.field().name(), 1),
            parser.rescoring());
  }

  private static @Nullable Query postFilter(QueryParser parser, Options body) {
    JsonNode node = body.node("post_filter");
    if (node == null || (node.isObject() && node.isEmpty())) {
      return null;
    }
    Query filter = parser.parseUnscored("post_filter", node);
    return filter instanceof Query.MatchAll ? null : filter;
  }

  private static int sizeOf(Parameters url, Options body) {
    return url.count("size", body.count("size", DEFAULT_SIZE, MAX_WINDOW), MAX_WINDOW);
  }

  /** The most time that {@link #search} can give it, whatever the mapping. */
  static Duration longestTimeout(Parameters url, Options body, SearchPolicy given) {
    return longestTimeout(
        url, body, given, url.text(ScrollId.PARAMETER) != null || body.node("pit") != null);
  }

  static Duration longestTimeout(Parameters url, Options body, SearchPolicy given, boolean isWalk) {
    boolean mayExport = isWalk || url.text("sort") != null || body.node("sort") != null;
    int size = Math.max(sizeOf(url, body), mayExport ? EXPORTED_HITS : 0);
    return given.timedBy(body).timedBy(url).forPageOf(size).timeout();
  }

  /** The hits that a partial page lacks would be on no later one. */
  private static SearchPolicy forPage(
      SearchPolicy given, Sorting sorting, int size, boolean isWalk, boolean pagesBuckets) {
    if (sorting.followsPartial() && given.partials() != Partials.ALL) {
      throw ApiException.badRequest(
          "[search_after] is from a partial page, whose missing hits no later page would have:"
              + " ask for that page again, or set [allow_partial_search_results] to go on without them");
    }
    boolean exports = isWalk || sorting.isAnyOrder();
    SearchPolicy policy = given.forPageOf(exports ? Math.max(size, EXPORTED_HITS) : size);
    if (exports || pagesBuckets || sorting.after() != null) {
      return policy.narrowedTo(Partials.NONE);
    }
    return size > 0 && sorting.endsWithId() ? policy.narrowedTo(Partials.WITH_A_HIT) : policy;
  }

  /** A search that counts every match and returns none. */
  SearchRequest count(Parameters url, Options body, SearchPolicy policy) {
    var parser =
        new QueryParser(mappingFor(url, body), clockMillis, regexps, likenesses)
            .among(searched)
            .on(index);
    Query query = limited(query(parser, url, body));
    body.finish();
    var search = new Search(query, 0, List.of(), null, COUNT_ALL, List.of(), Fetch.NOTHING);
    return SearchRequest.plain(search, policy, parser.refusalIfNoMatch());
  }

  /** The filter goes by this node's clock, since a walk's comes from the client. */
  private Query limited(Query query) {
    return new QueryParser(declared, clockMillis, regexps).limited(query, filter, secret);
  }

  private Mapping mappingFor(Parameters url, Options body) {
    boolean ignore = url.flag(UnmappedFields.OPTION, body.flag(UnmappedFields.OPTION, false));
    return ignore ? declared.allowingUnmapped() : declared;
  }

  /** No field is stored apart from the source, so naming any only leaves that out. */
  static SourceChoice source(Parameters url, Options body) {
    boolean inBody = body.node(STORED) != null;
    List<String> stored = url.text(STORED) == null ? body.texts(STORED) : url.list(STORED);
    if (stored.contains("_none_")) {
      throw ApiException.badRequest("[stored_fields] cannot be [_none_]: set [_source] to false");
    }
    boolean wanted = (!inBody && url.text(STORED) == null) || stored.contains("_source");
    return (wanted ? SourceChoice.ALL : SourceChoice.NONE).overriddenBy(body).overriddenBy(url);
  }

  static Fetch fetch(Mapping mapping, QueryParser parser, SourceChoice source, Options body) {
    return new Fetch(
            source.wanted(),
            source.includes(),
            source.in(mapping).excludes(),
            new Highlights(mapping, parser).parse(body.object("highlight")))
        .withRevisions(body.flag(SEQ_NO, false));
  }

  /** A listed document need no longer match, so the query only gives scores and snippets. */
  private static Query query(QueryParser parser, Parameters url, Options body, boolean listed) {
    Query asked = query(parser, url, body);
    return listed
        ? new Query.Bool(List.of(), List.of(asked), List.of(new Query.MatchAll()), List.of(), 0)
        : asked;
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
      case "true", "" -> COUNT_ALL;
      case "false" -> NO_TOTAL;
      default -> options.number("track_total_hits", 0, NO_TOTAL, Integer.MAX_VALUE);
    };
  }
}
