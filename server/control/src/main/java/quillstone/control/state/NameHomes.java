package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;

/** Which collections have the writes of each name. See {@link CopyRecord}. */
public final class NameHomes {
  private final CollectionCatalog catalog;
  private final CopyRecord copies;
  private final Map<String, List<CollectionEntry>> byName;

  private final Map<String, List<Integer>> homes = new HashMap<>();

  public NameHomes(CollectionCatalog catalog) {
    this.catalog = catalog;
    copies = catalog.copies();
    byName = catalog.byName();
  }

  /** Whether clients rely on it by some alias. */
  public boolean isInService(int id) {
    return servedBy(id).findAny().isPresent();
  }

  /** Whether a name of the later one has its earlier writes in the other's family. */
  boolean succeeds(int later, int earlier) {
    return Stream.concat(servedBy(later), Stream.of(entry(later).name()))
        .flatMap(name -> of(name).stream())
        .anyMatch(home -> home != later && copies.areKin(home, earlier));
  }

  /** The names of the home for which the other is {@linkplain CopyRecord#stale stale}. */
  Stream<String> outdatedIn(int other, int home) {
    return copies.stale().entrySet().stream()
        .filter(stale -> stale.getValue().contains(other))
        .map(Map.Entry::getKey)
        .filter(name -> !shows(name, other) && of(name).contains(home))
        .sorted();
  }

  /**
   * Whether it is a home that the name still leads to, so that a copy of it brings nothing back.
   */
  boolean shows(String name, int id) {
    return idsOf(holders(name)).contains(id) && of(name).contains(id);
  }

  ShardSet shardsOfFamily(int id) {
    return ShardSet.unionOf(
        catalog.entries(), each -> copies.areKin(each.id(), id) ? each.shards() : ShardSet.EMPTY);
  }

  List<Integer> of(String name) {
    return homes.computeIfAbsent(name, this::findHomes);
  }

  private List<Integer> findHomes(String name) {
    var guests = new HashSet<>(copies.guests().getOrDefault(name, List.of()));
    return Stream.concat(
            idsOf(holders(name)).stream().filter(id -> !guests.contains(id)),
            copies.left().getOrDefault(name, List.of()).stream())
        .toList();
  }

  List<CollectionEntry> holders(String name) {
    return byName.getOrDefault(name, List.of());
  }

  /** Whether writes through the name go to this one of its holders. */
  static boolean takesWrites(int id, String name, List<CollectionEntry> holders) {
    return writersOf(name, holders).contains(id);
  }

  /** The one of its holders that writes through the name go to, if there is one. */
  public static List<Integer> writersOf(String name, List<CollectionEntry> holders) {
    var writers = new ArrayList<Integer>();
    for (CollectionEntry holder : holders) {
      Alias alias = holder.aliases().get(name);
      Boolean chosen = alias == null ? null : alias.writeIndex();
      if (chosen == null ? holders.size() == 1 : chosen) {
        writers.add(holder.id());
      }
    }
    return writers;
  }

  static List<Integer> idsOf(List<CollectionEntry> entries) {
    return entries.stream().map(CollectionEntry::id).toList();
  }

  /** A name that is out of use counts, since it may come back. */
  Stream<String> servedBy(int id) {
    Stream<String> held =
        entry(id).aliases().keySet().stream().filter(name -> of(name).contains(id));
    Stream<String> paused =
        copies.left().entrySet().stream()
            .filter(left -> left.getValue().contains(id) && holders(left.getKey()).isEmpty())
            .map(Map.Entry::getKey);
    return Stream.concat(held, paused);
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(catalog.ownerOf(id));
  }
}
