package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * The collections that a swap has deleted in favour of one that is no whole copy of them. No node
 * can tell a reload from a swap after a reindex that was lost on its way, so each is kept for a
 * day: shut, under a name of its own, and in its lineage. Owned by a controller's loop.
 */
public final class ReplacedIndices {
  static final long KEPT_NANOS = TimeUnit.DAYS.toNanos(1);

  /** So that frequent reloads do not pile up. */
  static final int MOST_PER_LINEAGE = 3;

  /** Beyond this many collections they would soon keep a new one out. */
  private static final int CROWDED = CollectionCatalog.MAX_COLLECTIONS * 9 / 10;

  /** A dropped collection's files take a moment to show as room. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** When this controller first saw each. It asks no calendar, which could be wrong. */
  private final Map<Integer, Long> seenNanos = new HashMap<>();

  private @Nullable Long lastNanos;

  /** The collection as it is to be kept. */
  static CollectionEntry keep(int id, CollectionCatalog before, AliasChange change) {
    CollectionEntry entry = requireNonNull(before.ownerOf(id));
    Predicate<String> taken =
        name -> before.byName().containsKey(name) || change.names().contains(name);
    return entry.with(entry.spec().replaced(taken)).with(Map.of()).withShut(true);
  }

  /** Call it at each tick. Gives one that is now to be deleted, if there is any. */
  public @Nullable CollectionEntry due(
      Ledger ledger, Function<NodeId, Vitals> vitals, long nowNanos) {
    CollectionCatalog catalog = ledger.catalog();
    List<CollectionEntry> kept =
        catalog.entries().stream()
            .filter(
                it -> it.shut() && it.isListed() && catalog.copies().relative(it.id()).replaced())
            .toList();
    seenNanos.keySet().retainAll(NameHomes.idsOf(kept));
    kept.forEach(entry -> seenNanos.putIfAbsent(entry.id(), nowNanos));
    if (kept.isEmpty() || (lastNanos != null && nowNanos - lastNanos < PAUSE_NANOS)) {
      return null;
    }
    lastNanos = nowNanos;
    return kept.stream()
        .filter(
            entry ->
                nowNanos - seenNanos.getOrDefault(entry.id(), nowNanos) >= KEPT_NANOS
                    || catalog.entries().size() > CROWDED
                    || kept.stream().filter(it -> it.lineage() == entry.lineage()).count()
                        > MOST_PER_LINEAGE
                    || isShortOfRoom(entry, ledger, vitals))
        .min(Comparator.comparingInt(CollectionEntry::id))
        .orElse(null);
  }

  private static boolean isShortOfRoom(
      CollectionEntry entry, Ledger ledger, Function<NodeId, Vitals> vitals) {
    return ledger.groups().list().stream()
        .filter(group -> group.shards().intersects(entry.shards()))
        .flatMap(group -> group.members().stream())
        .anyMatch(node -> vitals.apply(node).roomBytes() < 0);
  }
}
