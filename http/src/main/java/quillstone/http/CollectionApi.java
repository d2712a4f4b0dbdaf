package quillstone.http;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.http.document.BulkApi;
import quillstone.http.document.GetApi;
import quillstone.http.document.WriteApi;
import quillstone.http.mapping.IndexApi;
import quillstone.http.search.SearchApi;
import quillstone.http.search.SearchDefaults;
import quillstone.http.server.Route;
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
