package quillstone.control.state;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import quillstone.control.log.Position;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.wire.Codec;

/**
 * The part of a {@link KeptState} that clients define, and that no disk could make up for as it can
 * for where its own copies are.
 *
 * @param restores by collection, the founding one included
 */
public record Definitions(
    CollectionCatalog catalog, Map<Integer, Restoration> restores, Map<String, String> settings) {
  private static final Codec<Definitions> CODEC = Codec.of(Definitions.class);

  public Definitions {
    restores = new TreeMap<>(restores);
    settings = new TreeMap<>(settings);
  }

  public static Definitions of(Ledger ledger) {
    return new Definitions(
        ledger.catalog(), restoresIn(ledger.catalog(), ledger::restorationOf), ledger.settings());
  }

  static Map<Integer, Restoration> restoresIn(
      CollectionCatalog catalog, IntFunction<Restoration> ofCollection) {
    var restores = new TreeMap<Integer, Restoration>();
    catalog.entries().forEach(it -> restores.put(it.id(), ofCollection.apply(it.id())));
    restores.values().removeIf(Restoration.NONE::equals);
    return restores;
  }

  /**
   * Only the leader compares them, and a difference at worst has it ask the operator. How far a
   * lineage has settled is left out, since either side would finish that by itself.
   */
  public long digest() {
    byte[] bytes =
        CODEC.encode(new Definitions(catalog.withEntries(opened()).settled(), restores, settings));
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }

  private List<CollectionEntry> opened() {
    return catalog.entries().stream()
        .map(it -> it.isClosing() ? it : it.in(CollectionEntry.Phase.OPEN).at(it.lineage(), 0))
        .toList();
  }

  /** For those that only add to the other's: no collection that it has opened is shut again. */
  Definitions asSettledAs(Definitions other) {
    List<CollectionEntry> entries =
        catalog.entries().stream()
            .map(
                it -> {
                  CollectionEntry known = other.catalog.ownerOf(it.id());
                  return known != null && !other.catalog.unsettled().contains(known.lineage())
                      ? known
                      : it;
                })
            .toList();
    return new Definitions(catalog.withEntries(entries), restores, settings);
  }

  /**
   * Whether these leave each of the other's collections as it is, with its names and lineage to
   * itself. Whatever was written to those by the other definitions then stands by these too.
   */
  public boolean onlyAddTo(Definitions other) {
    List<CollectionEntry> earlier = other.opened();
    Set<CollectionEntry> added = new HashSet<>(opened());
    if (!earlier.stream().allMatch(added::remove)) {
      return false;
    }
    var names = new HashSet<>(earlier.stream().flatMap(Definitions::namesOf).toList());
    var lineages = new HashSet<>(earlier.stream().map(CollectionEntry::lineage).toList());
    return added.stream()
        .noneMatch(it -> lineages.contains(it.lineage()) || namesOf(it).anyMatch(names::contains));
  }

  /**
   * Whether these have a collection that the other's lack, with numbers that controllers in that
   * era may give out too. They skip a range for each loss, but cannot count one that nobody told
   * of.
   */
  public boolean mayShareNumbersWith(Definitions other, long era) {
    return Position.lossesBetween(catalog.era(), era) == 0
        && catalog.entries().stream()
            .anyMatch(
                it -> {
                  CollectionEntry known = other.catalog.ownerOf(it.id());
                  return known == null
                      ? !other.catalog.dropped().contains(it.id())
                      : known.createdMillis() != it.createdMillis()
                          || !known.name().equals(it.name());
                });
  }

  private static Stream<String> namesOf(CollectionEntry entry) {
    return entry.isListed()
        ? Stream.concat(Stream.of(entry.name()), entry.aliases().keySet().stream())
        : Stream.empty();
  }
}
