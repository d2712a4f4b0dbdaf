package quillstone.api.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Json;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.PathSet;

/**
 * Reads one mapping with its settings, or one addition to a mapping, and finds all of its faults.
 */
final class MappingReader {
  static final int MAX_FIELDS = 1000;

  /** The setting that keeps the order in which fields were added, for a backup. */
  static final String ADDED = "added_fields";

  /** The settings that keep its {@link LateFields}. */
  static final String LATE = "late_fields";

  static final String ONCE_UNMAPPED = "once_unmapped";

  /** Only an {@linkplain LateFields#inherited inherited} index has it. */
  static final String CHECKED = "checked_fields";

  /** Of {@code _meta} and the other options of the root, which every node holds. */
  private static final int MAX_OPTION_CHARS = 100_000;

  /** A field's name repeats those of its objects, so a small request can spell very long ones. */
  private static final int MAX_NAME_CHARS = 4_000_000;

  static final String TOO_MANY = "Limit of total fields [" + MAX_FIELDS + "] has been exceeded";
  private static final String ALLOW_UNMAPPED = "query.parse.allow_unmapped_fields";
  private static final String DEFAULT_FIELD = "query.default_field";
  private static final Pattern SIMILARITY_TYPE =
      Pattern.compile("similarity\\.((?!(?i:bm25|default)\\.)[^.]{1,255})\\.type");
  private static final int MAX_SIMILARITIES = 100;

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
  private final Set<String> disabled = new LinkedHashSet<>();
  private final List<String> added = new ArrayList<>();
  private final List<Mapping.Sort> sort = new ArrayList<>();
  private final Map<String, Dynamic> objects = new HashMap<>();
  private final ObjectNode options = JsonNodeFactory.instance.objectNode();

  /** By name, the fields of the mapping that is added to. */
  private final Map<String, Field> earlier = new HashMap<>();

  /** Fields that could not be read, and that nothing else is to be blamed for. */
  private final Set<String> unreadable = new HashSet<>();

  private final Options root;
  private final Options settings;
  private final AnalysisSettings analysis;
  private final boolean ignoresMalformed;
  private final boolean isAddition;
  private List<String> hidden = List.of();
  private final Map<String, String> aliases = new HashMap<>();
  private final List<String> defaultFields = new ArrayList<>();
  private final Map<String, FieldRules.Similarity> similarities = new HashMap<>();
  private final Map<String, String> scoredBy = new HashMap<>();
  private Map<String, Long> watched = Map.of();
  private long nameChars;

  MappingReader(Options root, Reading reading) {
    this.root = root;
    isAddition = false;
    settings =
        faults.orElse(
            Options.empty("settings"),
            () -> Options.of("settings", MappingJson.flatSettings(root.object("settings"))));
    analysis = AnalysisSettings.take(settings, reading);
    ignoresMalformed = flag(settings, "mapping.ignore_malformed", false);
  }

  private MappingReader(Options addition, Mapping base) {
    root = addition;
    isAddition = true;
    hidden = base.rules().hidden();
    watched = base.rules().watched();
    aliases.putAll(base.rules().aliases());
    defaultFields.addAll(base.rules().defaultFields());
    similarities.putAll(base.rules().similarities());
    scoredBy.putAll(base.rules().scoredBy());
    settings = Options.empty("settings");
    analysis = AnalysisSettings.of(base);
    ignoresMalformed = base.rules().ignoresMalformed();
    fields.addAll(base.fields());
    unindexed.addAll(base.unindexed());
    disabled.addAll(base.disabled());
    added.addAll(base.added());
    sort.addAll(base.sort());
    objects.putAll(base.rules().objects());
    options.setAll(FieldJson.objectOf(base.rules().options()));
    base.declared().forEach(field -> earlier.put(field.name(), field));
    nameChars =
        Stream.of(earlier.keySet(), disabled, objects.keySet())
            .flatMap(Set::stream)
            .mapToLong(String::length)
            .sum();
  }

  /** See {@link MappingJson#extend}. */
  static Mapping extend(Mapping base, Options addition) {
    var reader = new MappingReader(addition, base);
    reader.readMappings(addition);
    return LateFields.noted(base, reader.finish(base.k1(), base.b(), base.allowsUnmapped()));
  }

  /**
   * See {@link MappingJson#parse} and {@link MappingJson#parseDescribed}.
   *
   * @param usual what becomes of unknown fields if the mapping does not say
   */
  Mapping read(boolean described, Dynamic usual) {
    objects.put("", usual);
    analysis.check(faults);
    Options mappings = root.node("mappings") == null ? root : faults.object(root, "mappings");
    FieldRules.Similarity usualScores = readSimilarity("default");
    for (String key : settings.otherKeys()) {
      Matcher named = SIMILARITY_TYPE.matcher(key);
      if (named.matches() && similarities.size() < MAX_SIMILARITIES) {
        similarities.put(named.group(1), readSimilarity(named.group(1)));
      }
    }
    faults.requireOneOf(settings, "mapping.coerce", "true");
    boolean allowsUnmapped = flag(settings, ALLOW_UNMAPPED, false);
    settings.otherKeys().stream().filter(IDLE_SETTING.asMatchPredicate()).forEach(settings::node);
    if (!described && SHARD_SETTINGS.stream().anyMatch(key -> settings.node(key) != null)) {
      faults.add(
          "remove [number_of_shards] and [number_of_replicas]: --shards sets the shard count,"
              + " and every shard has three replicas");
    }
    SHARD_SETTINGS.forEach(settings::node);
    defaultFields.addAll(faults.orElse(List.of(), () -> settings.texts(DEFAULT_FIELD)));
    if (defaultFields.size() > MAX_FIELDS
        || String.join("", defaultFields).length() > MAX_OPTION_CHARS) {
      faults.add("[" + DEFAULT_FIELD + "] names too many fields");
    }
    readMappings(mappings);
    if (objects.containsValue(Dynamic.TRUE)) {
      refuseGuardsOfGrowth();
    }
    sort.addAll(faults.orElse(List.of(), () -> SortSettings.read(settings, fields, unindexed)));
    restoreOrder(faults.orElse(List.of(), () -> settings.texts("mapping." + ADDED)));
    LateFields late = settings.node("mapping." + LATE) == null ? null : readLate();
    if (!described) {
      faults.finish(settings);
      faults.finish(root);
    }
    if (fields.isEmpty()
        && unreadable.isEmpty()
        && usual == Dynamic.FALSE
        && !described
        && !objects.containsValue(Dynamic.TRUE)) {
      faults.add("[properties] must name from 1 to " + MAX_FIELDS + " fields that are indexed");
    }
    Mapping mapping = finish(usualScores.k1(), usualScores.b(), allowsUnmapped);
    return late == null ? mapping : late.storedIn(mapping);
  }

  private FieldRules.Similarity readSimilarity(String name) {
    String start = "similarity." + name + ".";
    faults.requireOneOf(settings, start + "type", "bm25");
    faults.requireOneOf(settings, start + "discount_overlaps", "true");
    return new FieldRules.Similarity(
        faults.orElse(0f, () -> settings.real(start + "k1", Mapping.DEFAULT.k1(), 100)),
        faults.orElse(0f, () -> settings.real(start + "b", Mapping.DEFAULT.b(), 1)));
  }

  private LateFields readLate() {
    return faults.orElse(
        LateFields.NONE,
        () ->
            new LateFields(
                added.stream()
                    .filter(Set.copyOf(settings.texts("mapping." + LATE))::contains)
                    .toList(),
                settings.texts("mapping." + ONCE_UNMAPPED).stream()
                    .filter(path -> path.isEmpty() || objects.containsKey(path))
                    .distinct()
                    .toList(),
                settings.node("mapping." + CHECKED) != null,
                settings.texts("mapping." + CHECKED).stream()
                    .distinct()
                    .filter(added::contains)
                    .toList()));
  }

  /** A dynamic mapping would not heed these settings. Any other meets them by its nature. */
  private void refuseGuardsOfGrowth() {
    if (!flag(settings, ALLOW_UNMAPPED, true)) {
      faults.add(
          "["
              + ALLOW_UNMAPPED
              + "] cannot be false while [dynamic] is true: make it null, or make [dynamic] false or strict");
    }
    requireAtLeast("mapping.total_fields.limit", MAX_FIELDS);
    requireAtLeast("mapping.depth.limit", UnknownFields.MAX_DEPTH);
    requireAtLeast(
        "mapping.field_name_length.limit", Json.FACTORY.streamReadConstraints().getMaxNameLength());
  }

  private void requireAtLeast(String limit, int fixed) {
    if (faults.orElse(Long.MAX_VALUE, () -> settings.number(limit, fixed, 0, Long.MAX_VALUE))
        < fixed) {
      faults.add(
          "[%s] is always %d: remove it, or make [dynamic] false or strict"
              .formatted(limit, fixed));
    }
  }

  private Mapping finish(float k1, float b, boolean allowsUnmapped) {
    checkTogether();
    faults.throwIfAny();
    objects.remove("", Dynamic.FALSE);
    var rules =
        new FieldRules(
            objects,
            options.isEmpty() ? "" : options.toString(),
            ignoresMalformed,
            null,
            hidden,
            aliases,
            defaultFields,
            similarities,
            scoredBy,
            watched);
    return new Mapping(
        fields,
        k1,
        b,
        List.copyOf(disabled),
        allowsUnmapped,
        unindexed,
        analysis.json(),
        added,
        rules,
        sort);
  }

  /** Only these fields count as added. A name may be left over from another index's settings. */
  private void restoreOrder(List<String> names) {
    var declared = new HashSet<>(added);
    added.clear();
    names.stream().distinct().filter(declared::contains).forEach(added::add);
    Comparator<Field> byArrival = Comparator.comparingInt(field -> added.indexOf(field.name()));
    fields.sort(byArrival);
    unindexed.sort(byArrival);
  }

  private void readMappings(Options mappings) {
    addProperties(mappings, "");
    Stream.concat(Stream.of("_meta"), FieldGuesser.OPTIONS.stream())
        .filter(key -> mappings.node(key) != null)
        .forEach(key -> options.set(key, mappings.node(key)));
    if (options.toString().length() > MAX_OPTION_CHARS) {
      faults.add(
          "[_meta] and [dynamic_templates] may have at most " + MAX_OPTION_CHARS + " characters");
    } else if (FieldGuesser.OPTIONS.stream().anyMatch(key -> mappings.node(key) != null)) {
      faults.check(() -> new FieldGuesser(options).samples().forEach(this::checkTemplate));
    }
    Options source = faults.object(mappings, "_source");
    faults.requireOneOf(source, "enabled", "true");
    if (source.node("excludes") != null) {
      faults.check(() -> hide(SourceChoice.of(List.of(), source.texts("excludes")).excludes()));
    }
    if (source.node("includes") != null
        && faults.orElse(false, () -> !source.texts("includes").isEmpty())) {
      faults.add(
          "[_source] of a mapping does not support [includes]: name the other paths in [excludes]");
    }
    faults.finish(source);
    faults.finish(mappings);
  }

  private void hide(List<String> paths) {
    if (isAddition && !paths.equals(hidden)) {
      faults.add("[_source.excludes] is %s, which only a reindex can change".formatted(hidden));
    }
    hidden = paths;
  }

  /** A template's faults are named now, and not when the first document meets it. */
  private void checkTemplate(String name, ObjectNode definition) {
    ObjectNode addition = JsonNodeFactory.instance.objectNode();
    addition.withObjectProperty("properties").set("sample", definition.without("copy_to"));
    try {
      var bare = new Mapping(List.of(), 0, 0, List.of(), false, List.of(), analysis.json());
      var rules =
          new FieldRules(
              Map.of(),
              "",
              false,
              null,
              List.of(),
              Map.of(),
              List.of(),
              similarities,
              Map.of(),
              Map.of());
      if (!extend(bare.with(rules), Options.of(name, addition)).rules().aliases().isEmpty()) {
        throw new IllegalArgumentException("it may hold no field alias: add that to the mapping");
      }
    } catch (IllegalArgumentException e) {
      faults.add("dynamic template [" + name + "]: " + e.getMessage());
    }
  }

  private void addProperties(Options parent, String object) {
    Options properties = faults.object(parent, "properties");
    if (parent.node("dynamic") != null) {
      String rule =
          faults.orElse("false", () -> parent.choice("dynamic", "true", "false", "strict"));
      objects.put(object, Dynamic.valueOf(rule.toUpperCase(Locale.ROOT)));
    } else if (!object.isEmpty() && properties.otherKeys().isEmpty()) {
      objects.putIfAbsent(object, Dynamic.INHERITED);
    }
    for (String key : properties.otherKeys()) {
      String path = object.isEmpty() ? key : object + "." + key;
      if (!hasRoomFor(path, properties.node(key))) {
        return;
      }
      unreadable.add(path);
      faults.check(() -> addProperty(Options.of(path, properties.requiredNode(key))));
    }
  }

  /** An object that only leads to its properties is not kept, and so takes no room. */
  private boolean hasRoomFor(String name, @Nullable JsonNode definition) {
    boolean onlyLeads =
        definition != null
            && definition.size() == 1
            && definition.path("properties") instanceof ObjectNode inner
            && !inner.isEmpty();
    nameChars += onlyLeads ? 0 : name.length();
    if (nameChars > MAX_NAME_CHARS) {
      faults.add("the fields' full names may have at most " + MAX_NAME_CHARS + " characters");
    }
    return nameChars <= MAX_NAME_CHARS;
  }

  private void addProperty(Options property) {
    String path = property.name();
    if (Stream.of("type", "properties", "enabled", "dynamic")
        .allMatch(key -> property.node(key) == null)) {
      faults.add("field [" + path + "] has no [type], such as text or keyword");
      return;
    }
    if (property.text("type", "").equals("alias")) {
      String target = property.required("path");
      if (!aliases.computeIfAbsent(path, _ -> target).equals(target)) {
        faults.add("[path] of [" + path + "] cannot be changed");
      }
    } else if (!property.text("type", "object").equals("object")) {
      addField(property, path);
      Options subFields = faults.object(property, "fields");
      for (String key : subFields.otherKeys()) {
        String name = path + "." + key;
        if (!hasRoomFor(name, null)) {
          return;
        }
        faults.check(
            () -> {
              Options subField = Options.of(name, subFields.requiredNode(key));
              addField(subField, path);
              faults.finish(subField);
            });
      }
    } else if (path.isEmpty()) {
      faults.add("[properties] has an object with no name");
    } else if (flag(property, "enabled", !disabled.contains(path))) {
      if (disabled.contains(path)) {
        faults.add("[enabled] of [" + path + "] cannot be changed");
      }
      addProperties(property, path);
    } else {
      if (disabled.add(path)
          && earlier.keySet().stream().anyMatch(name -> (name + ".").startsWith(path + "."))) {
        faults.add("[enabled] of [" + path + "] cannot be changed");
      }
      if (property.node("enabled") == null && property.node("properties") != null) {
        faults.add("[" + path + "] is not enabled, so it can gain no [properties]");
      }
      List.of("properties", "dynamic").forEach(property::node);
    }
    unreadable.remove(path);
    faults.finish(property);
  }

  private void addField(Options property, String path) {
    var json = new FieldJson(property, analysis, similarities.keySet(), faults);
    Field field = json.read(path, ignoresMalformed);
    List<Field> kind = json.isIndexed(field) ? fields : unindexed;
    Field old = earlier.get(field.name());
    int place = old == null ? -1 : kind.indexOf(old);
    String similarity =
        similarities.isEmpty()
            ? ""
            : FieldJson.objectOf(field.tuning()).path("similarity").asText();
    String own = similarities.containsKey(similarity) ? similarity : null;
    if (old == null && own != null) {
      scoredBy.put(field.name(), own);
    }
    if (old == null) {
      kind.add(field);
      added.add(field.name());
    } else if (old.type() != field.type()) {
      faults.add(
          "mapper [%s] cannot be changed from type [%s] to [%s]"
              .formatted(field.name(), FieldJson.lower(old.type()), FieldJson.lower(field.type())));
    } else if (place < 0
        || !field.mayReplace(old)
        || !Objects.equals(own, scoredBy.get(field.name()))) {
      ObjectNode shown = JsonNodeFactory.instance.objectNode();
      FieldJson.write(old, shown);
      faults.add(
          "[%s] is indexed as %s, which only a reindex can change".formatted(field.name(), shown));
    } else {
      kind.set(place, field);
    }
  }

  private void checkTogether() {
    List<Field> all = Stream.concat(fields.stream(), unindexed.stream()).toList();
    if (all.size() + aliases.size() > MAX_FIELDS || objects.size() + disabled.size() > MAX_FIELDS) {
      faults.add(TOO_MANY);
      return;
    }
    if (definitionChars(all) > AnalysisSettings.MAX_CHARS) {
      faults.add(
          "analyzers' definitions, counted once for each field that uses them, may have at most "
              + AnalysisSettings.MAX_CHARS
              + " characters");
    }
    Set<String> paths = all.stream().map(Field::path).collect(Collectors.toSet());
    objects.keySet().stream()
        .filter(paths::contains)
        .forEach(path -> faults.add("[" + path + "] cannot be both a field and an object"));
    var names = new HashSet<String>();
    var nested = new PathSet(paths);
    for (Field field : all) {
      if (!Mapping.isFieldName(field.name())) {
        faults.add(
            "[" + field.name() + "] may not start with _, have an empty part, or hold * or ^");
      }
      if (!names.add(field.name())) {
        faults.add("field [" + field.name() + "] clashes with another of that name");
      }
      String path = field.path();
      String inner = nested.anyIn(path);
      if (inner != null) {
        faults.add("field [" + inner + "] clashes with [" + path + "]");
      }
      for (String target : field.copyTo()) {
        if (!paths.contains(target) && !unreadable.contains(target)) {
          faults.add(
              "[copy_to] of [%s] must name a field that is no sub-field, not [%s]"
                  .formatted(path, target));
        }
      }
    }
    aliases.forEach((name, target) -> checkAlias(name, target, names, nested));
  }

  private void checkAlias(String name, String target, Set<String> names, PathSet nested) {
    if (!Mapping.isFieldName(name)
        || names.contains(name)
        || objects.containsKey(name)
        || disabled.stream().anyMatch(path -> (name + ".").startsWith(path + "."))
        || nested.anyIn(name) != null
        || Stream.concat(names.stream(), aliases.keySet().stream())
            .anyMatch(it -> name.startsWith(it + "."))) {
      faults.add(
          "[" + name + "] is an alias, so it needs a name that no field, object or document has");
    }
    if (!unreadable.contains(target) && fields.stream().noneMatch(it -> it.name().equals(target))) {
      faults.add("[path] of [%s] must name an indexed field, not [%s]".formatted(name, target));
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
