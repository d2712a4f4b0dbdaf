package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.EndedLineage;

/**
 * What some actions would make of the aliases, and which of those they would move to other
 * lineages. A join cannot be undone, and removes documents, so only a plain move leads to one.
 */
public final class AliasChange {
  /**
   * An alias that leaves some lineages for others.
   *
   * @param plain whether it stood for just one and will stand for just one. Otherwise it may be a
   *     name for several, whose list changes.
   */
  public record Move(String alias, List<Integer> from, List<Integer> to, boolean plain) {}

  private final CollectionCatalog before;
  private final boolean heedsWrites;
  private final Map<Integer, CollectionEntry> after = new TreeMap<>();
  private final Set<String> names = new TreeSet<>();
  private final Set<String> added = new HashSet<>();
  private final Set<Integer> deleted = new TreeSet<>();

  /** By id, the aliases of the collections that the actions have touched, while they are taken. */
  private final Map<Integer, Map<String, Alias>> edited = new TreeMap<>();

  // So that the work grows with the number of aliases, and not with its square.
  private final Map<String, CollectionEntry> namedBefore = new HashMap<>();
  private final Map<String, List<CollectionEntry>> holdersBefore;
  private Map<String, List<CollectionEntry>> holdersAfter;

  /**
   * Throws an {@link IllegalArgumentException} if the actions cannot be taken.
   *
   * @param revision above that of every alias
   */
  public AliasChange(CollectionCatalog before, List<Alias.Action> actions, long revision) {
    this(before, actions, revision, FeatureVersion.LATEST);
  }

  /** As the controllers of a cluster at this feature version apply it. */
  AliasChange(
      CollectionCatalog before, List<Alias.Action> actions, long revision, int featureVersion) {
    this.before = before;
    heedsWrites = featureVersion >= FeatureVersion.LINEAGE_HISTORY;
    before.entries().stream()
        .filter(CollectionEntry::isListed)
        .forEach(entry -> after.put(entry.id(), entry));
    after.values().forEach(entry -> namedBefore.putIfAbsent(entry.name(), entry));
    holdersBefore = byAlias(before.entries());
    actions.forEach(action -> take(action, revision));
    keepEdits();
    deleted.forEach(
        id -> after.put(id, requireNonNull(after.get(id)).with(Map.of()).in(Phase.CLOSING)));
    holdersAfter = byAlias(after.values());
    names.forEach(name -> finish(name, revision));
    keepEdits();
    holdersAfter = byAlias(after.values());
    if (!added.isEmpty()
        && after.values().stream().mapToInt(entry -> entry.aliases().size()).sum()
            > Alias.MAX_ALIASES) {
      throw new IllegalArgumentException(
          "a cluster may have at most %d aliases".formatted(Alias.MAX_ALIASES));
    }
  }

  public List<Move> moves() {
    return names.stream().map(this::moveOf).flatMap(Optional::stream).toList();
  }

  /**
   * The lineages that would continue the same ended one, each under another of its free names. Had
   * a takedown kept it, each of those names would be a plain move.
   */
  public List<List<Integer>> jointHeirs() {
    var free = new TreeSet<>(names);
    free.removeIf(name -> !lineagesSoFar(name).isEmpty() || lineagesOf(holders(name)).size() != 1);
    var all = new ArrayList<List<Integer>>();
    for (EndedLineage ended : before.ended().reversed()) {
      List<String> taken = ended.names().stream().filter(free::contains).toList();
      taken.forEach(free::remove);
      all.add(lineagesOf(taken.stream().flatMap(name -> holders(name).stream()).toList()));
    }
    return all.stream().filter(heirs -> heirs.size() > 1).toList();
  }

  /** The aliases, and collections' own names, that the actions touch. */
  Set<String> names() {
    return Collections.unmodifiableSet(names);
  }

  Set<Integer> deleted() {
    return Collections.unmodifiableSet(deleted);
  }

  static boolean isWriteIndex(CollectionEntry entry, String name) {
    Alias alias = entry.aliases().get(name);
    return alias != null && Boolean.TRUE.equals(alias.writeIndex());
  }

  /** The collections, as they will be, to which a changed name has led or will lead. */
  public List<CollectionEntry> affected() {
    return after.values().stream()
        .filter(
            entry ->
                entry.isClosing()
                    || hasAChangedName(entry)
                    || hasAChangedName(requireNonNull(before.ownerOf(entry.id()))))
        .toList();
  }

  /** Notes what the names leave, until they come to another lineage. */
  void updateFormerNames(Map<String, Integer> formerNames, Map<String, List<Integer>> leftBehind) {
    for (String name : names) {
      List<Integer> from = lineagesSoFar(name);
      List<Integer> to = lineagesOf(holders(name));
      formerNames.remove(name);
      leftBehind.remove(name);
      if (to.isEmpty()
          && from.size() == 1
          && from.equals(lineagesBefore(name))
          && !hadSpanned(name)) {
        formerNames.put(name, from.getFirst());
      } else {
        List<Integer> left = without(from, to);
        List<Integer> open = without(left, moveOf(name).map(Move::from).orElse(List.of()));
        if (!open.isEmpty()) {
          leftBehind.put(name, open);
        }
      }
    }
  }

  private void take(Alias.Action action, long revision) {
    CollectionEntry entry = after.get(action.collection());
    if (entry == null) {
      throw new IllegalArgumentException("an index has been deleted meanwhile");
    }
    Map<String, Alias> aliases = editable(entry);
    switch (action) {
      case Alias.Add add -> {
        Alias old = requireNonNull(before.ownerOf(entry.id())).aliases().get(add.alias());
        aliases.put(
            add.alias(),
            new Alias(add.filter(), add.writeIndex(), old == null ? revision : old.since(), false));
        names.add(add.alias());
        added.add(add.alias());
      }
      case Alias.Remove remove -> {
        aliases.remove(remove.alias());
        names.add(remove.alias());
      }
      case Alias.RemoveIndex _ -> {
        deleted.add(entry.id());
        names.add(entry.name());
        names.addAll(aliases.keySet());
      }
    }
  }

  private Map<String, Alias> editable(CollectionEntry entry) {
    return edited.computeIfAbsent(entry.id(), _ -> new TreeMap<>(entry.aliases()));
  }

  private void keepEdits() {
    edited.forEach((id, aliases) -> after.put(id, requireNonNull(after.get(id)).with(aliases)));
    edited.clear();
  }

  private static Map<String, List<CollectionEntry>> byAlias(Collection<CollectionEntry> entries) {
    var holders = new HashMap<String, List<CollectionEntry>>();
    for (CollectionEntry entry : entries) {
      entry
          .aliases()
          .keySet()
          .forEach(name -> holders.computeIfAbsent(name, _ -> new ArrayList<>()).add(entry));
    }
    return holders;
  }

  private void finish(String name, long revision) {
    List<CollectionEntry> holders = holders(name);
    CollectionEntry own = namedBefore.get(name);
    if (!holders.isEmpty() && own != null && !deleted.contains(own.id())) {
      throw new IllegalArgumentException(
          "[%s] is the name of an index, so it cannot be an alias".formatted(name));
    }
    if (holders.stream().filter(entry -> isWriteIndex(entry, name)).count() > 1) {
      throw new IllegalArgumentException(
          "alias [%s] has more than one write index".formatted(name));
    }
    boolean spans = hadSpanned(name) || lineagesOf(holders).size() > 1;
    Set<Integer> writers = writersSoFar(name);
    Stream.ofNullable(writerAmong(holders, name)).forEach(writers::add);
    List<Integer> wrote = NameHomes.writersOf(name, formerHolders(name));
    List<Integer> write = NameHomes.writersOf(name, holders);
    for (CollectionEntry entry : holders) {
      boolean onlyRead = heedsWrites && !writers.contains(entry.lineage());
      Alias old = requireNonNull(before.ownerOf(entry.id())).aliases().get(name);
      long until = 0;
      if (heedsWrites && !onlyRead && !write.contains(entry.id())) {
        until = old == null || wrote.contains(entry.id()) ? revision : old.writtenUntil();
      }
      Alias alias = aliasOf(entry, name).withHistory(spans, onlyRead, until);
      boolean heard = old != null && old.heard() && old.writtenUntil() == until;
      editable(entry).put(name, heard ? alias.heardIn(revision) : alias);
    }
  }

  private Optional<Move> moveOf(String name) {
    List<Integer> from = lineagesBefore(name);
    List<Integer> to = lineagesOf(holders(name));
    if (from.size() == 1 && to.size() == 1 && !from.equals(to)) {
      return Optional.of(new Move(name, from, to, true));
    }
    List<Integer> soFar = lineagesSoFar(name);
    List<Integer> come = without(to, soFar);
    List<Integer> left = come.isEmpty() ? leftWithNoNewcomer(name, from, to) : without(soFar, to);
    return left.isEmpty()
        ? Optional.empty()
        : Optional.of(new Move(name, left, come.isEmpty() ? to : come, false));
  }

  /** The lineages whose documents a name that stays with some of its own may yet be given. */
  private List<Integer> leftWithNoNewcomer(String name, List<Integer> from, List<Integer> to) {
    Integer writer = writerAmong(holders(name), name);
    if (heedsWrites
        && added.contains(name)
        && writer != null
        && !writer.equals(writerAmong(formerHolders(name), name))) {
      return without(lineagesSoFar(name), to);
    }
    // The takedowns of all its lineages keep puts from its write index.
    if (heedsWrites && holders(name).stream().anyMatch(entry -> isWriteIndex(entry, name))) {
      return without(from, to);
    }
    // It may have been added to one that stays, and now leave an older one.
    ToLongFunction<Integer> since = sinceByLineage(name);
    long newest = to.stream().mapToLong(since).max().orElse(0);
    Set<Integer> writers = heedsWrites && !to.isEmpty() ? writersSoFar(name) : Set.of();
    return without(from, to).stream()
        .filter(lineage -> since.applyAsLong(lineage) < newest || writers.contains(lineage))
        .toList();
  }

  /** The lineages that may have taken the name's writes. Any that it no longer has may have. */
  private Set<Integer> writersSoFar(String name) {
    List<CollectionEntry> holders = formerHolders(name);
    var writers = new HashSet<>(without(lineagesSoFar(name), lineagesOf(holders)));
    writers.addAll(
        lineagesOf(holders.stream().filter(entry -> !aliasOf(entry, name).onlyRead()).toList()));
    return writers;
  }

  /** The lineage that a write to the name goes to, if there is one. */
  private static @Nullable Integer writerAmong(List<CollectionEntry> holders, String name) {
    List<Integer> writers = NameHomes.writersOf(name, holders);
    return holders.stream()
        .filter(entry -> writers.contains(entry.id()))
        .map(CollectionEntry::lineage)
        .findFirst()
        .orElse(null);
  }

  /** The revision at which a lineage got the alias, or the last of all if it has yet to. */
  private ToLongFunction<Integer> sinceByLineage(String name) {
    var first = new HashMap<Integer, Long>();
    formerHolders(name)
        .forEach(entry -> first.merge(entry.lineage(), aliasOf(entry, name).since(), Math::min));
    return lineage -> first.getOrDefault(lineage, Long.MAX_VALUE);
  }

  private List<CollectionEntry> formerHolders(String name) {
    return holdersBefore.getOrDefault(name, List.of());
  }

  /** What the name stands for, as an alias or an index's own, or stood for last. */
  private List<Integer> lineagesBefore(String name) {
    CollectionEntry own = namedBefore.get(name);
    List<CollectionEntry> holders = own == null ? formerHolders(name) : List.of(own);
    return holders.isEmpty()
        ? Stream.ofNullable(before.formerNames().get(name)).toList()
        : lineagesOf(holders);
  }

  /** Those, and the ones that it has left behind. */
  private List<Integer> lineagesSoFar(String name) {
    return Stream.concat(
            lineagesBefore(name).stream(),
            before.leftBehind().getOrDefault(name, List.of()).stream())
        .distinct()
        .toList();
  }

  private boolean hadSpanned(String name) {
    return formerHolders(name).stream().anyMatch(entry -> aliasOf(entry, name).hasSpanned());
  }

  private boolean hasAChangedName(CollectionEntry entry) {
    return !Collections.disjoint(names, entry.aliases().keySet());
  }

  /** The collections, as they will be, that will have the alias. */
  List<CollectionEntry> holders(String name) {
    return holdersAfter.getOrDefault(name, List.of());
  }

  private static Alias aliasOf(CollectionEntry entry, String name) {
    return requireNonNull(entry.aliases().get(name));
  }

  private static List<Integer> without(List<Integer> all, List<Integer> some) {
    var left = new HashSet<>(some);
    return all.stream().filter(lineage -> !left.contains(lineage)).toList();
  }

  private static List<Integer> lineagesOf(List<CollectionEntry> entries) {
    return entries.stream().map(CollectionEntry::lineage).distinct().toList();
  }
}
