package quillstone.records.reindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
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

  /** Whether its client still waits is asked only once the reindex is on record. */
  private CompletableFuture<Response> reindex(Request request) {
    String target = Options.parse("reindex", request.body()).object("dest").text("index");
    return indices
        .withLatest(
            request,
            names -> {
              names.requireConfirmed();
              var client = JobStart.of(request);
              return completedFuture(target)
                  .thenCompose(
                      _ ->
                          indices.afterCreating(
                              Stream.ofNullable(target),
                              request,
                              () -> start(request, target, client)))
                  .whenComplete((_, _) -> client.end());
            })
        .exceptionally(ControlFailures::explain);
  }

  /** What it selects is not known before the request can be read, so it counts as everything. */
  private void awaitOpening(Request request, @Nullable String target, long token) {
    IndexNames names = indices.known();
    CollectionEntry entry = target == null ? null : names.catalog().named(target);
    if (entry == null || entry.isOpen() || !IndexNames.permits(request.caller(), entry.name())) {
      return;
    }
    List<String> named = Options.parse("reindex", request.body()).object("source").texts("index");
    List<Integer> sources =
        names
            .toSearch(new IndexSelection(String.join(",", named), false, false), request.caller())
            .stream()
            .map(index -> index.entry().id())
            .toList();
    Reindex.announce(collections, sources, entry.id(), new Copy.Run(token, Copy.Run.EVERYTHING));
    var _ = collections.awaitSettled(List.of(entry.id()), Reindex.TERMS).join();
  }

  private CompletableFuture<Response> start(
      Request request, @Nullable String target, JobStart client) {
    long token = ThreadLocalRandom.current().nextLong() | 1;
    awaitOpening(request, target, token);
    ReindexRequest asked = ReindexRequest.read(request, indices, indices.known());
    Reindex reindex = Reindex.begin(collections, listings, asked, token, client);
    client.end();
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
