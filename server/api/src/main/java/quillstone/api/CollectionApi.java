package quillstone.api;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.document.BulkApi;
import quillstone.api.document.GetApi;
import quillstone.api.document.UpdateRoom;
import quillstone.api.document.WriteApi;
import quillstone.api.index.IndexApi;
import quillstone.api.index.Indices;
import quillstone.api.search.ScrollLists;
import quillstone.api.search.ScrollTokens;
import quillstone.api.search.SearchApi;
import quillstone.api.search.SearchDefaults;
import quillstone.http.Route;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Searches;
import quillstone.model.store.SoleCollection;

/** A coordinator's routes. */
public final class CollectionApi {
  private CollectionApi() {}

  /** The routes over one collection that never changes. */
  public static List<Route> routes(
      CollectionSpec collection, Documents documents, Searches searches) {
    return routes(
        new Indices(new SoleCollection(collection, documents, searches)),
        () -> SearchDefaults.STANDARD,
        ScrollTokens.local(),
        ScrollLists.NONE);
  }

  /**
   * All but those that change indices. Deadlines are on the server's clock, and the defaults are
   * looked up for each search.
   */
  public static List<Route> routes(
      Indices indices, Supplier<SearchDefaults> defaults, ScrollTokens tokens, ScrollLists lists) {
    var updates = new UpdateRoom();
    return Stream.of(
            new SearchApi(indices, defaults, tokens, lists).routes(),
            new WriteApi(indices, updates).routes(),
            new BulkApi(indices, updates).routes(),
            new GetApi(indices).routes(),
            new IndexApi(indices).routes())
        .flatMap(List::stream)
        .toList();
  }
}
