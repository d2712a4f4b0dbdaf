package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import quillstone.api.input.Options;
import quillstone.api.legacy.NestedFields;
import quillstone.http.ApiException;
import quillstone.http.Limits;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/** Reads and writes OpenSearch's mapping JSON. */
public final class MappingJson {
  /** Each takes two of the 100 levels that a request may have. */
  private static final int MAX_NESTED_OBJECTS = 40;

  private MappingJson() {}

  /**
   * Reads {@code {"properties": ...}}, or the body of a request that creates an index, with {@code
   * mappings} and {@code settings}.
   *
   * @throws IllegalArgumentException naming everything that is wrong or not supported
   */
  public static Mapping parse(byte[] json) {
    return read(() -> Options.parse("mapping", json), false, Dynamic.FALSE, Reading.NEW);
  }

  /** The same for an index that a request creates, which by default maps unknown fields. */
  public static Mapping parseCreated(byte[] json) {
    return read(() -> Options.parse("mapping", json), false, Dynamic.TRUE, Reading.NEW);
  }

  /** The same for what a cluster says of an index, which has more in it, such as its shards. */
  public static Mapping parseDescribed(byte[] json) {
    return readStored(json, true, Dynamic.FALSE);
  }

  /**
   * The same for a definition that an earlier release may have written, such as a backup's. If its
   * analyzers are sound only as 5c2822c0 read them, they are read so.
   *
   * @param usual what becomes of unknown fields if the mapping does not say
   */
  public static Mapping parseStored(byte[] json, Dynamic usual) {
    return readStored(json, false, usual);
  }

  private static Mapping readStored(byte[] json, boolean described, Dynamic usual) {
    try {
      return read(() -> stored(json), described, usual, Reading.NEW);
    } catch (IllegalArgumentException refusal) {
      try {
        return read(() -> stored(json), described, usual, Reading.OLD);
      } catch (IllegalArgumentException _) {
        throw refusal;
      }
    }
  }

  /**
   * The mapping with what the body of {@code PUT _mapping} adds. It throws an {@link ApiException}
   * that names everything wrong, such as a change in how a field is indexed.
   */
  public static Mapping extend(Mapping base, Options addition) {
    try {
      return MappingReader.extend(base, addition);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private static Options stored(byte[] json) {
    Options definition = Options.parse("mapping", json);
    if (definition.node("mappings") instanceof ObjectNode mappings) {
      NestedFields.flatten(mappings);
    }
    return definition;
  }

  private static Mapping read(
      Supplier<Options> json, boolean described, Dynamic usual, Reading reading) {
    try {
      return new MappingReader(json.get(), reading).read(described, usual);
    } catch (ApiException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * The mapping under other settings, which have dotted names without {@code index}. It throws an
   * {@link ApiException} if one is wrong, or would change how any field is indexed.
   */
  public static Mapping withSettings(Mapping base, ObjectNode changes) {
    ObjectNode settings = flatSettings(Options.of("settings", formatSettings(base)));
    AnalysisSettings stored = AnalysisSettings.of(base);
    Mapping before = reread(base, settings, stored.readingWith(changes.objectNode()));
    Mapping after = reread(base, settings.setAll(changes), stored.readingWith(changes));
    if (!after.continues(before)
        || !after.added().equals(before.added())
        || !LateFields.of(after).equals(LateFields.of(before))) {
      throw ApiException.badRequest(
          "these settings would change how the present fields are indexed or scored, which only a reindex can");
    }
    requireRoomInRestore(base.analysisSettings(), after.analysisSettings());
    // JSON groups the fields by their objects, and so loses their numbers.
    Map<String, Field> byName =
        after.declared().stream().collect(Collectors.toMap(Field::name, field -> field));
    UnaryOperator<List<Field>> renewed =
        fields -> fields.stream().map(field -> requireNonNull(byName.get(field.name()))).toList();
    return new Mapping(
        renewed.apply(base.fields()),
        base.k1(),
        base.b(),
        base.disabled(),
        after.allowsUnmapped(),
        renewed.apply(base.unindexed()),
        after.analysisSettings(),
        base.added(),
        after.fieldRules(),
        after.sort());
  }

  /** The settings by their dotted names, which may or may not start with {@code index}. */
  public static ObjectNode flatSettings(Options given) {
    Options flat = given.flattened();
    ObjectNode named = JsonNodeFactory.instance.objectNode();
    for (String key : flat.otherKeys()) {
      if (named.replace(key.replaceFirst("^index\\.", ""), flat.node(key)) != null) {
        throw ApiException.badRequest(flat.describe(key) + " is given twice");
      }
    }
    return named;
  }

  /**
   * Throws an {@link ApiException} unless a backup of an index with the mapping could be restored.
   */
  public static Mapping requireRestorable(Mapping mapping) {
    try {
      var _ = Options.parse("mapping", definitionOf(mapping, formatSettings(mapping)));
      return mapping;
    } catch (ApiException e) {
      throw ApiException.badRequest(
          "a backup could not hold the whole of this mapping: " + e.getMessage());
    }
  }

  /** A restore sends in one request the analyzers that several have defined, and the fields. */
  private static void requireRoomInRestore(String before, String after) {
    int mostBytes = Limits.DEFINITION_BYTES - Limits.BODY_BYTES / 4;
    if (after.getBytes(UTF_8).length > Math.max(mostBytes, before.getBytes(UTF_8).length)) {
      throw ApiException.badRequest(
          "with this node's heap, [analysis] may have at most %d bytes, or a backup could not be restored"
              .formatted(mostBytes));
    }
  }

  /**
   * Throws an {@link ApiException} if a new field asks for BM25's usual parameters, while the index
   * has others. A field that is stored so already keeps the index's.
   */
  public static Mapping requireOneSimilarity(Mapping mapping, Predicate<String> isNew) {
    if (mapping.k1() == Mapping.DEFAULT.k1() && mapping.b() == Mapping.DEFAULT.b()) {
      return mapping;
    }
    for (Field field : mapping.fields()) {
      if (field.type() == Mapping.Type.TEXT
          && isNew.test(field.name())
          && FieldJson.objectOf(field.tuning())
              .path("similarity")
              .asText()
              .equalsIgnoreCase("bm25")) {
        throw ApiException.badRequest(
            "[similarity] of [%s] must name one that the settings define, since they change the default"
                .formatted(field.name()));
      }
    }
    return mapping;
  }

  private static byte[] definitionOf(Mapping mapping, ObjectNode settings) {
    return "{\"settings\":%s,\"mappings\":%s}"
        .formatted(settings, new String(format(mapping), UTF_8))
        .getBytes(UTF_8);
  }

  private static Mapping reread(Mapping mapping, ObjectNode settings, Reading reading) {
    try {
      Options root = Options.parse("mapping", definitionOf(mapping, settings));
      return new MappingReader(root, reading).read(false, Dynamic.TRUE);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  /** Whether a text's terms may be aggregated. */
  public static boolean hasFielddata(Mapping.Field field) {
    return FieldJson.objectOf(field.tuning()).path("fielddata").asBoolean();
  }

  /** The type that {@link #format} shows. */
  public static String typeOf(Mapping.Field field) {
    return FieldJson.typeName(field);
  }

  /** The object with the properties, which {@link #parse} reads back. */
  public static byte[] format(Mapping mapping) {
    ObjectNode root = JsonNodeFactory.instance.objectNode().put("dynamic", "false");
    root.setAll(FieldJson.objectOf(mapping.rules().options()));
    for (String path : mapping.rules().hidden()) {
      root.withObjectProperty("_source").withArrayProperty("excludes").add(path);
    }
    Set<String> paths = mapping.declared().stream().map(Field::path).collect(toSet());
    var leaves = new HashSet<>(paths);
    leaves.addAll(mapping.disabled());
    for (Field field : mapping.declared()) {
      ObjectNode node = property(root, field.path(), leaves);
      if (!field.name().equals(field.path())) {
        String subField = field.name().substring(field.path().length() + 1);
        node = node.withObjectProperty("fields").withObjectProperty(subField);
      }
      FieldJson.write(field, node);
      if (mapping.rules().ignoresMalformed() && !field.type().isTextual()) {
        node.put("ignore_malformed", field.ignoreMalformed());
      }
    }
    mapping
        .rules()
        .aliases()
        .forEach(
            (name, target) ->
                property(root, name, leaves).put("type", "alias").put("path", target));
    for (String path : mapping.disabled()) {
      if (!paths.contains(path)) {
        property(root, path, leaves).put("type", "object").put("enabled", false);
      }
    }
    mapping
        .rules()
        .objects()
        .forEach(
            (path, rule) -> {
              ObjectNode node = path.isEmpty() ? root : property(root, path, leaves);
              if (rule != Dynamic.INHERITED) {
                node.put("dynamic", FieldJson.lower(rule));
              }
              if (!path.isEmpty() && !node.has("properties")) {
                node.put("type", "object");
              }
            });
    return root.toString().getBytes(UTF_8);
  }

  /** The settings that are not the defaults, which {@link #parse} reads back. */
  public static ObjectNode formatSettings(Mapping mapping) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    if (mapping.k1() != Mapping.DEFAULT.k1() || mapping.b() != Mapping.DEFAULT.b()) {
      putSimilarity(root, "default", mapping.k1(), mapping.b());
    }
    mapping
        .rules()
        .similarities()
        .forEach((name, own) -> putSimilarity(root, name, own.k1(), own.b()));
    for (Mapping.Sort key : mapping.sort()) {
      ObjectNode sort = root.withObject("/index/sort");
      sort.withArrayProperty("field").add(key.field());
      sort.withArrayProperty("order").add(key.descending() ? "desc" : "asc");
    }
    if (!mapping.analysisSettings().isEmpty()) {
      root.withObject("/index").set("analysis", FieldJson.objectOf(mapping.analysisSettings()));
    }
    ReadingSetting.write(mapping, root);
    if (mapping.rules().ignoresMalformed()) {
      root.withObject("/index/mapping").put("ignore_malformed", "true");
    }
    mapping
        .added()
        .forEach(
            name ->
                root.withObject("/index/mapping").withArrayProperty(MappingReader.ADDED).add(name));
    LateFields late = mapping.rules().late();
    if (late != null) {
      ObjectNode settings = root.withObject("/index/mapping");
      late.names().forEach(settings.putArray(MappingReader.LATE)::add);
      late.onceUnmapped()
          .forEach(path -> settings.withArrayProperty(MappingReader.ONCE_UNMAPPED).add(path));
      if (late.inherited()) {
        late.checked().forEach(settings.putArray(MappingReader.CHECKED)::add);
      }
    }
    for (String name : mapping.rules().defaultFields()) {
      root.withObject("/index/query").withArrayProperty("default_field").add(name);
    }
    if (mapping.allowsUnmapped()) {
      root.withObject("/index/query/parse").put("allow_unmapped_fields", "true");
    }
    return root;
  }

  private static void putSimilarity(ObjectNode settings, String name, float k1, float b) {
    settings
        .withObject("/index/similarity")
        .putObject(name)
        .put("type", "BM25")
        .put("k1", Float.toString(k1))
        .put("b", Float.toString(b));
  }

  /**
   * A field or a disabled object has no properties, so what is under one gets a dotted name. So
   * does the rest of a path that would nest too deeply to be read back.
   */
  private static ObjectNode property(ObjectNode root, String path, Set<String> leaves) {
    ObjectNode node = root;
    int start = 0;
    int levels = 0;
    for (int dot = path.indexOf('.');
        dot >= 0 && levels < MAX_NESTED_OBJECTS;
        dot = path.indexOf('.', dot + 1)) {
      if (!leaves.contains(path.substring(0, dot))) {
        levels++;
        node = node.withObjectProperty("properties").withObjectProperty(path.substring(start, dot));
        start = dot + 1;
      }
    }
    return node.withObjectProperty("properties").withObjectProperty(path.substring(start));
  }
}
