package quillstone.control.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/** The log index at which each collection's mapping, and its aliases, last changed. */
final class CatalogAges {
  private final Map<Integer, Long> mappings = new TreeMap<>();
  private final Map<Integer, Long> aliases = new TreeMap<>();

  /** Starts from a catalog of unknown past. */
  CatalogAges(CollectionCatalog catalog, long index) {
    for (CollectionEntry entry : catalog.entries()) {
      mappings.put(entry.id(), index);
      aliases.put(entry.id(), index);
    }
  }

  void advance(CollectionCatalog before, CollectionCatalog after, long index) {
    for (CollectionEntry entry : after.entries()) {
      CollectionEntry was = before.ownerOf(entry.id());
      if (was == null || !was.spec().mapping().equals(entry.spec().mapping())) {
        mappings.put(entry.id(), index);
      }
      if (was == null || !was.aliases().equals(entry.aliases())) {
        aliases.put(entry.id(), index);
      }
    }
    Set<Integer> ids =
        after.entries().stream().map(CollectionEntry::id).collect(Collectors.toSet());
    mappings.keySet().retainAll(ids);
    aliases.keySet().retainAll(ids);
  }

  /** What a node that has seen this index need not be sent. */
  Omissions omissionsAfter(long seen) {
    return new Omissions(unchanged(mappings, seen), unchanged(aliases, seen));
  }

  private static List<Integer> unchanged(Map<Integer, Long> changedAt, long seen) {
    return changedAt.entrySet().stream()
        .filter(each -> each.getValue() <= seen)
        .map(Map.Entry::getKey)
        .toList();
  }
}
