package quillstone.api;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.document.BulkApi;
import quillstone.api.document.GetApi;
import quillstone.api.document.WriteApi;
import quillstone.api.mapping.IndexApi;
import quillstone.api.search.ScrollTokens;
import quillstone.api.search.SearchApi;
import quillstone.api.search.SearchDefaults;
import quillstone.http.Route;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Searches;

/** A coordinator's routes. */
public final class CollectionApi {
  private CollectionApi() {}

  /** The routes. Deadlines given to {@code searches} are on the server's clock. */
  public static List<Route> routes(
      CollectionSpec collection, Documents documents, Searches searches) {
    return routes(collection, documents, searches, () -> SearchDefaults.STANDARD);
  }

  /** The routes, with defaults that are looked up for each search. */
  public static List<Route> routes(
      CollectionSpec collection,
      Documents documents,
      Searches searches,
      Supplier<SearchDefaults> defaults) {
    return routes(collection, documents, searches, defaults, ScrollTokens.local());
  }

  /** The routes of one coordinator among several. */
  public static List<Route> routes(
      CollectionSpec collection,
      Documents documents,
      Searches searches,
      Supplier<SearchDefaults> defaults,
      ScrollTokens tokens) {
    return Stream.of(
            new SearchApi(collection, searches, defaults, tokens).routes(),
            new WriteApi(collection, documents, searches.gate()).routes(),
            new BulkApi(collection, documents).routes(),
            new GetApi(collection, documents).routes(),
            new IndexApi(collection).routes())
        .flatMap(List::stream)
        .toList();
  }
}
