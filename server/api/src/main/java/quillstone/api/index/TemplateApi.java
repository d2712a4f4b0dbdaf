package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.ReadingSetting;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.Glob;
import quillstone.model.store.CollectionAdmin;

/** {@code _index_template}. */
public record TemplateApi(Indices indices, CollectionAdmin admin) {
  private static final String ONE = "/_index_template/{name}";

  public List<Route> routes() {
    return List.of(
        route("PUT POST", ONE, this::put).taking("create"),
        route(
            "GET",
            "/_index_template " + ONE,
            (request, catalog) -> completedFuture(list(request, catalog))),
        route("DELETE", ONE, (request, _) -> delete(request)));
  }

  private Route route(
      String methods,
      String paths,
      BiFunction<Request, CollectionCatalog, CompletableFuture<Response>> handler) {
    return Route.of(
            methods,
            paths,
            Access.ADMIN,
            request ->
                indices.withConfirmed(request, names -> handler.apply(request, names.catalog())))
        .taking(IndexChanges.PARAMETERS);
  }

  private CompletableFuture<Response> put(Request request, CollectionCatalog catalog) {
    String name = Names.requireIndexName(request.parameters().required("name"));
    IndexTemplate template = IndexTemplate.parse(name, Options.parse("template", request.body()));
    // Its faults are named now, and not when the first index meets it.
    NewIndex sample =
        NewIndex.parse(
            "", template.definition().toString().getBytes(UTF_8), /* stored= */ false, catalog);
    var _ = MappingJson.requireOneSimilarity(sample.spec().mapping(), _ -> true);
    template.requireUsablePatterns();
    boolean create = request.parameters().flag("create", false);
    Options body = Options.parse("template", request.body());
    ObjectNode kept = JsonNodeFactory.instance.objectNode();
    body.otherKeys().forEach(key -> kept.set(key, body.node(key)));
    template.patterns().forEach(kept.putArray("index_patterns")::add);
    kept.putArray("composed_of");
    return IndexChanges.acknowledge(
        admin.keepTemplate(
            name,
            ReadingSetting.inNewTemplate(kept),
            latest -> requireRoom(template, create, latest),
            IndexChanges.termsOf(request)));
  }

  private static void requireRoom(
      IndexTemplate template, boolean create, CollectionCatalog catalog) {
    if (create && catalog.templates().containsKey(template.name())) {
      throw ApiException.badRequest("index template [" + template.name() + "] already exists");
    }
    List<String> rivals =
        IndexTemplate.allIn(catalog).filter(template::ties).map(IndexTemplate::name).toList();
    if (!rivals.isEmpty()) {
      throw ApiException.badRequest(
          "%s fit the same names at the same [priority]: choose another".formatted(rivals));
    }
  }

  private CompletableFuture<Response> delete(Request request) {
    String name = request.parameters().required("name");
    return IndexChanges.acknowledge(
        admin.keepTemplate(
            name,
            "",
            latest -> {
              if (!latest.templates().containsKey(name)) {
                throw missing(name);
              }
            },
            IndexChanges.termsOf(request)));
  }

  private static Response list(Request request, CollectionCatalog catalog) {
    String asked = request.parameters().text("name", "*");
    List<String> names =
        catalog.templates().keySet().stream().filter(name -> Glob.matches(asked, name)).toList();
    if (names.isEmpty() && !NameList.isPattern(asked)) {
      throw missing(asked);
    }
    return Response.json(
        200,
        json -> {
          json.writeArrayFieldStart("index_templates");
          for (String name : names) {
            json.writeStartObject();
            json.writeStringField("name", name);
            Response.writeRawField(
                json,
                "index_template",
                ReadingSetting.hiddenIn(requireNonNull(catalog.templates().get(name))));
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private static ApiException missing(String name) {
    return new ApiException(
        404, "resource_not_found_exception", "index template matching [" + name + "] not found");
  }
}
