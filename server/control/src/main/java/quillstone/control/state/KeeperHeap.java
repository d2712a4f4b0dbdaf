package quillstone.control.state;

import org.jspecify.annotations.Nullable;
import quillstone.model.schema.CollectionCatalog;

/**
 * Counts the hidden collections that keep deleted lineages' takedowns in the {@link CatalogHeap}.
 * Each comes in the place of a listed one, so it is enough to ask at a creation.
 */
final class KeeperHeap {
  /** As much as a listed one with no field. The log replays by it, so it can never change. */
  private static final long BYTES_PER_KEEPER = 32 << 10;

  private KeeperHeap() {}

  /** Null if nodes with so much heap can hold the catalog with its keepers. */
  static @Nullable String objectionTo(CollectionCatalog catalog, long heapBytes) {
    String objection = CatalogHeap.objectionToGrowth(catalog, bytesOf(catalog), heapBytes);
    return objection == null
        ? null
        : "%s. That counts the %d hidden indices that keep the takedowns of deleted ones"
            .formatted(objection, countIn(catalog));
  }

  static long bytesOf(CollectionCatalog catalog) {
    return countIn(catalog) * BYTES_PER_KEEPER;
  }

  private static long countIn(CollectionCatalog catalog) {
    return catalog.entries().stream().filter(each -> each.isKeeper() && !each.isClosing()).count();
  }
}
