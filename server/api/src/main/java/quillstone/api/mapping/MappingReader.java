package quillstone.api.mapping;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/** Reads one mapping with its settings, and finds all of its faults. */
final class MappingReader {
  private static final int MAX_FIELDS = 1000;
  private static final String SIMILARITY = "similarity.default.";
  private static final Pattern NAME = Pattern.compile("[^_.*^][^.*^]*+(?:\\.[^.*^]++)*+");

  /**
   * Settings that tune OpenSearch's machinery, move its limits, or describe the index that they
   * were copied from. None changes an answer.
   */
  private static final Pattern IDLE_SETTING =
      Pattern.compile(
          "refresh_interval|codec|codec\\..+|compound_format|gc_deletes|priority"
              + "|auto_expand_replicas|number_of_routing_shards|load_fixed_bitset_filters_eagerly"
              + "|(translog|merge|merge_on_flush|store|sort|soft_deletes|unassigned|allocation"
              + "|routing\\.allocation|routing\\.rebalance|replication|queries|requests|fielddata"
              + "|search\\.slowlog|indexing\\.slowlog|search\\.idle|search\\.concurrent_segment_search"
              + "|write|version)\\..+"
              + "|max_\\w+|(highlight|analyze)\\.max_\\w+|mapping\\.\\w+\\.limit"
              + "|uuid|creation_date|provided_name");

  private static final List<String> SHARD_SETTINGS =
      List.of("number_of_shards", "number_of_replicas");

  private final Faults faults = new Faults();
  private final List<Field> fields = new ArrayList<>();
  private final List<Field> unindexed = new ArrayList<>();
  private final List<String> disabled = new ArrayList<>();

  /** Fields that could not be read, and that nothing else is to be blamed for. */
  private final Set<String> unreadable = new HashSet<>();

  private final Options root;
  private final Options settings;
  private final AnalysisSettings analysis;
  private final boolean ignoresMalformed;

  MappingReader(Options root) {
    this.root = root;
    settings = faults.orElse(Options.empty("settings"), () -> flat(root.object("settings")));
    analysis = AnalysisSettings.take(settings);
    ignoresMalformed = flag(settings, "mapping.ignore_malformed", false);
  }

  /** See {@link MappingJson#parse} and {@link MappingJson#parseDescribed}. */
  Mapping read(boolean described) {
    analysis.check(faults);
    Options mappings = root.node("mappings") == null ? root : faults.object(root, "mappings");
    faults.requireOneOf(settings, SIMILARITY + "type", "bm25");
    faults.requireOneOf(settings, SIMILARITY + "discount_overlaps", "true");
    faults.requireOneOf(settings, "mapping.coerce", "true");
    float k1 = faults.orElse(0f, () -> settings.real(SIMILARITY + "k1", Mapping.DEFAULT.k1(), 100));
    float b = faults.orElse(0f, () -> settings.real(SIMILARITY + "b", Mapping.DEFAULT.b(), 1));
    boolean allowsUnmapped = flag(settings, "query.parse.allow_unmapped_fields", false);
    settings.otherKeys().stream().filter(IDLE_SETTING.asMatchPredicate()).forEach(settings::node);
    if (!described && SHARD_SETTINGS.stream().anyMatch(key -> settings.node(key) != null)) {
      faults.add(
          "remove [number_of_shards] and [number_of_replicas]: --shards sets the shard count,"
              + " and every shard has three replicas");
    }
    SHARD_SETTINGS.forEach(settings::node);
    addProperties(mappings, "");
    readMetadata(mappings);
    faults.finish(mappings);
    if (!described) {
      faults.finish(settings);
      faults.finish(root);
    }
    checkTogether();
    faults.throwIfAny();
    return new Mapping(fields, k1, b, disabled, allowsUnmapped, unindexed, analysis.json());
  }

  /** The settings by their dotted names, which may or may not start with {@code index}. */
  private Options flat(Options given) {
    Options flat = given.flattened();
    ObjectNode named = JsonNodeFactory.instance.objectNode();
    for (String key : flat.otherKeys()) {
      if (named.replace(key.replaceFirst("^index\\.", ""), flat.node(key)) != null) {
        faults.add(flat.describe(key) + " is given twice");
      }
    }
    return Options.of("settings", named);
  }

  private void readMetadata(Options mappings) {
    // The last three only steer the mapping of unknown fields, which are not mapped.
    List.of("_meta", "date_detection", "numeric_detection", "dynamic_date_formats")
        .forEach(mappings::node);
    Options source = faults.object(mappings, "_source");
    faults.requireOneOf(source, "enabled", "true");
    faults.finish(source);
  }

  private void addProperties(Options parent, String prefix) {
    faults.requireOneOf(parent, "dynamic", "false");
    Options properties = faults.object(parent, "properties");
    for (String key : properties.otherKeys()) {
      String path = prefix + key;
      unreadable.add(path);
      faults.check(() -> addProperty(Options.of(path, properties.requiredNode(key))));
    }
  }

  private void addProperty(Options property) {
    String path = property.name();
    if (Stream.of("type", "properties", "enabled").allMatch(key -> property.node(key) == null)) {
      faults.add("field [" + path + "] has no [type], such as text or keyword");
      return;
    }
    if (!property.text("type", "object").equals("object")) {
      addField(property, path);
      Options subFields = faults.object(property, "fields");
      for (String key : subFields.otherKeys()) {
        faults.check(
            () -> {
              Options subField = Options.of(path + "." + key, subFields.requiredNode(key));
              addField(subField, path);
              faults.finish(subField);
            });
      }
    } else if (flag(property, "enabled", true)) {
      addProperties(property, path + ".");
    } else {
      disabled.add(path);
      List.of("properties", "dynamic").forEach(property::node);
    }
    unreadable.remove(path);
    faults.finish(property);
  }

  private void addField(Options property, String path) {
    var json = new FieldJson(property, analysis, faults);
    Field field = json.read(path, ignoresMalformed);
    (json.isIndexed(field) ? fields : unindexed).add(field);
  }

  private void checkTogether() {
    List<Field> all = Stream.concat(fields.stream(), unindexed.stream()).toList();
    if ((fields.isEmpty() && unreadable.isEmpty()) || all.size() > MAX_FIELDS) {
      faults.add("[properties] must name from 1 to " + MAX_FIELDS + " fields that are indexed");
      return;
    }
    if (definitionChars(all) > AnalysisSettings.MAX_CHARS) {
      faults.add(
          "analyzers' definitions, counted once for each field that uses them, may have at most "
              + AnalysisSettings.MAX_CHARS
              + " characters");
    }
    Set<String> paths = all.stream().map(Field::path).collect(Collectors.toSet());
    var names = new HashSet<String>();
    for (Field field : all) {
      if (!NAME.matcher(field.name()).matches()) {
        faults.add(
            "[" + field.name() + "] may not start with _, have an empty part, or hold * or ^");
      }
      if (!names.add(field.name())) {
        faults.add("field [" + field.name() + "] clashes with another of that name");
      }
      String path = field.path();
      for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        if (paths.contains(path.substring(0, dot))) {
          faults.add("field [" + path + "] clashes with [" + path.substring(0, dot) + "]");
        }
      }
      for (String target : field.copyTo()) {
        if (!paths.contains(target) && !unreadable.contains(target)) {
          faults.add(
              "[copy_to] of [%s] must name a field that is no sub-field, not [%s]"
                  .formatted(path, target));
        }
      }
    }
  }

  private static long definitionChars(List<Field> all) {
    return all.stream()
        .flatMap(
            field -> Stream.of(field.analyzer(), field.searchAnalyzer(), field.quoteAnalyzer()))
        .mapToLong(spec -> spec == null ? 0 : spec.definition().length())
        .sum();
  }

  private boolean flag(Options options, String key, boolean ifAbsent) {
    return faults.orElse(ifAbsent, () -> options.flag(key, ifAbsent));
  }
}
