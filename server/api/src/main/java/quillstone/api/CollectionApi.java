package quillstone.api;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.document.BulkApi;
import quillstone.api.document.GetApi;
import quillstone.api.document.WriteApi;
import quillstone.api.mapping.IndexApi;
import quillstone.api.search.SearchApi;
import quillstone.api.search.SearchDefaults;
import quillstone.http.Route;
import quillstone.model.document.Documents;
import quillstone.model.schema.Archive;
import quillstone.model.search.Searches;

/** A coordinator's routes. */
public final class CollectionApi {
  private CollectionApi() {}

  /** The routes. Deadlines given to {@code searches} are on System.nanoTime. */
  public static List<Route> routes(Archive archive, Documents documents, Searches searches) {
    return routes(archive, documents, searches, () -> SearchDefaults.STANDARD);
  }

  /** The routes, with defaults that are looked up for each search. */
  public static List<Route> routes(
      Archive archive, Documents documents, Searches searches, Supplier<SearchDefaults> defaults) {
    return Stream.of(
            new SearchApi(archive, searches, defaults).routes(),
            new WriteApi(archive, documents, searches.gate()).routes(),
            new BulkApi(archive, documents).routes(),
            new GetApi(archive, documents).routes(),
            new IndexApi(archive).routes())
        .flatMap(List::stream)
        .toList();
  }
}
