package quillstone.console;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import quillstone.http.Access;
import quillstone.http.Response;
import quillstone.http.Route;

/** Serves the console's files under {@code /_console}. */
public final class Console {
  private static final String POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private Console() {}

  /** The console offers to pause racks only if {@code faults} is on. */
  public static List<Route> routes(boolean faults) {
    Response settings = Response.json(200, json -> json.writeBooleanField("faults", faults));
    return List.of(
        route("/_console", file("index.html", "text/html")),
        route("/_console/settings", settings),
        route("/_console/style.css", file("style.css", "text/css")),
        script("main.js"),
        script("api.js"),
        script("dom.js"),
        script("search.js"),
        script("facets.js"),
        script("takedown.js"),
        script("racks.js"),
        script("plots.js"));
  }

  private static Route script(String name) {
    return route("/_console/" + name, file(name, "text/javascript"));
  }

  private static Route route(String path, Response response) {
    return Route.of("GET", path, Access.PUBLIC, Route.Handler.now(_ -> response));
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
