package quillstone.model.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.wire.Added;

/**
 * Where a collection's documents may have values that its mapping would index, and its index lacks.
 *
 * <p>Invariant: it errs only by naming too much. It grows in the command that changes the mapping,
 * and shrinks only once every document has been indexed since.
 *
 * <p>A mapping stores one only if that differs from what its fields imply. So those of earlier
 * releases have one too.
 *
 * @param names the fields that were added after documents could store them, in order
 * @param onceUnmapped the objects, with the empty path for the root, that no longer just store
 *     their unknown fields, and did
 * @param inherited whether an earlier release, which kept no record, may have let documents just
 *     store any unknown field. Only those documents can tell whether an added field is late.
 * @param checked the added fields that they have then been found not to store unindexed
 */
public record LateFields(
    List<String> names,
    List<String> onceUnmapped,
    @Added(1) boolean inherited,
    @Added(2) List<String> checked) {
  public static final LateFields NONE = new LateFields(List.of(), List.of(), false, List.of());

  public LateFields {
    names = List.copyOf(names);
    onceUnmapped = List.copyOf(onceUnmapped);
    checked = inherited ? List.copyOf(checked) : List.of();
  }

  /** The mapping of a collection that begins with no documents, and is given no backup's. */
  public static Mapping ofEmpty(Mapping mapping) {
    LateFields given = of(mapping);
    return new LateFields(given.names, given.onceUnmapped, false, List.of()).storedIn(mapping);
  }

  /** The field aliases that the later mapping adds where a document may have a value. */
  public static List<String> doubtfulAliases(Mapping before, Mapping after) {
    return after.rules().aliases().keySet().stream()
        .filter(name -> !before.rules().aliases().containsKey(name) && mayBeStored(name, before))
        .toList();
  }

  private static boolean mayBeStored(String path, Mapping mapping) {
    LateFields late = of(mapping);
    return late.inherited
        || late.wasUnmapped(path)
        || mapping.rules().at(path) == Dynamic.FALSE
        || mapping.disables(path);
  }

  public static LateFields of(Mapping mapping) {
    LateFields stored = mapping.rules().late();
    return stored == null ? impliedBy(mapping) : stored;
  }

  /** The later mapping, with what its change makes late. */
  public static Mapping noted(Mapping before, Mapping after) {
    LateFields earlier = of(before);
    var names = new ArrayList<>(earlier.names);
    List<String> fresh = after.added().subList(before.added().size(), after.added().size());
    List<String> paths = before.declared().stream().map(Field::path).toList();
    for (String name : fresh) {
      Field field = after.declared(name);
      if (field != null
          && (paths.contains(field.path())
              || couldBeStored(field, before)
              || earlier.wasUnmapped(field.path()))) {
        names.add(name);
      }
    }
    Stream<String> changed = noLongerOnlyStored(before, after);
    return new LateFields(
            names,
            Stream.concat(earlier.onceUnmapped.stream(), changed).distinct().toList(),
            earlier.inherited,
            earlier.checked)
        .storedIn(after);
  }

  /**
   * Whether a source that is indexed by the earlier mapping may have a value unindexed for which
   * the change to the later one has made a record.
   */
  public static boolean concern(byte[] source, Mapping before, Mapping after) {
    return noLongerOnlyStored(before, after).findAny().isPresent()
        || after.added().stream()
            .skip(before.added().size())
            .flatMap(name -> Stream.ofNullable(after.declared(name)))
            .filter(
                field ->
                    couldBeStored(field, before)
                        || before.declared().stream()
                            .anyMatch(it -> it.path().equals(field.path())))
            .anyMatch(
                field -> SourceFilter.hasValueAt(field.path(), source, field.nullValue() != null));
  }

  private static Stream<String> noLongerOnlyStored(Mapping before, Mapping after) {
    return after.rules().objects().keySet().stream()
        .filter(object -> onlyStores(before, object) && !onlyStores(after, object));
  }

  /**
   * The latest mapping, once all documents have been indexed again since the collection was as
   * given. Its rules may have changed and changed back meanwhile, unless it is still so.
   */
  public static Mapping settled(CollectionEntry since, CollectionEntry latest) {
    LateFields now = of(latest.spec().mapping());
    List<String> indexed = since.spec().mapping().added();
    return new LateFields(
            now.names.stream().filter(name -> !indexed.contains(name)).toList(),
            since.equals(latest) ? List.of() : now.onceUnmapped,
            now.inherited && !since.equals(latest),
            union(now.checked, indexed))
        .storedIn(latest.spec().mapping());
  }

  /** The mapping, once its documents have told whether an {@linkplain #unchecked} field is late. */
  public static Mapping checked(Mapping mapping, String name, boolean late) {
    LateFields now = of(mapping);
    if (!now.inherited || now.checked.contains(name)) {
      return mapping;
    }
    List<String> names =
        mapping.added().stream()
            .filter(it -> now.names.contains(it) || (late && it.equals(name)))
            .toList();
    return new LateFields(names, now.onceUnmapped, true, union(now.checked, List.of(name)))
        .storedIn(mapping);
  }

  /** The mapping with this record in place of its own. */
  public Mapping storedIn(Mapping mapping) {
    return mapping.with(mapping.rules().with(equals(impliedBy(mapping)) ? null : this));
  }

  /** A late field whose values belong in the named one: itself, or one that copies to it. */
  public @Nullable String feeding(String name, Mapping mapping) {
    return names.stream().filter(late -> feeds(late, name, mapping)).findFirst().orElse(null);
  }

  /** The fields whose values belong in the named one, and that may yet prove to be late. */
  public List<String> unchecked(String name, Mapping mapping) {
    return mapping.added().stream()
        .filter(
            it ->
                inherited
                    && feeds(it, name, mapping)
                    && !checked.contains(it)
                    && !names.contains(it))
        .toList();
  }

  private static boolean feeds(String source, String name, Mapping mapping) {
    Field target = mapping.field(name);
    Field field = mapping.declared(source);
    return target != null
        && field != null
        && (source.equals(name) || field.copyTo().contains(target.path()));
  }

  private boolean wasUnmapped(String path) {
    return onceUnmapped.stream().anyMatch(object -> object.isEmpty() || PathSet.isIn(path, object));
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  /** How many of the added fields came before the first late one. */
  public int countBefore(Mapping mapping) {
    return (int) mapping.added().stream().takeWhile(name -> !names.contains(name)).count();
  }

  /** Every added field is late, unless it is as a document would have added it. */
  private static LateFields impliedBy(Mapping mapping) {
    var names = new ArrayList<String>(0);
    boolean templated = mapping.rules().options().contains("dynamic_templates");
    String newPath = null;
    for (String name : mapping.added()) {
      Field field = mapping.declared(name);
      if (field == null) {
        continue;
      }
      boolean withItsPath =
          name.equals(field.path())
              || (field.path().equals(newPath) && (templated || name.endsWith(".keyword")));
      newPath = withItsPath ? field.path() : null;
      if (!withItsPath || couldBeStored(field, mapping)) {
        names.add(name);
      }
    }
    return new LateFields(names, List.of(), mapping.rules().heedsUnknown(), List.of());
  }

  /** A null adds no field, and is indexed as a {@code null_value}. */
  private static boolean couldBeStored(Field field, Mapping mapping) {
    return mapping.rules().at(field.path()) == Dynamic.FALSE
        || mapping.disables(field.path())
        || field.nullValue() != null;
  }

  private static boolean onlyStores(Mapping mapping, String object) {
    return mapping.rules().at(object + ".member") == Dynamic.FALSE;
  }
}
