package quillstone.api.document;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.document.BulkParser.Updating;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** The put, update, delete and takedown of one document. */
public final class WriteApi {
  private static final String VERSIONED =
      WriteOptions.PARAMETERS + " version version_type if_seq_no if_primary_term";

  private static final Response OVERLOADED =
      ApiException.overloaded("the cluster is past its capacity: try again shortly").toResponse();

  private final Indices indices;
  private final UpdateRoom room;
  private final UpdateTurns turns = new UpdateTurns();

  public WriteApi(Indices indices, UpdateRoom room) {
    this.room = room;
    this.indices = indices;
  }

  public List<Route> routes() {
    return Stream.of(
            putRoute("PUT POST", "/{index}/_doc/{id}", "index", "create"),
            putRoute("POST", "/{index}/_doc", "index", "create"),
            putRoute("PUT POST", "/{index}/_create/{id}", "create"),
            Route.of("POST", "/{index}/_update/{id}", Access.WRITE, creating(this::update))
                .taking(VERSIONED + " retry_on_conflict " + SourceChoice.PARAMETERS)
                .withBodyUpTo(Writes.DOCUMENT_BYTES),
            Route.of("DELETE", "/{index}/_doc/{id}", Access.WRITE, this::delete)
                .taking(VERSIONED)
                .in(Lane.REMOVALS),
            Route.of("POST", "/{index}/_takedown/{id}", Access.TAKEDOWN, this::takedown)
                .taking(WriteOptions.PARAMETERS)
                .in(Lane.TAKEDOWNS))
        .map(route -> route.within(Timeouts.UNPARSED))
        .toList();
  }

  private Route putRoute(String methods, String path, String... opTypes) {
    var handler = new SlowPuts(indices, store -> creating(request -> put(request, opTypes, store)));
    return Route.of(methods, path, Access.WRITE, handler)
        .taking(VERSIONED + " op_type")
        .withBodyUpTo(Writes.DOCUMENT_BYTES);
  }

  private Route.Handler creating(Route.Handler handler) {
    return request ->
        indices.afterCreating(
            Stream.of(request.parameters().required("index")),
            request,
            () -> handler.handle(request));
  }

  /** Only puts are shed. A delete or a takedown is cheap, and may be urgent. */
  private CompletableFuture<Response> put(Request request, String[] opTypes, SlowPuts.Store store) {
    if (!indices.gate().admitsPut()) {
      return CompletableFuture.completedFuture(OVERLOADED);
    }
    Parameters url = checked(request);
    boolean create = url.choice("op_type", opTypes).equals("create");
    String id = url.text("id");
    return submit(
        request,
        /* takedown= */ false,
        store,
        writes ->
            create ? writes.create(id, url, request.body()) : writes.put(id, url, request.body()));
  }

  private CompletableFuture<Response> update(Request request) {
    if (!indices.gate().admitsPut()) {
      return CompletableFuture.completedFuture(OVERLOADED);
    }
    Parameters url = checked(request);
    String name = url.required("index");
    Update update =
        Update.parse(
            url.text("id"),
            WriteOptions.routing(url, null),
            url,
            SourceChoice.NONE.overriddenBy(url),
            request.body(),
            request.caller());
    return indices.attempt(
        names -> {
          Index index = names.toWrite(name, request.caller(), /* takedown= */ false);
          return unlessAliasRefuses(
              request,
              names,
              index,
              SpanningAlias.Intent.toStore(update.id()),
              () ->
                  turns
                      .take(
                          index.spec().keyOf(update.id()),
                          Timeouts.remainingNanos(request, 1) / 2,
                          () -> run(request, new Updating(name, index, update)))
                      .thenApply(results -> respond(index, update.id(), results.getFirst())));
        });
  }

  private CompletableFuture<List<WriteResult>> run(Request request, Updating item) {
    WriteTerms terms = Timeouts.termsOfOne(request, /* takedown= */ false);
    return new UpdateRounds(item.index(), List.of(item), terms, request.clock()::nanos, room).run();
  }

  private CompletableFuture<Response> delete(Request request) {
    Parameters url = checked(request);
    Options.parse("delete", request.body()).finish();
    return submit(
        request,
        /* takedown= */ false,
        SlowPuts::storeIfAwaited,
        _ -> Writes.delete(url.text("id"), url));
  }

  private CompletableFuture<Response> takedown(Request request) {
    Options body = Options.parse("takedown", request.body());
    Write write = Writes.takedown(checked(request).text("id"), body, request.caller());
    body.finish();
    return submit(request, /* takedown= */ true, SlowPuts::storeIfAwaited, _ -> write);
  }

  private static Parameters checked(Request request) {

    WriteOptions.checkUrl(request.parameters());
    return request.parameters();
  }

  private CompletableFuture<Response> submit(
      Request request, boolean takedown, SlowPuts.Store store, Function<Writes, Write> build) {
    return indices.attempt(
        names -> {
          Index index =
              names.toWrite(request.parameters().text("index"), request.caller(), takedown);
          return TimedAnalysis.then(
              request,
              () -> TimedAnalysis.ofOne(request, () -> build.apply(new Writes(index))),
              write -> send(request, names, index, write, store));
        });
  }

  private static CompletableFuture<Response> send(
      Request request, IndexNames names, Index index, Write write, SlowPuts.Store store) {
    Supplier<CompletableFuture<Response>> storing =
        () ->
            store
                .apply(request, index, write)
                .thenApply(outcome -> respond(index, write.id(), WriteResult.of(write, outcome)));
    return write.action() == Action.TAKEDOWN
        ? storing.get()
        : unlessAliasRefuses(request, names, index, SpanningAlias.Intent.of(write), storing);
  }

  private static CompletableFuture<Response> unlessAliasRefuses(
      Request request,
      IndexNames names,
      Index index,
      SpanningAlias.Intent write,
      Supplier<CompletableFuture<Response>> storing) {
    String name = request.parameters().required("index");
    var alias = SpanningAlias.of(names, name, index, request.clock()::nanos);
    if (alias.others().isEmpty()) {
      return storing.get();
    }
    return alias
        .refusalsOf(List.of(write), () -> Timeouts.remainingNanos(request, 1) / 2)
        .thenCompose(
            refusal ->
                refusal.isEmpty()
                    ? storing.get()
                    : CompletableFuture.completedFuture(
                        respond(index, write.id(), refusal.values().iterator().next())));
  }

  private static Response respond(Index index, String id, WriteResult result) {
    if (result.indexChanged()) {
      throw Indices.changed();
    }
    return switch (result.toldThrough(index, id)) {
      case WriteResult.Failed failed -> failed.error().toResponse();
      case WriteResult.Acknowledged done ->
          Response.json(
                  done.status(),
                  json -> {
                    json.writeStringField("_index", index.name());
                    json.writeStringField("_id", id);
                    done.writeFields(json);
                  })
              .expecting(done.source().length);
    };
  }
}
