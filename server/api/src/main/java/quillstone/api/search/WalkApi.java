package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Lane;
import quillstone.http.Limits;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;

/**
 * Opens a point in time, and closes that or a scroll. The cluster keeps nothing for a point in
 * time, so it lists none. Only a scroll's id names its list, so a reader of its indices may close
 * it.
 */
record WalkApi(Indices indices, ScrollLists lists) {
  private static final int MAX_CLOSED = 10_000;

  List<Route> routes() {
    return List.of(
        route(
                "POST",
                "/{index}/_search/point_in_time",
                request -> indices.withLatest(names -> completedFuture(openPit(request, names))))
            .taking(PitId.KEEP_ALIVE + " allow_partial_pit_creation preference routing")
            .taking(IndexSelection.PARAMETERS),
        route("GET", "/_search/point_in_time/_all", Route.Handler.now(_ -> pits(List.of()))),
        route(
            "DELETE",
            "/_search/point_in_time /_search/point_in_time/_all",
            Route.Handler.now(WalkApi::closePits)),
        route("DELETE", "/_search/scroll /_search/scroll/{scroll_id}", this::closeScrolls)
            .taking("scroll_id"));
  }

  private static Route route(String method, String paths, Route.Handler handler) {
    return Route.of(method, paths, Access.READ, handler).in(Lane.READS);
  }

  private Response openPit(Request request, IndexNames names) {
    Parameters url = request.parameters();
    SearchPolicy.requireEveryShard(url);
    IndexSelection selection = IndexSelection.of(url);
    if (selection.isOpenEnded(names)) {
      names.requireConfirmed();
    }
    List<Index> chosen = names.toSearch(selection, request.caller());
    var _ = url.timeout(PitId.KEEP_ALIVE, Limits.TIMEOUT);
    if (request.body().length > 0) {
      Options.parse("point_in_time", request.body()).finish();
    }
    var id =
        new PitId(
            WalkTarget.of(selection, chosen, request.caller(), indices.featureVersion()),
            System.currentTimeMillis());
    int shards = chosen.stream().mapToInt(index -> index.spec().shardCount()).sum();
    return Response.json(
        200,
        json -> {
          json.writeStringField("pit_id", id.text());
          CoverageFields.writeShards(json, shards, shards);
          json.writeNumberField("creation_time", id.nowMillis());
        });
  }

  private static Response closePits(Request request) {
    Options body = Options.parse("point_in_time", request.body());
    List<String> ids = body.texts("pit_id");
    body.finish();
    if (ids.size() > MAX_CLOSED) {
      throw ApiException.badRequest("[pit_id] may list at most " + MAX_CLOSED + " ids");
    }
    return pits(ids).expecting(3L * request.body().length);
  }

  private static boolean isPit(String id) {
    try {
      var _ = PitId.parse(id);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }

  private static Response pits(List<String> ids) {
    Set<String> known = ids.stream().filter(WalkApi::isPit).collect(Collectors.toSet());
    return Response.json(
        200,
        json -> {
          json.writeArrayFieldStart("pits");
          for (String id : ids) {
            json.writeStartObject();
            json.writeBooleanField("successful", known.contains(id));
            json.writeStringField("pit_id", id);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private CompletableFuture<Response> closeScrolls(Request request) {
    Options body = Options.parse("clear_scroll", request.body());
    List<String> inBody = body.texts("scroll_id");
    body.finish();
    List<String> ids = inBody.isEmpty() ? request.parameters().list("scroll_id") : inBody;
    if (ids.isEmpty()) {
      throw ApiException.badRequest("[scroll_id] is required");
    }
    List<ScrollId> scrolls =
        ids.stream().filter(id -> !id.equals("_all")).map(ScrollId::parse).toList();
    Caller caller = request.caller();
    return caller.indices().isEmpty()
        ? completedFuture(free(scrolls))
        : indices.withLatest(
            names ->
                completedFuture(
                    free(scrolls.stream().filter(it -> mayClose(it, names, caller)).toList())));
  }

  /**
   * Throws if the key may not use the scroll's names. A list that it cannot show to be of its own
   * indices, as when their alias has moved, is left to expire.
   */
  private static boolean mayClose(ScrollId scroll, IndexNames names, Caller caller) {
    WalkTarget target = scroll.index();
    ListPlace place = scroll.place();
    try {
      return target.is(names.toSearch(target.selection(), caller))
          && (place == null || place.list() == null || place.isOf(target));
    } catch (ApiException refusal) {
      if (refusal.status() == 403) {
        throw refusal;
      }
      return false;
    }
  }

  private Response free(List<ScrollId> scrolls) {
    for (ScrollId scroll : scrolls) {
      if (scroll.place() instanceof ListPlace(ScrollLists.Handle list, _, _, _) && list != null) {
        lists.drop(list);
      }
    }
    int freed = scrolls.size();
    return Response.json(
        200,
        json -> {
          json.writeBooleanField("succeeded", true);
          json.writeNumberField("num_freed", freed);
        });
  }
}
