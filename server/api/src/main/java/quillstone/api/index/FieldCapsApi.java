package quillstone.api.index;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/** {@code _field_caps}: what can be done with each field, over several indices. */
public record FieldCapsApi(Indices indices) {
  private record Capability(String type, boolean searchable, boolean aggregatable) {}

  private static final Capability OBJECT = new Capability("object", false, false);
  private static final Capability UNMAPPED = new Capability("unmapped", false, false);

  /** OpenSearch has no deeper objects. Their names grow with the square of a field's. */
  private static final int MAX_LISTED_DEPTH = 20;

  public List<Route> routes() {
    return List.of(
        Route.of("GET POST", "/_field_caps /{index}/_field_caps", Access.READ, this::answer)
            .taking(IndexSelection.PARAMETERS)
            .taking("fields include_unmapped"));
  }

  private CompletableFuture<Response> answer(Request request) {
    Options.parse("_field_caps", request.body()).finish();
    List<String> patterns = request.parameters().list("fields");
    if (patterns.isEmpty()) {
      throw ApiException.badRequest("[fields] must name some fields, or * for all");
    }
    boolean unmapped = request.parameters().flag("include_unmapped", false);
    return indices.withLatest(
        names -> {
          List<Index> chosen =
              names.resolve(
                  IndexSelection.of(request.parameters()), Purpose.DESCRIBE, request.caller());
          return CompletableFuture.supplyAsync(
              () -> TreeResponse.of(describe(chosen, patterns, unmapped)), Indices.OFF_LOOP);
        });
  }

  private static ObjectNode describe(List<Index> chosen, List<String> patterns, boolean unmapped) {
    var byFieldAndIndex = new TreeMap<String, Map<String, Capability>>();
    for (Index index : chosen) {
      capabilitiesOf(index.spec().mapping())
          .forEach(
              (field, can) ->
                  byFieldAndIndex
                      .computeIfAbsent(field, _ -> new TreeMap<>())
                      .put(index.name(), can));
    }
    var wanted = new HashSet<String>();
    for (String field : byFieldAndIndex.keySet()) {
      if (patterns.stream().anyMatch(pattern -> Glob.matches(pattern, field))) {
        wanted.add(field);
        parentsOf(field).stream()
            .filter(parent -> byFieldAndIndex.getOrDefault(parent, Map.of()).containsValue(OBJECT))
            .forEach(wanted::add);
      }
    }
    byFieldAndIndex.keySet().retainAll(wanted);

    ObjectNode body = JsonNodeFactory.instance.objectNode();
    chosen.stream().map(Index::name).forEach(body.putArray("indices")::add);
    ObjectNode fields = body.putObject("fields");
    byFieldAndIndex.forEach(
        (field, byIndex) -> {
          if (unmapped) {
            chosen.forEach(index -> byIndex.putIfAbsent(index.name(), UNMAPPED));
          }
          describeField(byIndex, fields.putObject(field));
        });
    return body;
  }

  private static Map<String, Capability> capabilitiesOf(Mapping mapping) {
    var all = new TreeMap<String, Capability>();
    all.put("_id", new Capability("_id", true, false));
    for (Field field : mapping.declared()) {
      boolean indexed = mapping.field(field.name()) != null;
      all.put(
          field.name(),
          new Capability(
              MappingJson.typeOf(field), indexed, indexed && field.type() != Mapping.Type.TEXT));
      parentsOf(field.name()).forEach(parent -> all.putIfAbsent(parent, OBJECT));
    }
    return all;
  }

  private static List<String> parentsOf(String field) {
    return IntStream.range(0, field.length())
        .filter(end -> field.charAt(end) == '.')
        .limit(MAX_LISTED_DEPTH)
        .mapToObj(end -> field.substring(0, end))
        .toList();
  }

  private static void describeField(Map<String, Capability> byIndex, ObjectNode byType) {
    for (String type : byIndex.values().stream().map(Capability::type).distinct().toList()) {
      var alike = new TreeMap<>(byIndex);
      alike.values().removeIf(can -> !can.type.equals(type));
      ObjectNode json = byType.putObject(type).put("type", type);
      addFlag("searchable", Capability::searchable, alike, json);
      addFlag("aggregatable", Capability::aggregatable, alike, json);
      if (alike.size() < byIndex.size()) {
        alike.keySet().forEach(json.putArray("indices")::add);
      }
    }
  }

  /** True if it holds in every index. If they differ, those in which it does not are named. */
  private static void addFlag(
      String name, Predicate<Capability> holds, Map<String, Capability> byIndex, ObjectNode json) {
    var lacking = new TreeMap<>(byIndex);
    lacking.values().removeIf(holds);
    json.put(name, lacking.isEmpty());
    if (!lacking.isEmpty() && lacking.size() < byIndex.size()) {
      lacking.keySet().forEach(json.putArray("non_" + name + "_indices")::add);
    }
  }
}
