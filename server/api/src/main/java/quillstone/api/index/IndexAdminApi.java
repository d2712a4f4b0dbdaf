package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.mapping.ReadingSetting;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Limits;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAdmin;

/** Creates and deletes indices, and joins their lineages. */
public record IndexAdminApi(Indices indices, CollectionAdmin admin, AliasApi.Switch aliases) {
  public List<Route> routes() {
    return List.of(
        // A loader that makes sure of its index must be able to learn that it exists.
        route("PUT", "/{index}", this::create)
            .orWith(Access.WRITE)
            .taking("wait_for_active_shards restoring succeeds")
            .withBodyUpTo(Limits.DEFINITION_BYTES),
        route("DELETE", "/{index}", this::delete)
            .taking(IndexSelection.PARAMETERS)
            .taking(IndexChanges.LINEAGE + " catch_up"),
        route("POST", "/{index}/_lineage", this::join));
  }

  private Route route(
      String methods,
      String path,
      BiFunction<Request, IndexNames, CompletableFuture<Response>> handler) {
    return Route.of(
            methods,
            path,
            Access.ADMIN,
            request -> indices.withConfirmed(request, names -> handler.apply(request, names)))
        .taking(IndexChanges.PARAMETERS);
  }

  private CompletableFuture<Response> create(Request request, IndexNames names) {
    String name = Names.requireIndexName(request.parameters().required("index"));
    if (IndexNames.permits(request.caller(), name)) {
      requireFree(name, names);
    }
    request.caller().require(Access.ADMIN);
    String predecessor = request.parameters().text("succeeds");
    var purpose =
        new CollectionAdmin.Purpose(
            request.parameters().flag("restoring", false),
            predecessor != null && isOrWasInUse(Names.requireIndexName(predecessor), names)
                ? predecessor
                : "");
    // A backup's mapping is to stay as it is.
    byte[] definition =
        purpose.restoring()
            ? ReadingSetting.ofStored(request.body())
            : IndexTemplate.applyTo(name, request.body(), names.catalog());
    boolean stored = purpose.restoring() || !IndexJson.definesAnalysis(request.body());
    return NewIndex.parse(name, definition, stored, names.catalog())
        .create(admin, indices.access(), purpose, IndexChanges.termsOf(request))
        .thenApply(
            created ->
                Response.json(
                    200,
                    json -> {
                      json.writeBooleanField("acknowledged", created.aliased());
                      json.writeBooleanField("shards_acknowledged", created.opened());
                      json.writeStringField("index", name);
                    }))
        .exceptionally(
            failure -> {
              if (failure.getCause() instanceof IllegalArgumentException lost
                  && String.valueOf(lost.getMessage()).endsWith("already exists")) {
                requireFree(name, indices.known());
              }
              return ControlFailures.explain(failure);
            });
  }

  private static boolean isOrWasInUse(String name, IndexNames names) {
    return names.catalog().byName().containsKey(name)
        || names.catalog().formerNames().containsKey(name);
  }

  private static void requireFree(String name, IndexNames names) {
    if (names.catalog().named(name) != null) {
      throw new ApiException(
          400, "resource_already_exists_exception", "index [%s] already exists".formatted(name));
    }
    if (!names.catalog().withAlias(name).isEmpty()) {
      throw new ApiException(
          400, "invalid_index_name_exception", "[%s] already exists as an alias".formatted(name));
    }
  }

  private CompletableFuture<Response> delete(Request request, IndexNames names) {
    Options.parse("delete index", request.body()).finish();
    IndexSelection selection = IndexSelection.of(request.parameters());
    Function<IndexNames, List<Alias.Action>> actions =
        now ->
            idsOf(IndexChanges.toDelete(now, selection, request.caller())).stream()
                .<Alias.Action>map(Alias.RemoveIndex::new)
                .toList();
    return IndexChanges.acknowledge(
        actions.apply(names).isEmpty()
            ? completedFuture(true)
            : aliases.change(
                actions,
                IndexChanges.isSeparate(request),
                AliasApi.Lacking.REFUSE.unlessWaived(request),
                IndexChanges.termsOf(request)));
  }

  private CompletableFuture<Response> join(Request request, IndexNames names) {
    Options.parse("lineage", request.body()).finish();
    IndexSelection selection = IndexSelection.of(request.parameters());
    List<NameList.Part> parts = selection.names().parts();
    if (parts.size() < 2 || parts.stream().anyMatch(part -> part.isPattern() || part.excludes())) {
      throw ApiException.badRequest(
          "a join cannot be undone, so it must name two indices or more, and no pattern");
    }
    return IndexChanges.acknowledge(
        admin.join(
            idsOf(IndexChanges.named(names, selection, request.caller())),
            IndexChanges.termsOf(request)));
  }

  private static List<Integer> idsOf(List<CollectionEntry> entries) {
    return entries.stream().map(CollectionEntry::id).toList();
  }
}
