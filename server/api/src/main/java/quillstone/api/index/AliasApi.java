package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.api.query.AliasFilters;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.CopyRecord;
import quillstone.model.store.CollectionAdmin;

/** Lists and changes aliases. All the actions of one request take effect at once, or none does. */
public record AliasApi(Indices indices, Switch aliases) {
  /** What to do if a name would pass to a copy that lacks writes. */
  public enum Lacking {
    CARRY,
    REFUSE,
    WAIVE;

    /** This, unless the request says {@code catch_up=false}. */
    Lacking unlessWaived(Request request) {
      return request.parameters().flag("catch_up", true) ? this : WAIVE;
    }
  }

  /**
   * Does what {@link CollectionAdmin#changeAliases} does, with the actions that the request comes
   * to under the names as they then are.
   */
  public interface Switch {
    CompletableFuture<Boolean> change(
        Function<IndexNames, List<Alias.Action>> request,
        boolean separate,
        Lacking lacking,
        CollectionAdmin.Terms terms);
  }

  private static final String ONE = "/{index}/_alias/{name} /{index}/_aliases/{name}";

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/_alias /_aliases /_alias/{name} /{index}/_alias /{index}/_aliases /{index}/_alias/{name}",
                Access.READ,
                request -> indices.withLatest(names -> completedFuture(list(request, names))))
            .taking(IndexSelection.PARAMETERS)
            .taking(IndexApi.CONTROL_PARAMETERS),
        change("POST", "/_aliases", AliasApi::parseActions),
        change("PUT POST", ONE, AliasApi::parsePut),
        change(
            "DELETE",
            ONE,
            (request, names) ->
                removals(inPath(request, names), request.parameters().list("name"), true)));
  }

  private Route change(
      String methods, String paths, BiFunction<Request, IndexNames, List<Alias.Action>> parse) {
    return Route.of(
            methods,
            paths,
            Access.ADMIN,
            request -> {
              boolean separate = IndexChanges.isSeparate(request);
              return indices.withConfirmed(
                  request,
                  _ ->
                      IndexChanges.acknowledge(
                          aliases.change(
                              names -> parse.apply(request, names),
                              separate,
                              Lacking.CARRY.unlessWaived(request),
                              IndexChanges.termsOf(request))));
            })
        .taking(IndexChanges.PARAMETERS)
        .taking(IndexChanges.LINEAGE + " catch_up");
  }

  private static Response list(Request request, IndexNames names) {
    List<String> asked = request.parameters().list("name");
    NameList listed = NameList.of(asked);
    Predicate<String> wanted =
        alias -> IndexNames.permits(request.caller(), alias) && listed.takes(alias);
    List<CollectionEntry> chosen =
        names.select(IndexSelection.of(request.parameters()), request.caller()).stream()
            .map(Index::entry)
            .filter(entry -> asked.isEmpty() || entry.aliases().keySet().stream().anyMatch(wanted))
            .toList();
    List<String> missing =
        listed.spelledOut().stream()
            .filter(
                name ->
                    !wanted.test(name)
                        || chosen.stream().noneMatch(entry -> entry.aliases().containsKey(name)))
            .toList();
    if (!missing.isEmpty() || chosen.isEmpty()) {
      names.requireConfirmed();
    }
    int status = missing.isEmpty() ? 200 : 404;
    return Response.json(
        status,
        json -> {
          if (!missing.isEmpty()) {
            json.writeStringField("error", "alias " + missing + " missing");
            json.writeNumberField("status", status);
          }
          for (CollectionEntry entry : chosen) {
            json.writeObjectFieldStart(entry.name());
            IndexJson.writeAliases(json, entry, wanted);
            json.writeEndObject();
          }
        });
  }

  private static List<Alias.Action> parsePut(Request request, IndexNames names) {
    Options body = Options.parse("alias", request.body());
    List<Alias.Action> actions =
        additions(inPath(request, names), List.of(request.parameters().required("name")), body);
    body.finish();
    return actions;
  }

  private static List<Alias.Action> parseActions(Request request, IndexNames names) {
    Options body = Options.parse("aliases", request.body());
    var actions = new ArrayList<Alias.Action>();
    var vain = new ArrayList<Alias.Remove>();
    List<JsonNode> nodes = body.nodes("actions");
    body.finish();
    if (nodes.isEmpty()) {
      throw ApiException.badRequest("[aliases] needs some [actions]");
    }
    for (JsonNode node : nodes) {
      Options wrapper = Options.of("actions", node);
      String kind = wrapper.onlyOtherKey("action");
      Options options = wrapper.object(kind);
      var selection =
          new IndexSelection(
              String.join(",", oneOrMany(options, "index", "indices")), false, false);
      List<CollectionEntry> chosen =
          kind.equals("remove_index")
              ? IndexChanges.toDelete(names, selection, request.caller())
              : IndexChanges.named(names, selection, request.caller());
      actions.addAll(
          switch (kind) {
            case "add" -> additions(chosen, oneOrMany(options, "alias", "aliases"), options);
            case "remove" -> {
              List<String> aliases = oneOrMany(options, "alias", "aliases");
              vain.addAll(vainRemovals(chosen, aliases));
              yield removals(chosen, aliases, options.flag("must_exist", false));
            }
            case "remove_index" ->
                chosen.stream().map(entry -> new Alias.RemoveIndex(entry.id())).toList();
            default ->
                throw ApiException.malformed(
                    "[actions] takes add, remove and remove_index, not [%s]".formatted(kind));
          });
      options.finish();
      if (actions.size() > 2 * Alias.MAX_ALIASES) {
        throw ApiException.badRequest("[actions] are too many for one request");
      }
    }
    if (actions.isEmpty()) {
      throw missing(List.of());
    }
    actions.addAll(0, impliedRemovals(actions, vain, names.copies()));
    return actions;
  }

  /**
   * They change nothing, but show the controllers a swap that another has overtaken. Deleting an
   * index counts as a removal of each alias whose writes the request would give to a relative.
   */
  private static List<Alias.Remove> impliedRemovals(
      List<Alias.Action> actions, List<Alias.Remove> vain, CopyRecord copies) {
    List<Alias.Add> adds =
        actions.stream().filter(Alias.Add.class::isInstance).map(Alias.Add.class::cast).toList();
    Set<String> added = adds.stream().map(Alias.Add::alias).collect(toSet());
    Stream<Alias.Remove> byDeletion =
        actions.stream()
            .filter(Alias.RemoveIndex.class::isInstance)
            .map(Alias.Action::collection)
            .distinct()
            .flatMap(
                gone ->
                    adds.stream()
                        .filter(add -> !Boolean.FALSE.equals(add.writeIndex()))
                        .filter(add -> copies.areKin(gone, add.collection()))
                        .map(add -> new Alias.Remove(gone, add.alias())));
    return Stream.concat(vain.stream().filter(remove -> added.contains(remove.alias())), byDeletion)
        .distinct()
        .limit(Alias.MAX_ALIASES)
        .toList();
  }

  /** The aliases that a single index is to lose, and does not have. */
  private static List<Alias.Remove> vainRemovals(
      List<CollectionEntry> chosen, List<String> aliases) {
    return chosen.size() != 1
        ? List.of()
        : aliases.stream()
            .filter(alias -> !chosen.getFirst().aliases().containsKey(alias))
            .map(alias -> new Alias.Remove(chosen.getFirst().id(), alias))
            .toList();
  }

  private static List<Alias.Action> additions(
      List<CollectionEntry> chosen, List<String> aliases, Options options) {
    if ((long) chosen.size() * aliases.size() > Alias.MAX_ALIASES) {
      throw ApiException.badRequest(
          "a cluster may have at most %d aliases".formatted(Alias.MAX_ALIASES));
    }
    List<CollectionSpec> specs = chosen.stream().map(CollectionEntry::spec).toList();
    List<AliasJson> added =
        aliases.stream().map(name -> AliasJson.parse(name, options, specs)).toList();
    // Only those that come with their index may wait for a field.
    specs.forEach(spec -> AliasFilters.requireUsable(spec.mapping(), added.getFirst().filter()));
    return added.stream().flatMap(alias -> chosen.stream().map(alias::addTo)).toList();
  }

  private static List<Alias.Action> removals(
      List<CollectionEntry> chosen, List<String> patterns, boolean mustExist) {
    var actions = new ArrayList<Alias.Action>();
    NameList listed = NameList.of(patterns).forChange();
    for (CollectionEntry entry : chosen) {
      entry.aliases().keySet().stream()
          .filter(listed::takes)
          .forEach(alias -> actions.add(new Alias.Remove(entry.id(), alias)));
    }
    if (mustExist && actions.isEmpty()) {
      throw missing(patterns);
    }
    return actions;
  }

  private static List<CollectionEntry> inPath(Request request, IndexNames names) {
    return IndexChanges.named(
        names,
        new IndexSelection(request.parameters().required("index"), false, false),
        request.caller());
  }

  private static List<String> oneOrMany(Options options, String one, String many) {
    List<String> named =
        Stream.concat(options.texts(one).stream(), options.texts(many).stream()).toList();
    if (named.isEmpty()) {
      throw ApiException.malformed(options.describe(one) + " is required");
    }
    return named;
  }

  private static ApiException missing(List<String> aliases) {
    return new ApiException(
        404,
        "aliases_not_found_exception",
        aliases.isEmpty() ? "no alias to remove exists" : "aliases " + aliases + " missing");
  }
}
