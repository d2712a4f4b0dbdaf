package quillstone.records.lineage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Since when each collection's lineage has had its present members, as far as this coordinator has
 * seen. A collection's revision does not tell, since a new field or alias raises it too.
 */
final class MemberChanges {
  private record Seen(List<Integer> heirs, long revision) {}

  private volatile Map<Integer, Seen> byId = Map.of();

  /** Hears of each new catalog, on the loop. */
  void note(CollectionCatalog catalog) {
    var now = new HashMap<Integer, Seen>();
    for (List<CollectionEntry> heirs :
        catalog.entries().stream()
            .filter(entry -> !entry.isClosing())
            .collect(Collectors.groupingBy(CollectionEntry::lineage))
            .values()) {
      List<Integer> ids = idsOf(heirs);
      heirs.forEach(heir -> now.put(heir.id(), new Seen(ids, since(heir, ids))));
    }
    byId = now;
  }

  /**
   * The earliest revision of the member at which its lineage is known to have had just these heirs.
   * Any thread may call it.
   */
  long since(CollectionEntry member, List<Integer> heirs) {
    Seen seen = byId.get(member.id());
    return seen != null && seen.heirs.equals(heirs) ? seen.revision : member.revision();
  }

  static List<Integer> idsOf(List<CollectionEntry> heirs) {
    return heirs.stream().map(CollectionEntry::id).toList();
  }
}
