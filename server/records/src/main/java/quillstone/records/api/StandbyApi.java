package quillstone.records.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.IndexJson;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.api.index.TreeResponse;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.HeldStandby;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.GuardedLinks;
import quillstone.records.lineage.StandbyWatch;

/** Adds and removes a lineage's standbys, and shows them beside those that this cluster holds. */
public record StandbyApi(
    Indices indices, CollectionService collections, Controllers controllers, GuardedLinks links) {
  private static final long LINK_NANOS = TimeUnit.SECONDS.toNanos(10);

  public List<Route> routes() {
    return List.of(
        Route.of(
            "PUT", "/{index}/_standby/{name}", Access.ADMIN, on(StandbyApi::memberOf, this::set)),
        Route.of(
                "DELETE",
                "/{index}/_standby/{name}",
                Access.ADMIN,
                on(StandbyApi::memberToRemoveFrom, this::remove))
            .taking("unreachable"),
        Route.of(
            "GET",
            "/_standby",
            Access.TAKEDOWN,
            request ->
                indices.withLatest(
                    names -> {
                      // A node that is cut off may have missed a removal.
                      names.requireConfirmed();
                      return describe(request, controllers.state());
                    })));
  }

  /** A deleted index keeps its standbys, as it does its takedowns. */
  private Route.Handler on(
      BiFunction<Request, IndexNames, CollectionEntry> member,
      BiFunction<Request, CollectionEntry, CompletableFuture<?>> change) {
    return request ->
        indices.withConfirmed(
            request,
            names ->
                change
                    .apply(request, member.apply(request, names))
                    .thenApply(_ -> Response.acknowledged())
                    .exceptionally(ControlFailures::explain));
  }

  /** A standby whose lineage has no name left goes by that of its index at the second site. */
  private static CollectionEntry memberOf(Request request, IndexNames names) {
    String name = request.parameters().required("index");
    CollectionCatalog catalog = names.catalog();
    return nameless(request, catalog)
        .filter(each -> each.link().index().equals(name))
        .map(each -> catalog.membersOf(each.lineage()).getLast())
        .findFirst()
        .orElseGet(() -> names.withTakedownsOf(name, request.caller()).entry());
  }

  /** It is also removed by the name that it was added under, unless that leads to a namesake. */
  private static CollectionEntry memberToRemoveFrom(Request request, IndexNames names) {
    CollectionEntry member = memberOf(request, names);
    CollectionCatalog catalog = names.catalog();
    Predicate<Standby> meant = each -> each.name().equals(request.parameters().required("name"));
    if (catalog.standbysOf(member.id()).stream().anyMatch(meant)) {
      return member;
    }
    return nameless(request, catalog)
        .filter(meant)
        .filter(each -> each.link().wasAddedUnder(request.parameters().required("index")))
        .map(each -> catalog.membersOf(each.lineage()).getLast())
        .findFirst()
        .orElse(member);
  }

  /** The standbys whose lineages have no name left. A limited key gets none. */
  private static Stream<Standby> nameless(Request request, CollectionCatalog catalog) {
    return catalog.offsite().standbys().stream()
        .filter(_ -> request.caller().indices().isEmpty())
        .filter(each -> StandbyWatch.namesOf(each, catalog).isEmpty());
  }

  private CompletableFuture<?> set(Request request, CollectionEntry member) {
    String name = Names.requireIndexName(request.parameters().required("name"));
    Options body = Options.parse("standby", request.body());
    boolean required = body.choice("takedowns", "required", "async").equals("required");
    Standby.Link given =
        body.node("link") == null ? null : StandbyLinkJson.parse(body.object("link"));
    body.finish();
    boolean resumes = given != null && isSuspended(member.id(), given);
    return given != null
        ? set(
            request,
            new OffsiteCommand.SetStandby(member.id(), name, given, required, resumes),
            true)
        : forEachNamed(
            request,
            member,
            each ->
                set(
                    request,
                    new OffsiteCommand.SetStandby(member.id(), name, each.link(), required),
                    required));
  }

  private boolean isSuspended(int member, Standby.Link link) {
    return collections.catalog().standbysOf(member).stream()
        .anyMatch(each -> each.isSuspended() && each.link().id().equals(link.id()));
  }

  /** To stop waiting for a broken link must not take that link, so not every change tries it. */
  private CompletableFuture<?> set(
      Request request, OffsiteCommand.SetStandby change, boolean tryLink) {
    Standby.Link link = change.link();
    if (link.cluster().equals(ClusterIds.textOf(controllers.state().cluster()))) {
      throw ApiException.badRequest("a standby must be in another cluster");
    }
    if (change.required() && !change.resumes() && isSuspended(change.member(), link)) {
      throw ApiException.badRequest("nothing was changed: " + GuardedLinks.SUSPENDED);
    }
    CompletableFuture<Optional<String>> tried =
        tryLink
            ? links.greet(link, LineageIdentity.NONE, LINK_NANOS)
            : completedFuture(Optional.empty());
    return tried
        .thenCompose(
            obstacle ->
                obstacle.isEmpty() && change.resumes()
                    ? links.batons().takeBack(link)
                    : completedFuture(obstacle))
        .thenCompose(
            obstacle -> {
              if (obstacle.isPresent()) {
                throw ApiException.badRequest(
                    "nothing was changed, since this cluster cannot use the link: "
                        + obstacle.get());
              }
              return give(request, change);
            });
  }

  private CompletableFuture<?> remove(Request request, CollectionEntry member) {
    boolean unreachable = request.parameters().flag("unreachable", false);
    return forEachNamed(request, member, each -> remove(request, each, unreachable));
  }

  /** The second site hears first, so that it never passes for whole while it is not. */
  private CompletableFuture<?> remove(Request request, Standby standby, boolean unreachable) {
    return links
        .release(standby.link(), LINK_NANOS)
        .thenCompose(
            obstacle -> {
              if (standby.isSuspended() && !unreachable) {
                throw ApiException.badRequest("the standby stays: " + GuardedLinks.SUSPENDED);
              }
              if (obstacle.isPresent() && !unreachable) {
                throw ApiException.badRequest(
                    "the standby stays, since it could not be told (%s), and a restore would go on trusting it. To stop waiting for it, make it async. To remove it anyway, add --unreachable, and delete its index [%s] if that cluster is ever back"
                        .formatted(obstacle.get(), standby.link().index()));
              }
              return give(request, new OffsiteCommand.DropStandby(standby.link().id()));
            });
  }

  private CompletableFuture<?> give(Request request, OffsiteCommand command) {
    return collections.give(new CollectionCommand.OnOffsite(command), request.sender());
  }

  /** A join may have brought two of one name together. */
  private CompletableFuture<?> forEachNamed(
      Request request, CollectionEntry member, Function<Standby, CompletableFuture<?>> change) {
    String name = request.parameters().required("name");
    List<Standby> named =
        collections.catalog().standbysOf(member.id()).stream()
            .filter(each -> each.name().equals(name))
            .toList();
    if (named.isEmpty()) {
      throw new ApiException(
          404,
          "resource_not_found_exception",
          "the index has no standby called [%s]".formatted(name));
    }
    CompletableFuture<?> steps = completedFuture(null);
    for (Standby each : named) {
      steps = steps.thenCompose(_ -> change.apply(each));
    }
    return steps;
  }

  private CompletableFuture<Response> describe(Request request, ClusterState state) {
    CollectionCatalog catalog = state.catalog();
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.put("cluster_uuid", ClusterIds.textOf(state.cluster()));
    ArrayNode standbys = body.putArray("standbys");
    var greetings = new ArrayList<CompletableFuture<?>>();
    if (request.caller().indices().isEmpty()) {
      body.put("unconfirmed_takedowns", collections.standbys().unconfirmed());
      for (Standby standby : catalog.offsite().standbys()) {
        ObjectNode json = describe(standby, catalog, standbys.addObject());
        greetings.add(
            collections
                .standbys()
                .greet(standby, state)
                .thenAccept(
                    obstacle ->
                        json.put("problem", obstacle.orElse(null))
                            .put(
                                "state",
                                obstacle.isPresent()
                                    ? "broken"
                                    : standby.uncopied().isEmpty() ? "ready" : "copying")));
      }
    }
    ArrayNode held = body.putArray("held");
    for (HeldStandby each : catalog.offsite().held()) {
      CollectionEntry index = catalog.ownerOf(each.index());
      if (index != null && IndexNames.permits(request.caller(), index.name())) {
        ObjectNode json = held.addObject().put("index", index.name());
        json.put("index_uuid", IndexJson.uuidOf(index))
            .put("of_cluster", each.cluster())
            .put("of_index", each.collection())
            .put("whole", each.whole())
            .put("fenced", each.fenced());
        each.lineage().marks().forEach(json.putArray("lineage")::add);
      }
    }
    return CompletableFuture.allOf(greetings.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> TreeResponse.of(body));
  }

  private static ObjectNode describe(Standby standby, CollectionCatalog catalog, ObjectNode json) {
    json.put("name", standby.name()).put("takedowns", standby.required() ? "required" : "async");
    json.put("suspended", standby.isSuspended());
    List<String> names = StandbyWatch.namesOf(standby, catalog);
    (names.isEmpty() ? List.of(standby.link().index()) : names)
        .forEach(json.putArray("names")::add);
    json.set("link", StandbyLinkJson.withoutSecrets(standby.link()));
    return json;
  }
}
