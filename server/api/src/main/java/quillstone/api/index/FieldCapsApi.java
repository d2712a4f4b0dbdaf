package quillstone.api.index;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.http.Access;
import quillstone.http.AnswerRoom;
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

  /** The indices in which a field has one capability, by their places in order of name. */
  private record Holders(Capability can, BitSet places) {}

  /** About the heap of one field's holders. */
  private static final long FIELD_BYTES = 140;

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
              () -> describe(chosen, patterns, unmapped, request.answerRoom().newPart()),
              Indices.OFF_LOOP);
        });
  }

  /** Holds a bit for each field and index. Their names are paired only as they are written. */
  private static Response describe(
      List<Index> chosen, List<String> patterns, boolean unmapped, AnswerRoom.Part held) {
    List<Index> sorted = chosen.stream().sorted(Comparator.comparing(Index::name)).toList();
    List<String> names = sorted.stream().map(Index::name).toList();
    Predicate<String> asked =
        field -> patterns.stream().anyMatch(pattern -> Glob.matches(pattern, field));
    var fields = new TreeMap<String, List<Holders>>();
    for (Index index : sorted) {
      capabilitiesOf(index.spec().mapping()).keySet().stream()
          .filter(asked)
          .flatMap(field -> Stream.concat(Stream.of(field), parentsOf(field).stream()))
          .forEach(
              field -> {
                if (fields.putIfAbsent(field, List.of()) == null) {
                  held.add(FIELD_BYTES + field.length() + names.size() / Byte.SIZE);
                }
              });
    }
    for (int i = 0; i < sorted.size(); i++) {
      int place = i;
      capabilitiesOf(sorted.get(i).spec().mapping())
          .forEach(
              (field, can) -> fields.computeIfPresent(field, (_, all) -> with(all, can, place)));
    }
    fields
        .entrySet()
        .removeIf(
            field ->
                !asked.test(field.getKey())
                    && placesOf(field.getValue(), OBJECT::equals).isEmpty());
    return Response.json(
            200,
            json -> {
              json.writeArrayFieldStart("indices");
              for (Index index : chosen) {
                json.writeString(index.name());
              }
              json.writeEndArray();
              json.writeObjectFieldStart("fields");
              for (var field : fields.entrySet()) {
                json.writeObjectFieldStart(field.getKey());
                writeField(
                    json,
                    unmapped ? withUnmapped(field.getValue(), names.size()) : field.getValue(),
                    names);
                json.writeEndObject();
              }
              json.writeEndObject();
            })
        .expecting(fields.size() * (FIELD_BYTES + (unmapped ? names.size() : 0)));
  }

  private static List<Holders> with(List<Holders> all, Capability can, int place) {
    for (Holders some : all) {
      if (some.can.equals(can)) {
        some.places.set(place);
        return all;
      }
    }
    return with(plus(all, new Holders(can, new BitSet())), can, place);
  }

  private static List<Holders> withUnmapped(List<Holders> all, int indexCount) {
    BitSet lacking = placesOf(all, _ -> true);
    lacking.flip(0, indexCount);
    return lacking.isEmpty() ? all : plus(all, new Holders(UNMAPPED, lacking));
  }

  /** In the order of each one's first index. An empty one goes last. */
  private static List<Holders> plus(List<Holders> all, Holders more) {
    return List.copyOf(
        Stream.concat(all.stream(), Stream.of(more))
            .sorted(
                Comparator.comparingInt(
                    some -> some.places.stream().findFirst().orElse(Integer.MAX_VALUE)))
            .toList());
  }

  private static BitSet placesOf(List<Holders> all, Predicate<Capability> test) {
    var places = new BitSet();
    all.stream().filter(some -> test.test(some.can)).forEach(some -> places.or(some.places));
    return places;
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
    mapping
        .rules()
        .aliases()
        .forEach(
            (alias, field) -> {
              all.put(alias, all.getOrDefault(field, UNMAPPED));
              parentsOf(alias).forEach(parent -> all.putIfAbsent(parent, OBJECT));
            });
    return all;
  }

  private static List<String> parentsOf(String field) {
    return IntStream.range(0, field.length())
        .filter(end -> field.charAt(end) == '.')
        .limit(MAX_LISTED_DEPTH)
        .mapToObj(end -> field.substring(0, end))
        .toList();
  }

  private static void writeField(JsonGenerator json, List<Holders> all, List<String> names)
      throws IOException {
    for (String type : all.stream().map(some -> some.can.type).distinct().toList()) {
      List<Holders> alike = all.stream().filter(some -> some.can.type.equals(type)).toList();
      json.writeObjectFieldStart(type);
      json.writeStringField("type", type);
      writeFlag(json, "searchable", Capability::searchable, alike, names);
      writeFlag(json, "aggregatable", Capability::aggregatable, alike, names);
      if (alike.size() < all.size()) {
        writeNames(json, "indices", placesOf(alike, _ -> true), names);
      }
      json.writeEndObject();
    }
  }

  /** True if it holds in every index. If they differ, those in which it does not are named. */
  private static void writeFlag(
      JsonGenerator json,
      String flag,
      Predicate<Capability> holds,
      List<Holders> alike,
      List<String> names)
      throws IOException {
    BitSet lacking = placesOf(alike, holds.negate());
    json.writeBooleanField(flag, lacking.isEmpty());
    if (!lacking.isEmpty() && !placesOf(alike, holds).isEmpty()) {
      writeNames(json, "non_" + flag + "_indices", lacking, names);
    }
  }

  private static void writeNames(JsonGenerator json, String key, BitSet places, List<String> names)
      throws IOException {
    json.writeArrayFieldStart(key);
    for (int place : places.stream().toArray()) {
      json.writeString(names.get(place));
    }
    json.writeEndArray();
  }
}
