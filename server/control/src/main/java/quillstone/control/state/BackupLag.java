package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;

/** What a backup records of its collection's standing, for {@link RestoredCopies} to go by. */
public final class BackupLag {
  private final String cluster;
  private final CollectionCatalog catalog;
  private final CopyRecord copies;
  private final NameHomes homes;
  private final Originals originals;

  public BackupLag(LineageIdentities known) {
    cluster = known.cluster();
    catalog = known.catalog();
    copies = catalog.copies();
    homes = new NameHomes(catalog);
    originals = new Originals(cluster, catalog, copies);
  }

  /** Whether another collection may have writes that this one lacks. */
  public boolean lags(CollectionEntry entry) {
    return lagsForAnyName(entry) || !rivalsOf(entry).isEmpty();
  }

  /**
   * The only names whose writes it may lack. Empty if it may lack those of any name, or of none.
   *
   * <p>They are its relatives', if it is swapped in but its source is still in service. They are
   * also those that have gone on without it, and if it was restored, those of its original.
   */
  public List<String> rivalsOf(CollectionEntry entry) {
    if (lagsForAnyName(entry)) {
      return List.of();
    }
    int id = entry.id();
    BackupStanding backup = catalog.standings().get(id);
    var rivals = new TreeSet<String>(backup == null ? List.of() : backup.rivals());
    if (copies.into(id).stream()
        .map(Copy::source)
        .anyMatch(source -> catalog.isListed(source) && homes.isInService(source))) {
      for (CollectionEntry other : catalog.entries()) {
        if (other.id() != id && copies.areKin(other.id(), id)) {
          rivals.add(other.name());
          homes.servedBy(other.id()).forEach(rivals::add);
        }
      }
    }
    copies.left().keySet().stream().filter(name -> hasGoneOn(name, id)).forEach(rivals::add);
    for (CollectionEntry other : backup == null ? List.<CollectionEntry>of() : catalog.entries()) {
      if (!copies.areKin(other.id(), id)
          && (other.lineage() == entry.lineage() || originals.areShared(other.id(), id))) {
        homes.servedBy(other.id()).filter(name -> !homes.shows(name, id)).forEach(rivals::add);
      }
    }
    catalog
        .standings()
        .forEach(
            (restored, from) -> {
              if (!from.cluster().equals(cluster) && copies.areKin(restored, id)) {
                rivals.addAll(namesLeftElsewhere(from, id));
              }
            });
    return List.copyOf(rivals);
  }

  /**
   * Those that an original in another cluster may have gone on with, as it does after a drill. A
   * family that was given one of them as an alias has taken the original's place.
   */
  private List<String> namesLeftElsewhere(BackupStanding original, int id) {
    Map<Boolean, List<String>> byPresence =
        original.names().stream()
            .collect(
                partitioningBy(
                    name -> homes.of(name).stream().anyMatch(home -> copies.areKin(home, id))));
    boolean hasAlias =
        requireNonNull(byPresence.get(true)).stream().anyMatch(name -> catalog.named(name) == null);
    return hasAlias ? List.of() : requireNonNull(byPresence.get(false));
  }

  /** The names whose writes it has. */
  public List<String> namesOf(CollectionEntry entry) {
    return Stream.concat(Stream.of(entry.name()), entry.aliases().keySet().stream())
        .filter(name -> homes.shows(name, entry.id()))
        .toList();
  }

  /** Whether the name has left the collection, for one of another family. */
  private boolean hasGoneOn(String name, int id) {
    return !homes.shows(name, id)
        && homes.of(name).contains(id)
        && homes.of(name).stream()
            .anyMatch(
                later ->
                    !copies.areKin(later, id)
                        && (homes.shows(name, later) || copies.precedes(id, later)));
  }

  private boolean lagsForAnyName(CollectionEntry entry) {
    int id = entry.id();
    BackupStanding backup = catalog.standings().get(id);
    return copies.relative(id).isRetired()
        || copies.into(id).stream().anyMatch(this::awaitsSwap)
        || (backup != null && Boolean.TRUE.equals(backup.lagging()) && backup.rivals().isEmpty())
        || mayBeRetiredOffRecord(entry);
  }

  private boolean awaitsSwap(Copy edge) {
    CopyRecord.Relative target = copies.relative(edge.target());
    return target.filled() > target.promoted()
        && (catalog.isListed(edge.source())
            || (edge.stage() != Copy.Stage.CHECKED && edge.stage() != Copy.Stage.FOLLOWED));
  }

  /** 5c2822c0 did not record every copy, so any index may have taken this one's alias. */
  private boolean mayBeRetiredOffRecord(CollectionEntry entry) {
    return entry.id() < copies.firstRecorded()
        && !homes.isInService(entry.id())
        && catalog.entries().stream()
            .anyMatch(
                other ->
                    !other.aliases().isEmpty()
                        && copies.mayBeUnrecordedKin(entry.id(), other.id()));
  }
}
