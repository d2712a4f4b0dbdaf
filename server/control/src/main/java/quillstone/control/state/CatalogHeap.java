package quillstone.control.state;

import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;

/**
 * The heap that a catalog takes on a node, which holds all of it, and several copies while it
 * changes. Every release must replay the log alike, so these figures never change.
 */
public final class CatalogHeap {
  /** So the default heap holds as many indices as are allowed, of as many fields. */
  private static final int PARTS_OF_HEAP = 6;

  private static final int BYTES_PER_COLLECTION = 32 << 10;
  private static final int BYTES_PER_FIELD = 512;
  private static final int BYTES_PER_NAME = 128;
  private static final int BYTES_PER_CHAR = 8;

  private CatalogHeap() {}

  /** Null if nodes with so much heap can hold the later catalog, or if it is no larger. */
  static @Nullable String objectionTo(
      CollectionCatalog before, CollectionCatalog after, long heapBytes) {
    return objectionTo(before, bytesOf(after), heapBytes);
  }

  /** The same for a catalog that is to grow by so much. */
  public static @Nullable String objectionToGrowth(
      CollectionCatalog before, long moreBytes, long heapBytes) {
    return objectionTo(before, bytesOf(before) + moreBytes, heapBytes);
  }

  /** It is 0 for a mapping that shrinks, which may be changed only after the others. */
  public static long growthOf(Mapping before, Mapping after) {
    return Math.max(0, bytesOf(after) - bytesOf(before));
  }

  /** What the latest catalog takes, which is added up only when it is another. Thread-safe. */
  public static LongSupplier measure(Supplier<CollectionCatalog> catalogs) {
    return new LongSupplier() {
      private WeakReference<CollectionCatalog> measured = new WeakReference<>(null);
      private long bytes;

      @Override
      public synchronized long getAsLong() {
        CollectionCatalog latest = catalogs.get();
        if (!measured.refersTo(latest)) {
          measured = new WeakReference<>(latest);
          bytes = bytesOf(latest) + KeeperHeap.bytesOf(latest);
        }
        return bytes;
      }
    };
  }

  private static @Nullable String objectionTo(
      CollectionCatalog before, long bytes, long heapBytes) {
    return PARTS_OF_HEAP * bytes <= heapBytes || bytes <= bytesOf(before)
        ? null
        : "the cluster's indices, with their fields, analyzers and alias filters, would need nodes with %d MB of heap, and one has %d MB: delete some indices, or give every node more"
            .formatted(Math.ceilDiv(PARTS_OF_HEAP * bytes, 1 << 20), heapBytes >> 20);
  }

  private static long bytesOf(CollectionCatalog catalog) {
    long bytes = 0;
    for (CollectionEntry entry : catalog.entries()) {
      if (entry.isListed()) {
        bytes += BYTES_PER_COLLECTION + bytesOf(entry.spec().mapping());
        for (Alias alias : entry.aliases().values()) {
          bytes += bytesOf(alias.filter());
        }
      }
    }
    return bytes;
  }

  private static long bytesOf(Mapping mapping) {
    return mapping.declared().stream().mapToLong(CatalogHeap::bytesOf).sum()
        + bytesOf(mapping.analysisSettings())
        + bytesOf(mapping.rules().options())
        + bytesOf(mapping.rules().objects().keySet())
        + bytesOf(mapping.disabled());
  }

  private static long bytesOf(Mapping.Field field) {
    return BYTES_PER_FIELD
        + bytesOf(field.name())
        + bytesOf(field.format())
        + bytesOf(field.nullValue())
        + bytesOf(field.tuning())
        + bytesOf(field.copyTo())
        + bytesOf(field.analyzer())
        + bytesOf(field.searchAnalyzer())
        + bytesOf(field.quoteAnalyzer());
  }

  private static long bytesOf(Collection<String> names) {
    long bytes = 0;
    for (String name : names) {
      bytes += BYTES_PER_NAME + bytesOf(name);
    }
    return bytes;
  }

  private static long bytesOf(@Nullable AnalyzerSpec analyzer) {
    return analyzer == null ? 0 : bytesOf(analyzer.definition());
  }

  private static long bytesOf(@Nullable String text) {
    return text == null ? 0 : (long) BYTES_PER_CHAR * text.length();
  }
}
