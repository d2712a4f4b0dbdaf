package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.input.Options;
import quillstone.api.mapping.AnalyzeRequest;
import quillstone.api.mapping.MappingJson;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.Mapping;

/** What clients ask of indices before they use them. */
public record IndexApi(Indices indices) {
  /** Those of the calls that read or change what the controllers keep. They change no answer. */
  static final String CONTROL_PARAMETERS = "master_timeout cluster_manager_timeout local";

  private enum Part {
    ALIASES,
    MAPPINGS,
    SETTINGS
  }

  public List<Route> routes() {
    return List.of(
        route("GET POST", "/_refresh /{index}/_refresh", (_, chosen) -> refresh(chosen)),
        route("GET POST", "/_flush /{index}/_flush", (_, chosen) -> refresh(chosen))
            .taking("force wait_if_ongoing"),
        route(
            "GET",
            "/_mapping /{index}/_mapping",
            (request, chosen) -> describe(request, chosen, EnumSet.of(Part.MAPPINGS))),
        route(
            "GET",
            "/_settings /{index}/_settings",
            (request, chosen) -> describe(request, chosen, EnumSet.of(Part.SETTINGS))),
        route(
            "GET",
            "/{index}",
            (request, chosen) -> describe(request, chosen, EnumSet.allOf(Part.class))),
        Route.of("GET POST", "/_analyze /{index}/_analyze", Access.READ, this::analyze));
  }

  private CompletableFuture<Response> analyze(Request request) {
    Options body = Options.parse("_analyze", request.body());
    String name = request.parameters().text("index");
    return name == null
        ? AnalyzeRequest.answer(Mapping.DEFAULT, body)
        : indices.withLatest(
            names ->
                AnalyzeRequest.answer(names.toRead(name, request.caller()).spec().mapping(), body));
  }

  private Route route(
      String methods, String paths, BiFunction<Request, List<Index>, Response> answer) {
    return Route.of(
            methods,
            paths,
            Access.READ,
            request ->
                indices.withLatest(
                    names ->
                        completedFuture(
                            answer.apply(
                                request,
                                names.resolve(
                                    IndexSelection.of(request.parameters()),
                                    Purpose.DESCRIBE,
                                    request.caller())))))
        .orWith(Access.WRITE)
        .taking(IndexSelection.PARAMETERS)
        .taking(CONTROL_PARAMETERS);
  }

  /** An acknowledged write is already searchable and durable, so there is nothing to do. */
  private static Response refresh(List<Index> chosen) {
    int shards = chosen.stream().mapToInt(index -> index.spec().shardCount()).sum();
    return Response.json(
        200,
        json -> {
          json.writeObjectFieldStart("_shards");
          json.writeNumberField("total", shards);
          json.writeNumberField("successful", shards);
          json.writeNumberField("failed", 0);
          json.writeEndObject();
        });
  }

  private static Response describe(Request request, List<Index> chosen, Set<Part> parts) {
    return Response.json(
            200,
            json -> {
              for (Index index : chosen) {
                json.writeObjectFieldStart(index.name());
                if (parts.contains(Part.ALIASES)) {
                  IndexJson.writeAliases(
                      json, index.entry(), alias -> IndexNames.permits(request.caller(), alias));
                }
                if (parts.contains(Part.MAPPINGS)) {
                  Response.writeRawField(
                      json, "mappings", MappingJson.format(index.spec().mapping()));
                }
                if (parts.contains(Part.SETTINGS)) {
                  Response.writeRawField(
                      json,
                      "settings",
                      IndexJson.settingsOf(index.entry()).toString().getBytes(UTF_8));
                }
                json.writeEndObject();
              }
            })
        .expecting(
            chosen.stream().mapToLong(index -> 50L * index.spec().mapping().fields().size()).sum());
  }
}
