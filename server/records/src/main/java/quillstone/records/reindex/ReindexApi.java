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
                  .thenCompose(_ -> createAndStart(request, target, client))
                  .whenComplete((_, _) -> client.end());
            })
        .exceptionally(ControlFailures::explain);
  }

  /** A target that it creates is on record as its target from the first. */
  private CompletableFuture<Response> createAndStart(
      Request request, @Nullable String target, JobStart client) {
    long token = ThreadLocalRandom.current().nextLong() | 1;
    if (target == null || indices.known().catalog().byName().containsKey(target)) {
      return start(request, target, token, client);
    }
    return indices.afterCreating(
        Stream.of(target),
        Purpose.toBeFilled(sourcesOf(request), new Copy.Run(token, Copy.Run.UNREAD)),
        request,
        () -> start(request, target, token, client));
  }

  private void awaitOpening(Request request, @Nullable String target, long token) {
    CollectionEntry entry = entryOf(request, target);
    if (entry != null && !entry.isOpen()) {
      announceUnread(request, entry, token);
      var _ = collections.awaitSettled(List.of(entry.id()), Reindex.TERMS).join();
    }
  }

  /** A request that is refused has failed too, so no swap may follow it either. */
  private ReindexRequest read(Request request, @Nullable String target, long token) {
    try {
      return ReindexRequest.read(request, indices, indices.known());
    } catch (RuntimeException refusal) {
      try {
        if (target != null) {
          announceUnread(
              request, indices.known().toWrite(target, request.caller(), false).entry(), token);
        }
      } catch (RuntimeException unrecorded) {
        refusal.addSuppressed(unrecorded);
      }
      throw refusal;
    }
  }

  private @Nullable CollectionEntry entryOf(Request request, @Nullable String target) {
    return target != null && IndexNames.permits(request.caller(), target)
        ? indices.known().catalog().named(target)
        : null;
  }

  private void announceUnread(Request request, CollectionEntry target, long token) {
    List<Integer> sources = sourcesOf(request);
    if (!sources.isEmpty() && !sources.contains(target.id())) {
      Reindex.announce(collections, sources, target.id(), new Copy.Run(token, Copy.Run.UNREAD));
    }
  }

  /** As far as they can be told from a request that may yet be refused. */
  private List<Integer> sourcesOf(Request request) {
    List<String> named = Options.parse("reindex", request.body()).object("source").texts("index");
    return named.isEmpty()
        ? List.of()
        : indices
            .known()
            .toSearch(new IndexSelection(String.join(",", named), true, true), request.caller())
            .stream()
            .map(index -> index.entry().id())
            .toList();
  }

  private CompletableFuture<Response> start(
      Request request, @Nullable String target, long token, JobStart client) {
    awaitOpening(request, target, token);
    ReindexRequest asked = read(request, target, token);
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
