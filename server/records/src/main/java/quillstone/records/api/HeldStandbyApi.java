package quillstone.records.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import quillstone.analysis.InvalidValueException;
import quillstone.api.document.Timeouts;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.index.TreeResponse;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.control.Controllers;
import quillstone.control.state.Batons.Baton;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.store.CollectionAdmin;
import quillstone.model.wire.MalformedException;
import quillstone.records.backup.Bundle;
import quillstone.records.lineage.StandbyInbox;

/** The routes of an index that is another cluster's standby. Every request is safe to repeat. */
public record HeldStandbyApi(Indices indices, StandbyInbox inbox, Controllers controllers) {
  /** A sender ends a bundle once it is past this, which leaves room under a proxy's usual 1 MB. */
  public static final int ENOUGH_BYTES = 256 << 10;

  private static final long FENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** What a request does to its index. */
  private interface Step extends BiFunction<Request, CollectionEntry, CompletableFuture<?>> {}

  public List<Route> routes() {
    return List.of(
        Route.of("PUT", "/{index}/_held", Access.ADMIN, onConfirmed(this::hold)),
        Route.of("POST", "/{index}/_held/fence", Access.ADMIN, onConfirmed(this::fence)),
        Route.of("POST", "/{index}/_held", Access.TAKEDOWN, on(this::take))
            .taking("timeout " + SameIndex.PARAMETERS)
            .in(Lane.TAKEDOWNS)
            .withBodyUpTo(4 * ENOUGH_BYTES),
        Route.of("POST", "/{index}/_held/greeting", Access.TAKEDOWN, on(this::greet))
            .taking(SameIndex.PARAMETERS),
        Route.of(
                "POST",
                "/{index}/_held/baton",
                Access.TAKEDOWN,
                request -> indices.attempt(names -> offer(request, indexOf(request, names))))
            .taking("token previous " + SameIndex.PARAMETERS),
        Route.of(
                "DELETE",
                "/{index}/_held",
                Access.TAKEDOWN,
                onConfirmed((_, index) -> inbox.release(index)))
            .taking(SameIndex.PARAMETERS));
  }

  private Route.Handler on(Step step) {
    return request -> indices.attempt(names -> run(step, request, names));
  }

  private Route.Handler onConfirmed(Step step) {
    return request -> indices.withConfirmed(request, names -> run(step, request, names));
  }

  private CompletableFuture<Response> run(Step step, Request request, IndexNames names) {
    return step.apply(request, indexOf(request, names))
        .thenApply(_ -> Response.acknowledged())
        .exceptionally(ControlFailures::explain);
  }

  private CollectionEntry indexOf(Request request, IndexNames names) {
    CollectionEntry index =
        names.toWrite(request.parameters().text("index"), request.caller(), true).entry();
    SameIndex.require(request.parameters(), index, controllers.state());
    return index;
  }

  private CompletableFuture<Response> offer(Request request, CollectionEntry index) {
    var url = request.parameters();
    var baton =
        new Baton(
            url.number("token", 0, 0, Long.MAX_VALUE),
            url.number("previous", 0, 0, Long.MAX_VALUE),
            0);
    return inbox
        .offer(index, baton)
        .thenApply(
            held ->
                TreeResponse.of(
                    JsonNodeFactory.instance
                        .objectNode()
                        .put("acknowledged", true)
                        .put("token", held)));
  }

  private CompletableFuture<?> hold(Request request, CollectionEntry index) {
    Options body = Options.parse("standby", request.body());
    String cluster = body.required("of_cluster");
    String collection = Names.requireIndexName(body.required("of_index"));
    body.finish();
    if (!cluster.matches("[0-9a-z]{1,16}")) {
      throw body.invalid("of_cluster", "a cluster's id");
    }
    var hold = new OffsiteCommand.Hold(index.id(), cluster, collection);
    return inbox.collections().give(new CollectionCommand.OnOffsite(hold), request.sender());
  }

  private CompletableFuture<?> fence(Request request, CollectionEntry index) {
    return inbox
        .fence(index.id(), new CollectionAdmin.Terms(FENCE_NANOS, request.sender()))
        .thenAccept(
            holds -> {
              if (!holds) {
                throw new ApiException(
                    500, "timeout_exception", "the index's shard does not answer: send it again");
              }
            });
  }

  private CompletableFuture<?> take(Request request, CollectionEntry index) {
    try {
      List<Write> writes = Bundle.decode(request.body()).writes();
      for (Write write : writes) {
        var _ = Names.requireId(write.id());
        if (write.action() != Action.TAKEDOWN) {
          throw ApiException.badRequest("a standby takes only takedowns");
        }
      }
      return inbox.take(
          index, writes, WriteTerms.within(Timeouts.remainingNanos(request, writes.size())));
    } catch (MalformedException | InvalidValueException e) {
      throw ApiException.badRequest("the body is not a bundle of takedowns: " + e.getMessage());
    }
  }

  private CompletableFuture<?> greet(Request request, CollectionEntry index) {
    Options body = Options.parse("greeting", request.body());
    List<String> marks = body.texts("lineage");
    body.finish();
    return CompletableFuture.completedFuture(marks)
        .thenCompose(_ -> inbox.greet(index, new LineageIdentity(marks)));
  }
}
