package quillstone.records.reindex;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.records.jobs.JobOptions;
import quillstone.records.jobs.JobStart;
import quillstone.records.jobs.LocalJobs;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

/** {@code _reindex}. */
public record ReindexApi(
    CollectionService collections, Indices indices, Listings listings, LocalJobs jobs) {
  public List<Route> routes() {
    return List.of(
        Route.of("POST", "/_reindex", Access.ADMIN, this::reindex)
            .taking(JobOptions.PARAMETERS)
            .taking("lineage catch_up"));
  }

  private CompletableFuture<Response> reindex(Request request) {
    String target = Options.parse("reindex", request.body()).object("dest").text("index");
    return indices
        .afterCreating(
            Stream.ofNullable(target),
            request,
            () -> JobStart.confirmed(indices, request, names -> start(request, names)))
        .exceptionally(ControlFailures::explain);
  }

  private CompletableFuture<Response> start(Request request, IndexNames names) {
    ReindexRequest asked = ReindexRequest.read(request, indices, names);
    Reindex reindex = Reindex.begin(collections, listings, asked, JobStart.requesterOf(request));
    return jobs.start(
        "indices:data/write/reindex",
        "reindex from %s to [%s]"
            .formatted(
                asked.sources().stream().map(each -> each.index().name()).toList(),
                asked.target().name()),
        request,
        asked.bindings(),
        asked.options(),
        reindex::run);
  }
}
