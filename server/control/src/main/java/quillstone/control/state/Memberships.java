package quillstone.control.state;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Keeps each collection's {@link CollectionEntry#memberSince}, which a new field or alias must not
 * raise. When lineages are joined, the one with the most members keeps its views, and the others
 * are newcomers to it. When one loses a member, all the rest begin anew.
 */
final class Memberships {
  private Memberships() {}

  /** Gives the catalog that one command has made of the earlier one its views. */
  static CollectionCatalog carry(CollectionCatalog before, CollectionCatalog after) {
    Map<Integer, List<CollectionEntry>> earlier = heirsByLineage(before);
    var earlierByFirst = new HashMap<Integer, List<CollectionEntry>>();
    earlier.values().forEach(heirs -> earlierByFirst.put(heirs.getFirst().id(), heirs));
    var views = new HashMap<Integer, Long>();
    for (List<CollectionEntry> heirs : heirsByLineage(after).values()) {
      if (heirs.size() == 1) {
        continue; // It has no rival, and its revision will do when another joins it.
      }
      long view = heirs.stream().mapToLong(CollectionEntry::revision).min().orElseThrow();
      Set<Integer> ids = heirs.stream().map(CollectionEntry::id).collect(Collectors.toSet());
      ids.forEach(id -> views.put(id, view));
      heirs.stream()
          .map(heir -> earlierByFirst.getOrDefault(heir.id(), List.of()))
          .filter(former -> ids.containsAll(NameHomes.idsOf(former)))
          .max(Comparator.comparingInt(List::size))
          .orElse(List.of())
          .forEach(kept -> views.put(kept.id(), kept.memberSince()));
    }
    return after.withEntries(
        after.entries().stream()
            .map(
                entry ->
                    entry.isClosing() || before.isCurrent(entry)
                        ? entry
                        : entry.asMemberSince(views.getOrDefault(entry.id(), 0L)))
            .toList());
  }

  private static Map<Integer, List<CollectionEntry>> heirsByLineage(CollectionCatalog catalog) {
    return catalog.entries().stream()
        .filter(entry -> !entry.isClosing())
        .collect(groupingBy(CollectionEntry::lineage, TreeMap::new, Collectors.toList()));
  }
}
