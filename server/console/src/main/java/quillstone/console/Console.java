package quillstone.console;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import quillstone.http.Access;
import quillstone.http.Caller;
import quillstone.http.Response;
import quillstone.http.Route;

/** Serves the console's files under {@code /_console}. */
public final class Console {
  private static final String POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final List<String> STYLES = List.of("cluster", "page", "records", "search");
  private static final List<String> SCRIPTS =
      List.of(
          "address",
          "api",
          "collection",
          "document-view",
          "dom",
          "facet-counts",
          "facet",
          "facets",
          "failures",
          "fields",
          "filters",
          "health",
          "hits",
          "key",
          "loader",
          "main",
          "marks",
          "matches",
          "pager",
          "plots",
          "query",
          "racks",
          "receipt-view",
          "receipt",
          "receipts-view",
          "retry",
          "search-view",
          "search",
          "shards",
          "summary",
          "takedown",
          "views",
          "years");

  private Console() {}

  /** The console offers to pause racks only if {@code faults} is on. */
  public static List<Route> routes(boolean faults) {
    var routes = new ArrayList<Route>();
    routes.add(route("/_console", file("index.html", "text/html")).takingAnyParameter());
    routes.add(
        Route.of(
            "GET",
            "/_console/caller",
            Access.READ,
            Route.Handler.now(request -> describe(request.caller(), faults))));
    STYLES.forEach(name -> routes.add(part(name + ".css", "text/css")));
    SCRIPTS.forEach(name -> routes.add(part(name + ".js", "text/javascript")));
    return routes;
  }

  /** Lets the page offer only what the key allows. */
  private static Response describe(Caller caller, boolean faults) {
    return Response.json(
        200,
        json -> {
          json.writeStringField("name", caller.name());
          json.writeBooleanField("takedown", caller.granted().contains(Access.TAKEDOWN));
          json.writeBooleanField("faults", faults && caller.granted().contains(Access.ADMIN));
          json.writeFieldName("indices");
          json.writeArray(caller.indices().toArray(String[]::new), 0, caller.indices().size());
        });
  }

  /**
   * The page names its files relative to itself, so that a proxy may put it under any path. If it
   * was opened with a final slash, they are asked for one level deeper.
   */
  private static Route part(String name, String type) {
    return route("/_console/" + name + " /_console/_console/" + name, file(name, type));
  }

  private static Route route(String paths, Response response) {
    return Route.of("GET", paths, Access.PUBLIC, Route.Handler.now(_ -> response));
  }

  private static Response file(String name, String type) {
    try (var in = requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return Response.bytes(type + "; charset=UTF-8", in.readAllBytes())
          .withHeader("Content-Security-Policy", POLICY)
          .withHeader("Cache-Control", "no-cache");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
