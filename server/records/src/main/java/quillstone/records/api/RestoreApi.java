package quillstone.records.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.document.Receipt;
import quillstone.api.document.Timeouts;
import quillstone.api.document.WriteResult;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.EveryReplica;
import quillstone.api.index.Index;
import quillstone.api.index.IndexJson;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.mapping.PutValidator;
import quillstone.control.ControlClient;
import quillstone.control.RestoreProgress;
import quillstone.control.state.BackupDescent;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.model.wire.MalformedException;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter;
import quillstone.records.backup.RestoreGate;
import quillstone.records.legacy.UnboundWrites;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/** Takes a backup's bundles back in. Every request is safe to repeat. */
public final class RestoreApi {
  /** A page, and one document of the largest size after it. */
  private static final int BUNDLE_BYTES = 64 << 20;

  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Indices indices;
  private final Listings listings;
  private final ControlClient controllers;
  private final RestoreBinding binding;

  public RestoreApi(Indices indices, Listings listings, RestoreBinding binding) {
    this.indices = indices;
    this.listings = listings;
    this.controllers = binding.controllers();
    this.binding = binding;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("PUT", "/{index}/_restore", Access.ADMIN, this::beginOrCheck)
            .taking("backup parts restored_from list_as_of takedowns_in_place unrouted dry_run")
            .taking(SameIndex.PARAMETERS),
        Route.of("POST", "/{index}/_restore/check", Access.ADMIN, this::checkTakedowns)
            .taking("backup"),
        Route.of("GET", "/{index}/_restore", Access.ADMIN, on(this::listUnbound))
            .taking(Paging.PARAMETERS),
        Route.of("POST", "/{index}/_restore", Access.ADMIN, on(this::restore))
            .taking(
                "timeout backup part bundle more other_mapping verified as_takedowns list_as_of")
            .taking(SameIndex.PARAMETERS)
            .in(Lane.BULKS)
            .withBodyUpTo(BUNDLE_BYTES),
        Route.of(
                "DELETE",
                "/{index}/_restore",
                Access.ADMIN,
                onConfirmed((_, index) -> end(index.entry().id())))
            .taking(SameIndex.PARAMETERS),
        Route.of(
            "DELETE",
            "/_cluster/restoring",
            Access.ADMIN,
            request ->
                indices.withConfirmed(
                    request, _ -> end(controllers.state().founding().firstShard()))));
  }

  private Route.Handler on(BiFunction<Request, Index, CompletableFuture<Response>> handler) {
    return request -> indices.attempt(names -> handler.apply(request, indexOf(request, names)));
  }

  /** For a request that gives the controllers a command. */
  private Route.Handler onConfirmed(
      BiFunction<Request, Index, CompletableFuture<Response>> handler) {
    return request ->
        indices.withConfirmed(request, names -> handler.apply(request, indexOf(request, names)));
  }

  private Index indexOf(Request request, IndexNames names) {
    Index index = names.toExport(request.parameters().text("index"), request.caller());
    SameIndex.require(request.parameters(), index.entry(), controllers.state());
    return index;
  }

  private RestoreProgress progressOf(Index index) {
    return new RestoreProgress(controllers, index.entry().id());
  }

  private CompletableFuture<Response> beginOrCheck(Request request) {
    Parameters url = request.parameters();
    if (!url.flag("dry_run", false)) {
      return onConfirmed(this::begin).handle(request);
    }
    return tryOut(
        request,
        target ->
            binding
                .check(target, url.required("backup"), descentIn(request, target))
                .thenApply(
                    _ ->
                        Response.json(
                            200,
                            json -> {
                              json.writeBooleanField("acknowledged", true);
                              json.writeBooleanField("guards_routings", isUpgraded());
                            })));
  }

  private CompletableFuture<Response> checkTakedowns(Request request) {
    return tryOut(
        request,
        target -> {
          Options body = Options.parse("restore", request.body());
          List<String> ids = body.texts("takedowns").stream().map(Names::requireId).toList();
          return binding
              .checkTakedowns(
                  target, request.parameters().required("backup"), descentIn(body, target), ids)
              .thenApply(_ -> Response.acknowledged());
        });
  }

  /** The check gets the name of the request's index, which need not exist. */
  private CompletableFuture<Response> tryOut(
      Request request, Function<String, CompletableFuture<Response>> check) {
    String name = Names.requireIndexName(request.parameters().required("index"));
    return indices.withLatest(
        names -> {
          boolean isNew =
              IndexNames.permits(request.caller(), name)
                  && !names.catalog().byName().containsKey(name);
          return check
              .apply(isNew ? name : names.toExport(name, request.caller()).name())
              .exceptionally(ControlFailures::explain);
        });
  }

  /** With no body, the index stays where it was created, and joins only copies of that backup. */
  private BackupDescent descentIn(Request request, String target) {
    Parameters url = request.parameters();
    if (request.body().length == 0) {
      LineageIdentity known =
          LineageIdentity.ofBackup(url.required("backup"))
              .plus(LineageIdentity.ofSomeIndexOf(url.list("restored_from")));
      return new BackupDescent(known, target, target, false);
    }
    return descentIn(Options.parse("restore", request.body()), target);
  }

  private BackupDescent descentIn(Options body, String target) {
    BackupDescent descent;
    try {
      descent =
          new BackupDescent(
              identityIn(body),
              body.text("collection", target),
              body.texts("copy_of"),
              body.flag("separate", false),
              standingIn(body));
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
    body.finish();
    return descent;
  }

  private LineageIdentity identityIn(Options body) {
    var all = new LineageIdentity(body.texts("lineage"));
    LineageIdentity covered = all.without(body.texts("lacking"));
    return controllers.state().featureVersion() < FeatureVersion.COVERAGE
        ? covered
        : all.asLacking().plus(covered);
  }

  private static @Nullable BackupStanding standingIn(Options body) {
    String cluster = body.text("cluster_uuid", "");
    String index = body.text("index_uuid", "");
    Boolean lagging = body.node("lagging") != null ? (Boolean) body.flag("lagging", false) : null;
    List<String> names = body.texts("names").stream().map(Names::requireId).toList();
    List<String> rivals = body.texts("rivals").stream().map(Names::requireId).toList();
    if (names.size() > Alias.MAX_ALIASES + 1) {
      throw new IllegalArgumentException("[names] has more than an index can have");
    }
    if (index.isEmpty()) {
      return null;
    }
    if (index.length() < 2 * Integer.BYTES) {
      throw new IllegalArgumentException("[index_uuid] is not what a cluster gives an index");
    }
    int id = IndexJson.idIn(index);
    var _ = LineageIdentity.ofIndex(cluster, id); // Refuses what is no cluster's id.
    if (!Boolean.TRUE.equals(lagging)) {
      return new BackupStanding(cluster, id, lagging, List.of(), List.of());
    }
    // With too many rivals to keep, it lags for every name.
    return new BackupStanding(
        cluster, id, true, names, rivals.size() > Alias.MAX_ALIASES ? List.of() : rivals);
  }

  private CompletableFuture<Response> begin(Request request, Index index) {
    Parameters url = request.parameters();
    var begin =
        new Command.BeginRestore(
            url.required("backup"),
            number(url, "parts", 1, ShardSet.MAX_SHARDS),
            url.list("restored_from"),
            url.number("list_as_of", 0, 0, Long.MAX_VALUE),
            url.flag("takedowns_in_place", false),
            index.entry().id(),
            url.flag("unrouted", false) && isUpgraded());
    return binding
        .bind(
            index.entry(),
            begin,
            descentIn(request, index.name()),
            new CollectionAdmin.Terms(SETTLING_NANOS, request.sender()))
        .thenApply(
            restore ->
                Response.json(
                    200,
                    json -> {
                      json.writeBooleanField(
                          "of_whole_cluster",
                          index.entry().id() == controllers.state().founding().firstShard());
                      json.writeNumberField("list_as_of", restore.listMillis());
                      json.writeBooleanField(
                          "asks_for_routings", isUpgraded() && !restore.unrouted());
                      int[] finished = restore.finished().stream().toArray();
                      json.writeFieldName("finished");
                      json.writeArray(finished, 0, finished.length);
                      json.writeObjectFieldStart("next_bundles");
                      for (var next : restore.nextBundles().entrySet()) {
                        json.writeNumberField(next.getKey().toString(), next.getValue());
                      }
                      json.writeEndObject();
                    }))
        .exceptionally(ControlFailures::explain);
  }

  private boolean isUpgraded() {
    return controllers.state().featureVersion() >= FeatureVersion.ROUTED_ORDER;
  }

  private CompletableFuture<Response> listUnbound(Request request, Index index) {
    var paging = new Paging(index.entry(), listings, controllers);
    Key after = paging.after(request);
    CompletableFuture<Page> read =
        progressOf(index).known().restore() == null
            ? hearIfOfFirstRelease(index, after)
                .thenCompose(
                    _ ->
                        paging.read(
                            Selection.EVERYTHING, after, paging.shardCount(), KnownVersions.NONE))
            : CompletableFuture.completedFuture(new Page(List.of(), null));
    return read.thenApply(UnboundWrites::describe);
  }

  /** A cluster of a later release has an identity from its founding. */
  private CompletableFuture<Void> hearIfOfFirstRelease(Index index, Key after) {
    return controllers.state().catalog().identities().isEmpty() && after.id().isEmpty()
        ? EveryReplica.hear(
            index.entry(), index.documents(), EveryReplica.PATIENCE_NANOS, "is of another backup")
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Response> end(int collection) {
    return new RestoreProgress(controllers, collection)
        .end()
        .thenApply(_ -> Response.acknowledged())
        .exceptionally(ControlFailures::explain);
  }

  /** It answers 200 only once every write is settled. */
  private CompletableFuture<Response> restore(Request request, Index index) {
    Parameters url = request.parameters();
    if (!progressOf(index).known().running()) {
      throw ApiException.badRequest(Ledger.NOT_RESTORING);
    }
    boolean sameMapping = !url.flag("other_mapping", false);
    PutValidator puts = index.puts().get();
    Bundle bundle =
        decode(
            request.body(),
            put -> puts.checkRestored(put, sameMapping),
            url.flag("verified", false));
    requireGuardOfRoutings(index, bundle);
    return (sameMapping ? keepLate(index.entry(), bundle) : CompletableFuture.allOf())
        .thenCompose(_ -> write(request, index, bundle))
        .thenApply(RestoreApi::respond)
        .exceptionally(ControlFailures::explain);
  }

  private void requireGuardOfRoutings(Index index, Bundle bundle) {
    if (bundle.hasRoutings()
        && !RestoreGate.guardsRoutings(controllers.state(), index.entry().id())) {
      throw ApiException.badRequest(
          isUpgraded()
              ? "this bundle has routings, though the restore was bound with unrouted=true"
              : RestoreGate.UPGRADE_FIRST);
    }
  }

  /**
   * A backup has its index's last mapping, and may have earlier documents. One that does not fit
   * the fields that came since is indexed without them, and so they are late again.
   */
  private CompletableFuture<Void> keepLate(CollectionEntry index, Bundle bundle) {
    Mapping known = index.spec().mapping();
    int fewest =
        bundle.writes().stream()
            .filter(write -> write.action() == Action.PUT && write.fields() >= 0)
            .mapToInt(Write::fields)
            .min()
            .orElse(Integer.MAX_VALUE);
    int count = LateFields.of(known).countBefore(known);
    if (fewest >= count) {
      return CompletableFuture.allOf();
    }
    List<String> missed = known.added().subList(fewest, known.added().size());
    return binding
        .admin()
        .remap(index.id(), mapping -> withLate(missed, mapping), SETTLING_NANOS)
        .thenRun(
            () -> {
              throw Indices.changed();
            });
  }

  private static Mapping withLate(List<String> fields, Mapping mapping) {
    LateFields late = LateFields.of(mapping);
    List<String> names =
        mapping.added().stream()
            .filter(name -> fields.contains(name) || late.names().contains(name))
            .toList();
    return new LateFields(names, late.onceUnmapped(), late.inherited(), late.checked())
        .storedIn(mapping);
  }

  private CompletableFuture<List<Outcome>> write(Request request, Index index, Bundle bundle) {
    Parameters url = request.parameters();
    WriteTerms terms =
        WriteTerms.within(Timeouts.remainingNanos(request, bundle.writes().size()))
            .onBehalfOf(request.sender());
    if (url.text("backup") == null && bundle.count(Action.TAKEDOWN) == bundle.writes().size()) {
      return url.flag("as_takedowns", false)
          ? index.documents().write(bundle.writes(), terms)
          : binding
              .staged()
              .write(
                  index.entry(),
                  bundle.writes(),
                  url.number("list_as_of", Long.MAX_VALUE, 0, Long.MAX_VALUE),
                  terms);
    }
    var place =
        new BundleWriter.Place(
            url.required("backup"),
            number(url, "part", 0, ShardSet.MAX_SHARDS - 1),
            number(url, "bundle", 0, Integer.MAX_VALUE - 1));
    var writer = new BundleWriter(index.documents(), progressOf(index));
    boolean more = url.flag("more", false);
    return binding
        .staged()
        .requireNoneNew(index.entry(), bundle.writes())
        .thenCompose(
            _ ->
                more
                    ? writer.writePiece(place, bundle, terms)
                    : writer.write(place, bundle, terms));
  }

  private static int number(Parameters url, String name, int min, int max) {
    var _ = url.required(name);
    return (int) url.number(name, min, min, max);
  }

  private static Bundle decode(byte[] body, UnaryOperator<Write> checkPut, boolean verified) {
    try {
      Bundle sent = Bundle.decode(body);
      return new Bundle(
          sent.writes().stream().map(write -> checked(write, checkPut, verified)).toList(),
          sent.last());
    } catch (MalformedException e) {
      throw ApiException.badRequest("the body is not a bundle of a backup: " + e.getMessage());
    }
  }

  private static Write checked(Write write, UnaryOperator<Write> checkPut, boolean verified) {
    String id = Names.requireId(write.id());
    if (write.externalVersion() < 0
        || (write.action() == Action.DELETE && write.body().length > 0)) {
      throw new MalformedException("[" + id + "] is no valid write");
    }
    try {
      if (write.action() == Action.PUT) {
        return checkPut.apply(write).asRestored();
      }
      return write.action() == Action.TAKEDOWN
          ? Receipt.parse(write.body()).asRestored(verified).takedown(id)
          : write.asRestored();
    } catch (InvalidValueException | ApiException e) {
      throw ApiException.badRequest("[" + id + "]: " + e.getMessage());
    }
  }

  private static Response respond(List<Outcome> outcomes) {
    long takenDown = outcomes.stream().filter(RestoreApi::isTakenDown).count();
    for (Outcome outcome : outcomes) {
      if (!BundleWriter.isSettled(outcome)) {
        // Not the outcome's own status, which might say that none of the others was written.
        String reason = WriteResult.errorOf(outcome).getMessage() + ": send the bundle again";
        return new ApiException(500, "write_outcome_unknown_exception", reason).toResponse();
      }
    }
    return Response.json(200, json -> json.writeNumberField("taken_down", takenDown));
  }

  private static boolean isTakenDown(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.TAKEN_DOWN;
  }
}
