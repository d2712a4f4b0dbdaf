package quillstone.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.List;
import java.util.stream.IntStream;
import quillstone.checker.history.Search;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write;
import quillstone.checker.load.Endpoint.Call;

/** Puts requests into HTTP. One item uses the plain API, and several its batch form. */
record Requests(String collection, Documents documents) {
  private static final String ABSENT_WORDS =
      IntStream.range(0, 900).mapToObj(i -> " qabsent" + i).collect(joining());
  private static final String BY_DATE = "\"sort\":[{\"published\":\"desc\"},\"_id\"]";
  private static final String HIGHLIGHT =
      "\"highlight\":{\"number_of_fragments\":0,\"fields\":{\"body\":{}}}";
  private static final String FACET =
      "\"aggs\":{\"puts\":{\"terms\":{\"field\":\"source\",\"size\":200}}}";

  Call writes(List<Write> writes) {
    if (writes.size() > 1) {
      return post("_bulk", writes.stream().map(this::bulkAction).collect(joining()));
    }
    Write write = writes.getFirst();
    String id = documents.id(write.key());
    String version =
        write.external() > 0 ? "?version_type=external&version=" + write.external() : "";
    return switch (write.kind()) {
      case PUT -> new Call("PUT", path("_doc/" + id + version), source(write));
      case DELETE -> new Call("DELETE", path("_doc/" + id + version), "");
      case TAKEDOWN -> post("_takedown/" + id, "{" + reason(write) + "}");
    };
  }

  String bulkAction(Write write) {
    String target = "\"_id\":" + quotedId(write.key());
    if (write.external() > 0) {
      target += ",\"version_type\":\"external\",\"version\":" + write.external();
    }
    return switch (write.kind()) {
      case PUT -> "{\"index\":{" + target + "}}\n" + source(write) + "\n";
      case DELETE -> "{\"delete\":{" + target + "}}\n";
      case TAKEDOWN -> "{\"takedown\":{" + target + "," + reason(write) + "}}\n";
    };
  }

  private String reason(Write takedown) {
    return "\"reason\":\"" + documents.label(takedown.key(), takedown.number()) + "\"";
  }

  /** The page of takedowns that follows {@code after}, which is empty for the first. */
  Call takedowns(String after) {
    String query = after.isEmpty() ? "" : "?after=" + URLEncoder.encode(after, UTF_8);
    return new Call("GET", path("_takedowns" + query), "");
  }

  private String source(Write write) {
    return documents.source(write.key(), write.number()).toString();
  }

  Call gets(List<Integer> keys) {
    return keys.size() == 1
        ? new Call("GET", path("_doc/" + documents.id(keys.getFirst())), "")
        : post("_mget", "{\"ids\":" + keys.stream().map(this::quotedId).toList() + "}");
  }

  /** A count has no batch form, and must come alone. */
  Call searches(List<Search> searches) {
    if (searches.size() > 1) {
      return post("_msearch", searches.stream().map(this::multiSearchItem).collect(joining()));
    }
    Search search = searches.getFirst();
    if (search.shape() == Shape.COUNT) {
      // A count is strict by default.
      String partial = search.strict() ? "" : "allow_partial_search_results=true&";
      return post(
          "_count?" + partial + "timeout=" + search.timeoutMillis() + "ms",
          "{\"query\":" + query(search) + "}");
    }
    return post(
        "_search?search_type=" + type(search) + "&allow_partial_search_results=" + !search.strict(),
        body(search));
  }

  private String multiSearchItem(Search search) {
    return "{\"search_type\":\"%s\",\"allow_partial_search_results\":%s}\n%s\n"
        .formatted(type(search), !search.strict(), body(search));
  }

  private static String type(Search search) {
    return search.shape() == Shape.FRESH_STATISTICS ? "dfs_query_then_fetch" : "query_then_fetch";
  }

  private String body(Search search) {
    String options =
        switch (search.shape()) {
          case MATCH, PHRASE, COUNT -> "\"_source\":[\"title\"]";
          case FRESH_STATISTICS, QUERY_STRING -> "\"_source\":true";
          case IDS -> "\"_source\":true";
          case NEWEST_FIRST -> BY_DATE;
          case SECOND_PAGE ->
              "\"sort\":[\"_id\"],\"search_after\":[" + quotedId(search.firstHitKey() - 1) + "]";
          case SNIPPETS -> HIGHLIGHT;
          case FACETS, COSTLY -> FACET;
          case PAGE -> String.join(",", HIGHLIGHT, FACET);
          case NEWEST_FIRST_PAGE -> String.join(",", HIGHLIGHT, FACET, BY_DATE);
        };
    return "{\"timeout\":\"%dms\",\"size\":%d,\"query\":%s,%s%s}"
        .formatted(search.timeoutMillis(), search.size(), query(search), total(search), options);
  }

  /** With nothing to count the shards skip what cannot be a hit, and that must be checked too. */
  private static String total(Search search) {
    if (search.shape().hasExactTotal()) {
      return "\"track_total_hits\":true,";
    }
    int most = search.countUpTo();
    return most == Search.DEFAULT_COUNT ? "" : "\"track_total_hits\":" + most + ",";
  }

  private String query(Search search) {
    int key = search.firstKey();
    String word = documents.word(key, search.span());
    return switch (search.shape()) {
      case PHRASE ->
          "{\"match_phrase\":{\"body\":\"%s\"}}"
              .formatted(documents.phrase(key, search.span(), search.colour()));
      case QUERY_STRING -> {
        String colour =
            search.colour() == Search.ANY_COLOUR ? "" : " AND " + documents.colour(search.colour());
        yield "{\"query_string\":{\"default_field\":\"body\",\"query\":\"%s%s\"}}"
            .formatted(word, colour);
      }
      case IDS -> {
        var ids = IntStream.range(key, key + search.span()).mapToObj(this::quotedId).toList();
        yield filtered("{\"ids\":{\"values\":" + ids + "}}", search);
      }
      case COSTLY -> filtered("{\"match\":{\"body\":\"" + word + ABSENT_WORDS + "\"}}", search);
      case MATCH,
          FRESH_STATISTICS,
          NEWEST_FIRST,
          SECOND_PAGE,
          SNIPPETS,
          FACETS,
          PAGE,
          NEWEST_FIRST_PAGE,
          COUNT ->
          filtered("{\"match\":{\"body\":\"" + word + "\"}}", search);
    };
  }

  private String filtered(String query, Search search) {
    return search.colour() == Search.ANY_COLOUR
        ? query
        : "{\"bool\":{\"must\":%s,\"filter\":{\"term\":{\"kind\":\"%s\"}}}}"
            .formatted(query, documents.colour(search.colour()));
  }

  private String quotedId(int key) {
    return "\"" + documents.id(key) + "\"";
  }

  Call post(String action, String body) {
    return new Call("POST", path(action), body);
  }

  private String path(String action) {
    return "/" + collection + "/" + action;
  }
}
