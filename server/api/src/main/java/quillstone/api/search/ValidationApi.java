package quillstone.api.search;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.Rescans;
import quillstone.api.index.Index;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.LikenessSource;
import quillstone.api.query.QueryParser;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;

/** {@code _validate/query}, which reads a query and runs nothing. */
record ValidationApi(Indices indices, Supplier<SearchDefaults> defaults) {
  private static final Duration TIME_TO_ANALYZE = Duration.ofSeconds(2);

  Route route() {
    return Route.of(
            "GET POST", "/{index}/_validate/query /_validate/query", Access.READ, this::validate)
        .taking(QueryParser.PARAMETERS)
        .taking(
            "explain ignore_unavailable allow_no_indices expand_wildcards " + UnmappedFields.OPTION)
        .in(Lane.SEARCHES);
  }

  private CompletableFuture<Response> validate(Request request) {
    boolean explains = request.parameters().flag("explain", false);
    return indices.withLatest(
        names -> {
          List<Index> chosen =
              names.toSearch(IndexSelection.of(request.parameters()), request.caller());
          Optional<String> problem =
              AnalysisDeadline.within(
                  () -> new ParsingTurns(request).requireTime(TIME_TO_ANALYZE),
                  () -> Rescans.charged(() -> problemOf(request, chosen)));
          return CompletableFuture.completedFuture(
              Response.json(
                  200,
                  json -> {
                    json.writeBooleanField("valid", problem.isEmpty());
                    if (explains && problem.isPresent()) {
                      json.writeStringField("error", problem.get());
                    }
                  }));
        });
  }

  private Optional<String> problemOf(Request request, List<Index> chosen) {
    try {
      Options body = Options.parse("validate", request.body());
      var _ =
          SearchPlan.of(
              chosen,
              request.caller(),
              indices.gate(),
              _ -> LikenessSource.NOTHING,
              parser -> parser.count(request.parameters(), body, defaults.get().forCount()));
      return Optional.empty();
    } catch (ApiException refusal) {
      if (refusal.status() == 429) {
        throw refusal;
      }
      return Optional.of(String.valueOf(refusal.getMessage()));
    }
  }
}
