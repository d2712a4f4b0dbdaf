package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.api.query.DateMath;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;

/** Reads and writes OpenSearch's mapping JSON. */
public final class MappingJson {
  private static final int MAX_FIELDS = 1000;
  private static final String SIMILARITY = "similarity.default.";
  private static final String DEFAULT_FORMAT = "strict_date_optional_time||epoch_millis";

  private MappingJson() {}

  /**
   * Reads {@code {"properties": ...}}, or the body of a request that creates an index, with {@code
   * mappings} and, in {@code settings}, the default similarity's k1 and b, and whether searches may
   * name unmapped fields.
   *
   * @throws IllegalArgumentException naming whatever is wrong or not supported
   */
  public static Mapping parse(byte[] json) {
    try {
      Options root = Options.parse("mapping", json);
      Options mappings = root.node("mappings") == null ? root : root.object("mappings");
      Options settings = settings(root.object("settings"));
      var _ = settings.choice(SIMILARITY + "type", "bm25");
      boolean allowsUnmapped = settings.flag("query.parse.allow_unmapped_fields", false);
      float k1 = settings.real(SIMILARITY + "k1", Mapping.DEFAULT.k1(), 100);
      float b = settings.real(SIMILARITY + "b", Mapping.DEFAULT.b(), 1);
      var fields = new ArrayList<Field>();
      var disabled = new ArrayList<String>();
      addProperties(mappings, "", fields, disabled);
      var _ = mappings.choice("dynamic", "false");
      var _ = mappings.node("_meta");
      List.of(settings, mappings, root).forEach(Options::finish);
      check(fields);
      return new Mapping(fields, k1, b, disabled, allowsUnmapped);
    } catch (ApiException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** The object with the properties, which {@link #parse} reads back. */
  static byte[] format(Mapping mapping) {
    ObjectNode root = JsonNodeFactory.instance.objectNode().put("dynamic", "false");
    Set<String> paths = mapping.fields().stream().map(Field::path).collect(toSet());
    var leaves = new HashSet<>(paths);
    leaves.addAll(mapping.disabled());
    for (Field field : mapping.fields()) {
      ObjectNode node = property(root, field.path(), leaves);
      if (!field.name().equals(field.path())) {
        String subField = field.name().substring(field.path().length() + 1);
        node = node.withObjectProperty("fields").withObjectProperty(subField);
      }
      node.put("type", field.type().name().toLowerCase(Locale.ROOT));
      if (field.analysis() != Analysis.STANDARD) {
        node.put("analyzer", field.analysis().name().toLowerCase(Locale.ROOT));
      }
      if (!field.format().isEmpty()) {
        node.put("format", field.format());
      }
      if (field.ignoreAbove() != Integer.MAX_VALUE) {
        node.put("ignore_above", field.ignoreAbove());
      }
    }
    for (String path : mapping.disabled()) {
      if (!paths.contains(path)) {
        property(root, path, leaves).put("type", "object").put("enabled", false);
      }
    }
    return root.toString().getBytes(UTF_8);
  }

  /** The settings that are not the defaults, which {@link #parse} reads back. */
  static ObjectNode formatSettings(Mapping mapping) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    if (mapping.k1() != Mapping.DEFAULT.k1() || mapping.b() != Mapping.DEFAULT.b()) {
      root.withObject("/index/similarity/default")
          .put("type", "BM25")
          .put("k1", Float.toString(mapping.k1()))
          .put("b", Float.toString(mapping.b()));
    }
    if (mapping.allowsUnmapped()) {
      root.withObject("/index/query/parse").put("allow_unmapped_fields", "true");
    }
    return root;
  }

  /** A field or a disabled object has no properties, so what is under one gets a dotted name. */
  private static ObjectNode property(ObjectNode root, String path, Set<String> leaves) {
    ObjectNode node = root;
    int start = 0;
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      if (!leaves.contains(path.substring(0, dot))) {
        node = node.withObjectProperty("properties").withObjectProperty(path.substring(start, dot));
        start = dot + 1;
      }
    }
    return node.withObjectProperty("properties").withObjectProperty(path.substring(start));
  }

  /** The settings by their dotted names, which may or may not start with {@code index}. */
  private static Options settings(Options given) {
    Options flat = given.flattened();
    ObjectNode named = JsonNodeFactory.instance.objectNode();
    for (String key : flat.otherKeys()) {
      if (named.replace(key.replaceFirst("^index\\.", ""), flat.node(key)) != null) {
        throw ApiException.badRequest(flat.describe(key) + " is given twice");
      }
    }
    Options index = Options.of("settings", named);
    if (index.node("number_of_shards") != null || index.node("number_of_replicas") != null) {
      throw ApiException.badRequest(
          "remove [number_of_shards] and [number_of_replicas]: --shards sets the shard count,"
              + " and every shard has three replicas");
    }
    return index;
  }

  private static void addProperties(
      Options parent, String prefix, List<Field> fields, List<String> disabled) {
    Options properties = parent.object("properties");
    for (String key : properties.otherKeys()) {
      String path = prefix + key;
      Options property = Options.of(path, properties.requiredNode(key));
      if (Stream.of("type", "properties", "enabled").allMatch(one -> property.node(one) == null)) {
        throw ApiException.badRequest(
            "field [" + path + "] has no [type], such as text or keyword");
      }
      if (property.text("type", "object").equals("object")) {
        if (property.flag("enabled", true)) {
          addProperties(property, path + ".", fields, disabled);
        } else {
          disabled.add(path);
        }
      } else {
        fields.add(field(property, path));
        Options subFields = property.object("fields");
        for (String subKey : subFields.otherKeys()) {
          Options subField = Options.of(path + "." + subKey, subFields.requiredNode(subKey));
          fields.add(field(subField, path));
          subField.finish();
        }
      }
      property.finish();
    }
  }

  private static Field field(Options property, String path) {
    Mapping.Type type =
        switch (property.required("type")) {
          case "text" -> Mapping.Type.TEXT;
          case "keyword" -> Mapping.Type.KEYWORD;
          case "date" -> Mapping.Type.DATE;
          case "long", "integer", "short", "byte" -> Mapping.Type.LONG;
          case "double", "float" -> Mapping.Type.DOUBLE;
          default ->
              throw property.invalid(
                  "type", "text, keyword, date, long, integer, short, byte, double or float");
        };
    String analyzer =
        type == Mapping.Type.TEXT
            ? property.choice("analyzer", "standard", "english", "folded")
            : "standard";
    int ignoreAbove =
        type == Mapping.Type.KEYWORD
            ? property.count("ignore_above", Integer.MAX_VALUE, Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    String format =
        type == Mapping.Type.DATE ? property.text("format", DEFAULT_FORMAT) : DEFAULT_FORMAT;
    var _ = DateMath.format(format, null);
    return new Field(
        property.name(),
        path,
        type,
        Analysis.valueOf(analyzer.toUpperCase(Locale.ROOT)),
        ignoreAbove,
        format.equals(DEFAULT_FORMAT) ? "" : format);
  }

  private static void check(List<Field> fields) {
    if (fields.isEmpty() || fields.size() > MAX_FIELDS) {
      throw ApiException.badRequest("[properties] must name from 1 to " + MAX_FIELDS + " fields");
    }
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (!field.name().matches("[^_.*^][^.*^]*(\\.[^.*^]+)*")) {
        throw ApiException.badRequest(
            "[" + field.name() + "] may not start with _, have an empty part, or hold * or ^");
      }
      for (Field other : fields.subList(0, i)) {
        if (other.name().equals(field.name())
            || other.path().startsWith(field.path() + ".")
            || field.path().startsWith(other.path() + ".")) {
          throw ApiException.badRequest(
              "field [" + field.name() + "] clashes with [" + other.name() + "]");
        }
      }
    }
  }
}
