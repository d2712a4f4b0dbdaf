package quillstone.model.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * How a mapping treats the fields that it lacks, what it shows, and how it scores. None of this
 * bears on a stored document's terms.
 *
 * @param objects by path, which is empty for the root: those that say what becomes of their unknown
 *     fields, and those that are declared with no field at all
 * @param options the JSON of the root's other options, such as {@code date_detection}, or empty
 * @param ignoresMalformed the default of new fields
 * @param late read it by {@link LateFields#of}
 * @param hidden the paths of {@code _source.excludes}: stored, and left out of every answer
 * @param aliases further names of fields, each with the field's own
 * @param defaultFields what a clause that names no field searches, or empty for all
 * @param similarities those that the settings define, by name
 * @param scoredBy the name of the similarity of each field that has its own
 * @param watched the names that aliases are about to take, each with a number that tells this watch
 *     from any other. A put with a value there ends the watch before it is written. Queries ignore
 *     them, and so does a mapping's JSON.
 */
public record FieldRules(
    Map<String, Dynamic> objects,
    String options,
    boolean ignoresMalformed,
    @Added(1) @Nullable LateFields late,
    @Added(2) List<String> hidden,
    @Added(3) Map<String, String> aliases,
    @Added(4) List<String> defaultFields,
    @Added(5) Map<String, Similarity> similarities,
    @Added(6) Map<String, String> scoredBy,
    @Added(7) Map<String, Long> watched) {
  /** Unknown fields are only stored. */
  public static final FieldRules NONE =
      new FieldRules(
          Map.of(), "", false, null, List.of(), Map.of(), List.of(), Map.of(), Map.of(), Map.of());

  /** The parameters of BM25. */
  public record Similarity(float k1, float b) {}

  /** What becomes of a document with an unknown field. */
  public enum Dynamic {
    /** The field is only stored. */
    @Tag(0)
    FALSE,
    /** The field is added to the mapping first. */
    @Tag(1)
    TRUE,
    /** The document is refused. */
    @Tag(2)
    STRICT,
    /** As in the enclosing object. */
    @Tag(3)
    INHERITED
  }

  public FieldRules {
    objects = Collections.unmodifiableMap(new TreeMap<>(objects));
    hidden = List.copyOf(hidden);
    aliases = Collections.unmodifiableMap(new TreeMap<>(aliases));
    defaultFields = List.copyOf(defaultFields);
    similarities = Collections.unmodifiableMap(new TreeMap<>(similarities));
    scoredBy = Collections.unmodifiableMap(new TreeMap<>(scoredBy));
    watched = Collections.unmodifiableMap(new TreeMap<>(watched));
  }

  public FieldRules with(@Nullable LateFields other) {
    return new FieldRules(
        objects,
        options,
        ignoresMalformed,
        other,
        hidden,
        aliases,
        defaultFields,
        similarities,
        scoredBy,
        watched);
  }

  public FieldRules withAliases(Map<String, String> others) {
    return new FieldRules(
        objects,
        options,
        ignoresMalformed,
        late,
        hidden,
        others,
        defaultFields,
        similarities,
        scoredBy,
        watched);
  }

  public FieldRules watching(Map<String, Long> others) {
    return new FieldRules(
        objects,
        options,
        ignoresMalformed,
        late,
        hidden,
        aliases,
        defaultFields,
        similarities,
        scoredBy,
        others);
  }

  /** Null if the field is scored as its index is. */
  public @Nullable Similarity similarityOf(String field) {
    String name = scoredBy.get(field);
    return name == null ? null : similarities.get(name);
  }

  /** The rule for an unknown field of this path, which is never {@link Dynamic#INHERITED}. */
  public Dynamic at(String path) {
    Dynamic rule = objects.getOrDefault("", Dynamic.FALSE);
    // They are sorted, so an object comes after those around it.
    for (var object : objects.entrySet()) {
      if (object.getValue() != Dynamic.INHERITED && PathSet.isIn(path, object.getKey())) {
        rule = object.getValue();
      }
    }
    return rule;
  }

  /** Whether an unknown field is anywhere more than stored. */
  public boolean heedsUnknown() {
    return objects.containsValue(Dynamic.TRUE) || objects.containsValue(Dynamic.STRICT);
  }
}
