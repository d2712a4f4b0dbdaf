package quillstone.records.reindex;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static quillstone.model.schema.CopyRecord.Announced.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.control.state.CollectionCommand.AnnounceCopy;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.store.CollectionAdmin.Purpose;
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
            .taking("lineage catch_up")
            .checkingParametersInHandler());
  }

  /** Whether its client still waits is asked only once the reindex is on record. */
  private CompletableFuture<Response> reindex(Request request) {
    var sides = NamedSides.in(request.body());
    long token = ThreadLocalRandom.current().nextLong() | 1;
    var announced = new AtomicBoolean();
    CompletableFuture<Response> answer;
    try {
      request.parameters().requireSupported();
      var _ = Options.parse("reindex", request.body());
      answer =
          indices.withLatest(
              request,
              names -> {
                names.requireConfirmed();
                var client = JobStart.of(request);
                Supplier<CompletableFuture<Response>> start =
                    () -> start(request, sides, token, client, announced);
                return completedFuture(sides)
                    .thenCompose(_ -> afterCreating(request, sides, token, start))
                    .whenComplete((_, _) -> client.end());
              });
    } catch (ApiException refusal) {
      answer = failedFuture(new CompletionException(refusal));
    }
    return answer
        .exceptionallyCompose(
            failure ->
                (announced.get() ? completedFuture(true) : recordRefusal(request, sides, token))
                    .thenCompose(_ -> failedFuture(failure)))
        .exceptionally(ControlFailures::explain);
  }

  /** A target that it creates is on record as its target from the first. */
  private CompletableFuture<Response> afterCreating(
      Request request, NamedSides sides, long token, Supplier<CompletableFuture<Response>> start) {
    String target = sides.target();
    if (target == null || indices.known().catalog().byName().containsKey(target)) {
      return start.get();
    }
    List<Integer> sources = sides.sourcesIn(indices.known(), request.caller());
    return indices.afterCreating(
        Stream.of(target),
        Purpose.toBeFilled(sources, new Copy.Run(token, Copy.Run.UNREAD)),
        request,
        start);
  }

  /** A request that is refused has failed too, so no swap may follow it either. */
  private CompletableFuture<Boolean> recordRefusal(Request request, NamedSides sides, long token) {
    return indices
        .withLatest(
            names -> {
              names.requireConfirmed();
              return announceUnread(request, sides, token);
            })
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<?> announceUnread(Request request, NamedSides sides, long token) {
    IndexNames names = indices.known();
    CollectionEntry named = sides.targetIn(names, request.caller());
    var sources = new ArrayList<>(sides.sourcesIn(names, request.caller()));
    // A request that names one index on both sides has lost its target.
    int target = named == null || sources.equals(List.of(named.id())) ? UNKNOWN : named.id();
    sources.removeIf(source -> source == target);
    if (sources.isEmpty() && target == UNKNOWN) {
      return completedFuture(sides);
    }
    return collections.giveIfAt(
        sources.isEmpty() || target == UNKNOWN
            ? FeatureVersion.REFUSED_COPIES
            : FeatureVersion.EARLY_COPIES,
        new AnnounceCopy(
            sources.isEmpty() ? List.of(UNKNOWN) : sources,
            target,
            new Copy.Run(token, Copy.Run.UNREAD)));
  }

  private CompletableFuture<Response> start(
      Request request, NamedSides sides, long token, JobStart client, AtomicBoolean announced) {
    CollectionEntry target = sides.targetIn(indices.known(), request.caller());
    if (target != null && !target.isOpen()) {
      var _ = announceUnread(request, sides, token).join();
      var _ = collections.awaitSettled(List.of(target.id()), Reindex.TERMS).join();
    }
    ReindexRequest asked = ReindexRequest.read(request, indices, indices.known());
    announced.set(true);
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
