package quillstone.control.state;

import java.util.List;
import java.util.Map;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Tells whether a coordinator's check of some lineages still holds when its command arrives. A
 * check can take minutes, in which a feed may add fields, so those do not count against it.
 */
final class SeenLineages {
  private SeenLineages() {}

  /** Takes the revision at which each lineage was checked. */
  static boolean stand(Map<Integer, Long> seen, CollectionCatalog catalog) {
    return seen.entrySet().stream()
        .allMatch(each -> stands(catalog.membersOf(each.getKey()), each.getValue()));
  }

  private static boolean stands(List<CollectionEntry> members, long seen) {
    return members.stream().allMatch(member -> member.steadySince() <= seen)
        && members.stream().mapToLong(CollectionEntry::revision).max().orElse(0) >= seen;
  }
}
