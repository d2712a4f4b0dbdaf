package quillstone.system.limits;

import static quillstone.system.limits.SweptRequest.each;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import quillstone.http.Limits;

/** A search of the {@link SweptIndices} that is ordinary, except that it reaches some limits. */
final class ExtremeSearch {
  /** In the order in which they are applied, so the later aggregations hold the earlier ones. */
  enum Limit {
    CLAUSES,
    WORDS,
    PHRASE,
    TERMS,
    IDS,
    QUERY_STRING,
    WILDCARDS,
    REGEXPS,
    FUZZY_TERMS,
    EXPANSIONS,
    ALL_FIELDS,
    LIKED_DOCUMENTS,
    PERCOLATED_DOCUMENTS,
    PERCOLATED_TEXT,
    FUNCTIONS,
    LEVELS,
    PAGE,
    SORT_KEYS,
    SOURCE_PATHS,
    SHOWN_FIELDS,
    SNIPPETS,
    GROUPS,
    TOP_HITS,
    CARDINALITY,
    AGGREGATIONS,
    BUCKETS,
    DAYS,
    DEPTH,
    FILTERS,
    INDICES,
    ALIASES,
    SEARCHES
  }

  private final SweptIndices indices;
  private final double share;
  private final List<String> clauses = new ArrayList<>(List.of("{'match':{'body':'court'}}"));
  private final List<String> options = new ArrayList<>();
  private String aggregations = "";
  private String target = SweptIndices.WIDE;
  private int searches = 1;

  private ExtremeSearch(SweptIndices indices, double share) {
    this.indices = indices;
    this.share = share;
  }

  /** Limits that share a count fit together only if each has a share of its maximum. */
  static SweptRequest of(Set<Limit> limits, SweptIndices indices, double share) {
    var search = new ExtremeSearch(indices, share);
    limits.forEach(search::reach);
    return search.request();
  }

  private void reach(Limit limit) {
    switch (limit) {
      case CLAUSES -> clauses.add(each(most(1020), "{'match':{'body':'w%d'}}"::formatted));
      case WORDS -> clauses.add(each(4, _ -> "{'match':{'body':'" + words(most(1020)) + "'}}"));
      case PHRASE ->
          clauses.add(
              "{'match_phrase':{'body':{'slop':1000,'query':'" + words(most(1020)) + "'}}}");
      case TERMS ->
          clauses.add("{'terms':{'tags':[" + each(most(65_536), "'w%d'"::formatted) + "]}}");
      case IDS -> clauses.add("{'ids':{'values':[" + each(most(65_536), "'%d'"::formatted) + "]}}");
      case QUERY_STRING ->
          clauses.add("{'search_box':{'query':'" + "body:w1 OR body:w2 ".repeat(most(500)) + "'}}");
      case WILDCARDS ->
          clauses.add(each(most(256), i -> "{'wildcard':{'body':'*" + i % 10 + "*?*" + i + "*'}}"));
      case REGEXPS -> clauses.add(each(most(32), i -> "{'regexp':{'body':'.*" + i + ".{0,6}'}}"));
      case FUZZY_TERMS ->
          clauses.add(
              each(most(256), "{'fuzzy':{'body':{'value':'w%d','fuzziness':2}}}"::formatted));
      case EXPANSIONS ->
          clauses.add(each(most(256), "{'match_phrase_prefix':{'body':'w%d'}}"::formatted));
      case ALL_FIELDS ->
          clauses.add("{'multi_match':{'query':'w1" + "-".repeat(most(15_000)) + "'}}");
      case LIKED_DOCUMENTS ->
          clauses.add(
              "{'more_like_this':{'min_term_freq':1,'min_doc_freq':1,'fields':['body'],'like':["
                  + each(most(256), "{'_index':'wide','_id':'%d'}"::formatted)
                  + "]}}");
      case PERCOLATED_DOCUMENTS ->
          percolate(limit, each(most(1000), _ -> "{'body':'" + words(200) + "'}"));
      case PERCOLATED_TEXT -> percolate(limit, "{'body':'" + words(most(200_000)) + "'}");
      case FUNCTIONS ->
          wrap(
              query ->
                  "{'function_score':{'query':%s,'functions':[%s]}}"
                      .formatted(query, each(most(64), _ -> "{'gauss':{'day':{'scale':'9d'}}}")));
      case LEVELS -> wrap(query -> "{'bool':{'must':".repeat(40) + query + "}}".repeat(40));
      case PAGE -> options.add("'size':" + most(10_000));
      case SORT_KEYS -> options.add("'sort':[" + each(8, i -> i % 2 == 0 ? "'tags'" : "'n'") + "]");
      case SOURCE_PATHS ->
          options.add("'_source':[" + each(most(255), i -> "'*" + i + "*'") + ",'body']");
      case SHOWN_FIELDS -> options.add("'fields':['*']");
      case SNIPPETS ->
          options.add(
              "'highlight':{'require_field_match':false,'fragment_size':10000,"
                  + "'number_of_fragments':100,'fields':{'*':{}}}");
      case GROUPS ->
          options.add(
              "'collapse':{'field':'kind','inner_hits':["
                  + each(4, i -> "{'name':'" + i + "','size':" + most(100) + "}")
                  + "]}");
      case TOP_HITS -> beside("'top':{'top_hits':{'size':" + most(100) + "}}");
      case CARDINALITY ->
          beside("'values':{'cardinality':{'field':'tags','precision_threshold':40000}}");
      case AGGREGATIONS -> beside(each(most(120), "'a%d':{'terms':{'field':'tags'}}"::formatted));
      case BUCKETS -> around("'terms':{'field':'tags','size':" + most(65_535) + "}");
      case DAYS -> around("'date_histogram':{'field':'day','fixed_interval':'1d'}");
      case DEPTH -> {
        for (int level = 0; level < most(7); level++) {
          around("'terms':{'field':'kind','size':4}");
        }
      }
      case FILTERS ->
          around("'filters':{'filters':[" + each(most(1000), _ -> "{'match_all':{}}") + "]}");
      case INDICES -> target += "," + each(most(indices.count()), "part%d"::formatted);
      case ALIASES -> target = each(most(indices.count()), "view%d"::formatted);
      case SEARCHES -> searches = 256;
    }
  }

  private SweptRequest request() {
    options.add("'query':" + query());
    if (!aggregations.isEmpty()) {
      options.add("'aggs':{" + aggregations + "}");
    }
    String body = "{" + String.join(",", options) + "}";
    if (searches == 1) {
      return new SweptRequest("POST", "/" + target + "/_search", body);
    }
    String lines = "{}\n" + body + "\n";
    int copies = Math.clamp(Limits.BODY_BYTES / lines.length(), 1, searches);
    return new SweptRequest("POST", "/" + target + "/_msearch", lines.repeat(copies));
  }

  private String query() {
    return "{'bool':{'should':[" + String.join(",", clauses) + "]}}";
  }

  private void percolate(Limit name, String documents) {
    clauses.add(
        "{'percolate':{'field':'search','name':'" + name + "','documents':[" + documents + "]}}");
  }

  private void wrap(UnaryOperator<String> wrapper) {
    String wrapped = wrapper.apply(query());
    clauses.clear();
    clauses.add(wrapped);
  }

  private void beside(String aggregation) {
    aggregations += (aggregations.isEmpty() ? "" : ",") + aggregation;
  }

  private void around(String buckets) {
    aggregations = "'outer':{" + buckets + ",'aggs':{" + aggregations + "}}";
  }

  private int most(int maximum) {
    return Math.max(1, (int) (maximum * share));
  }

  private static String words(int count) {
    return SweptIndices.words(0, count);
  }
}
