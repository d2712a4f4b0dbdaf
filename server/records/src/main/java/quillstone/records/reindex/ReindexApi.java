package quillstone.records.reindex;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyOrigin;
import quillstone.records.jobs.DocumentSource;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobOptions;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.JobStart;
import quillstone.records.jobs.LocalJobs;
import quillstone.records.jobs.MatchReader;
import quillstone.records.jobs.Matches;

/** {@code _reindex}. */
public record ReindexApi(WholeCopies copies, LocalJobs jobs) {
  public List<Route> routes() {
    return List.of(
        Route.of("POST", "/_reindex", Access.ADMIN, this::reindex)
            .taking(JobOptions.PARAMETERS)
            .taking("lineage"));
  }

  private CompletableFuture<Response> reindex(Request request) {
    String target = Options.parse("reindex", request.body()).object("dest").text("index");
    return copies
        .indices()
        .afterCreating(
            Stream.ofNullable(target),
            request,
            () -> JobStart.confirmed(copies.indices(), request, names -> start(request, names)));
  }

  private CompletableFuture<Response> start(Request request, IndexNames names) {
    ReindexRequest asked = ReindexRequest.read(request, copies.indices(), names);
    boolean joins = request.parameters().choice("lineage", "join", "separate").equals("join");
    return jobs.start(
        "indices:data/write/reindex",
        "reindex from %s to [%s]"
            .formatted(
                asked.sources().stream().map(each -> each.index().name()).toList(),
                asked.target().name()),
        request,
        Stream.concat(asked.sources().stream().map(Matches::binding), Stream.of(asked.dest()))
            .toList(),
        asked.options(),
        job -> run(asked, joins, job));
  }

  private void run(ReindexRequest asked, boolean joins, JobProgress job) {
    asked.sources().forEach(source -> requireRestored(source.index()));
    asked.sources().forEach(source -> job.expect(source.count()));
    if (joins) {
      joinLineages(asked);
    }
    // An index that is in service is being added to, and must not inherit the source's deletes.
    CollectionEntry target = asked.target().entry();
    boolean succeeds =
        joins
            && asked.whole()
            && (target.aliases().isEmpty()
                || isCopyOf(target, asked.sources().getFirst())
                || isEmpty(asked.dest()));
    for (Matches source : asked.sources()) {
      if (succeeds) {
        copies.copy(
            source.binding(),
            asked.dest(),
            asked.batchSize(),
            job,
            copy ->
                copierOf(
                    asked,
                    DocumentSource.of(() -> source.binding().current().documents()),
                    copy,
                    job));
      } else {
        source.walk(
            asked.batchSize(),
            job,
            ids -> copierOf(asked, new MatchReader(source, job), asked.dest(), job).copy(ids));
      }
    }
  }

  /** A restore's writes have no view, so no swap would find those that the walk has missed. */
  private void requireRestored(Index source) {
    if (copies.collections().isRestoring(source.entry().id())) {
      throw ApiException.badRequest(
          "[%s] is being restored: reindex it once that has ended".formatted(source.name()));
    }
  }

  /** A join takes documents down, so it is made only where their ids must be one space. */
  private void joinLineages(ReindexRequest asked) {
    CollectionEntry target = asked.target().entry();
    List<CollectionEntry> sources =
        asked.sources().stream().map(each -> each.index().entry()).toList();
    if (sources.stream().anyMatch(source -> source.lineage() != target.lineage())) {
      boolean alone = copies.collections().catalog().heirsOf(target.lineage()).size() == 1;
      if (!alone
          || sources.stream().map(CollectionEntry::lineage).distinct().count() > 1
          || !(asked.whole() || isEmpty(asked.dest()))) {
        throw ApiException.badRequest(
            "[%s] would hold documents of several lineages. If an id means the same in them all, join them first, with POST /A,B/_lineage. If no takedown is to pass between them, add ?lineage=separate"
                .formatted(target.name()));
      }
    }
    List<Integer> ids =
        Stream.concat(sources.stream(), Stream.of(target)).map(CollectionEntry::id).toList();
    if (!copies.collections().join(ids, WholeCopies.TERMS).join()) {
      throw new ApiException(
          503,
          "unavailable_shards_exception",
          "[%s] is still taking in the takedowns of its lineage".formatted(target.name()));
    }
  }

  private static boolean isCopyOf(CollectionEntry target, Matches source) {
    CopyOrigin origin = target.origin();
    return origin != null && origin.source() == source.index().entry().id();
  }

  private static boolean isEmpty(IndexBinding index) {
    return Matches.allOf(index).first(1).isEmpty();
  }

  private static DocumentCopier copierOf(
      ReindexRequest asked, DocumentSource source, IndexBinding target, JobProgress job) {
    var listener =
        new DocumentCopier.Listener() {
          @Override
          public void done(Change original, JobProgress.Count how) {
            if (original.action() == Action.PUT) {
              job.count(how);
            }
          }

          @Override
          public void failed(String id, ApiException cause) {
            job.fail(asked.target().name(), id, cause);
          }
        };
    return new DocumentCopier(source, target, _ -> asked.rule(), listener, job.retries());
  }
}
