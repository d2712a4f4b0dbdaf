package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.query.AliasFilters;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;

/** Changes the mappings and settings of live indices, and closes and opens them. */
public record IndexEditApi(Indices indices, CollectionAdmin admin) {
  public List<Route> routes() {
    return List.of(
        route(
            "PUT POST",
            "/{index}/_mapping",
            (request, chosen) ->
                remap(
                    request,
                    chosen,
                    mapping ->
                        MappingJson.requireRestorable(
                            MappingJson.requireOneSimilarity(
                                MappingJson.extend(
                                    mapping, Options.parse("mapping", request.body())),
                                name -> mapping.field(name) == null)))),
        route(
            "PUT",
            "/_settings /{index}/_settings",
            (request, chosen) ->
                remap(
                    request,
                    chosen,
                    mapping ->
                        MappingJson.withSettings(mapping, IndexJson.settingsIn(request.body())))),
        route("POST", "/{index}/_close", (request, chosen) -> shut(request, chosen, true))
            .taking("wait_for_active_shards"),
        route("POST", "/{index}/_open", (request, chosen) -> shut(request, chosen, false))
            .taking("wait_for_active_shards"));
  }

  private Route route(
      String methods,
      String paths,
      BiFunction<Request, List<CollectionEntry>, CompletableFuture<Response>> handler) {
    return Route.of(
            methods,
            paths,
            Access.ADMIN,
            request ->
                indices.withConfirmed(
                    request,
                    names ->
                        handler.apply(
                            request,
                            names.entries(
                                IndexSelection.of(request.parameters()),
                                Purpose.EDIT,
                                request.caller()))))
        .taking(IndexChanges.PARAMETERS)
        .taking(IndexSelection.PARAMETERS);
  }

  private CompletableFuture<Response> remap(
      Request request, List<CollectionEntry> chosen, UnaryOperator<Mapping> edit) {
    if (request.body().length == 0) {
      throw ApiException.badRequest("the body must say what is to change");
    }
    // Most bodies cannot hold a field alias, and an edit of a large mapping is slow.
    String body = new String(request.body(), UTF_8);
    List<CollectionEntry> suspects =
        body.contains("alias") || body.contains("\\u") ? chosen : List.of();
    CollectionAdmin.Terms terms = IndexChanges.termsOf(request);
    var aliases = new NewFieldAliases(indices, terms.timeoutNanos());
    return IndexChanges.acknowledge(
        CompletableFuture.runAsync(() -> aliases.check(suspects, edit), Indices.OFF_LOOP)
            .thenCompose(
                _ ->
                    admin.remapAll(
                        chosen.stream().map(CollectionEntry::id).toList(),
                        entry -> {
                          Mapping before = entry.spec().mapping();
                          Mapping after = aliases.confirm(entry, edit.apply(before));
                          return AliasFilters.requireUnspoilt(before, after, entry.aliases());
                        },
                        terms))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    aliases.release();
                  }
                })
            .thenApplyAsync(
                done -> {
                  LateFieldSettlement.settleEmpty(indices, chosen);
                  return done;
                },
                Indices.OFF_LOOP));
  }

  private CompletableFuture<Response> shut(
      Request request, List<CollectionEntry> chosen, boolean shut) {
    // An index that a swap has replaced counts as deleted, so no pattern opens it.
    List<String> named = IndexSelection.of(request.parameters()).names().spelledOut();
    CopyRecord copies = indices.known().copies();
    List<Integer> ids =
        chosen.stream()
            .filter(it -> shut || !copies.relative(it.id()).replaced() || named.contains(it.name()))
            .map(CollectionEntry::id)
            .toList();
    return admin
        .shut(ids, shut, IndexChanges.termsOf(request))
        .thenApply(
            done ->
                Response.json(
                    200,
                    json -> {
                      json.writeBooleanField("acknowledged", done);
                      json.writeBooleanField("shards_acknowledged", done);
                      if (shut) {
                        json.writeObjectFieldStart("indices");
                        for (CollectionEntry entry : chosen) {
                          json.writeObjectFieldStart(entry.name());
                          json.writeBooleanField("closed", true);
                          json.writeEndObject();
                        }
                        json.writeEndObject();
                      }
                    }))
        .exceptionally(ControlFailures::explain);
  }
}
