package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;

/**
 * The rule on names for restored collections, which are in no family of the {@link NameGate}.
 *
 * <p>Whoever goes back to a backup gives up what was written since. Invariant: unless it is forced,
 * no name comes to show a backup that may have lacked its writes even when it was taken, be that by
 * an alias or by any chain of reindexes.
 */
public final class RestoredCopies {
  /** A name that is about to show a collection's documents, in the place of its homes'. */
  private record Exposure(String name, int id, List<Integer> homes) {}

  private final String cluster;
  private final CollectionCatalog catalog;
  private final CopyRecord copies;
  private final NameHomes homes;

  public RestoredCopies(LineageIdentities known) {
    cluster = known.cluster();
    catalog = known.catalog();
    copies = catalog.copies();
    homes = new NameHomes(catalog);
  }

  /** Whether another collection may have writes that this one lacks. */
  public boolean lags(CollectionEntry entry) {
    return lagsForAnyName(entry) || !rivalsOf(entry).isEmpty();
  }

  /**
   * The only names whose writes it may lack: those of its relatives, if it is swapped in but its
   * source is still in service. Empty if it may lack those of any name, or of none.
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
    return List.copyOf(rivals);
  }

  /** The names whose writes it has. */
  public List<String> namesOf(CollectionEntry entry) {
    return Stream.concat(Stream.of(entry.name()), entry.aliases().keySet().stream())
        .filter(name -> homes.shows(name, entry.id()))
        .toList();
  }

  /** Why the change must be refused, or null if it may be made. */
  public @Nullable String objectionTo(Rename rename) {
    return rename.forced() ? null : objectionTo(exposuresBy(rename));
  }

  @Nullable String objectionTo(BeginCopy begin) {
    return begin.forced() ? null : objectionTo(exposuresBy(begin));
  }

  /** Notes the backups that a forced change puts in service. */
  void accept(Rename rename, Map<Integer, BackupStanding> standings) {
    exposuresBy(rename).stream()
        .filter(this::mayUndoWrites)
        .forEach(each -> standings.computeIfPresent(each.id, (_, was) -> was.accepted()));
  }

  /** A copy is no better than its source, unless the aliases that rely on it vouch for it. */
  void passOn(BeginCopy begin, Map<Integer, BackupStanding> standings) {
    boolean inService = homes.isInService(begin.target());
    for (int source : begin.sources()) {
      BackupStanding backup = standings.get(source);
      if (backup != null
          && backup.mayLag()
          && (!inService || (!begin.forced() && !backup.rivals().isEmpty()))) {
        standings.merge(begin.target(), backup, BackupStanding::mixedWith);
      }
    }
  }

  private List<Exposure> exposuresBy(Rename rename) {
    var change = new AliasChange(catalog, rename.actions(), Long.MAX_VALUE);
    var all = new ArrayList<Exposure>();
    for (String name : change.names()) {
      change.holders(name).forEach(to -> all.add(new Exposure(name, to.id(), homes.of(name))));
    }
    return all;
  }

  private List<Exposure> exposuresBy(BeginCopy begin) {
    CollectionEntry target = requireNonNull(catalog.ownerOf(begin.target()));
    var all = new ArrayList<Exposure>();
    for (String name : namesOf(target)) {
      if (!name.equals(target.name()) || begin.content() != BeginCopy.Content.NOTHING) {
        begin.sources().forEach(source -> all.add(new Exposure(name, source, homes.of(name))));
      }
    }
    return all;
  }

  private @Nullable String objectionTo(List<Exposure> exposures) {
    return exposures.stream()
        .filter(this::mayUndoWrites)
        .findFirst()
        .map(this::refusalOf)
        .orElse(null);
  }

  /** Within a family, the record of copies knows better. */
  private boolean mayUndoWrites(Exposure exposure) {
    BackupStanding backup = catalog.standings().get(exposure.id);
    return backup != null
        && backup.mayLag()
        && !backup.names().contains(exposure.name)
        && exposure.homes.stream().noneMatch(home -> copies.areKin(home, exposure.id))
        && (backup.rivals().isEmpty() || meetsRival(exposure, backup))
        && (backup.lagging() != null
            || exposure.homes.stream().anyMatch(home -> mayHaveReplaced(home, backup)));
  }

  /** Whether the name is a rival, or shows the documents of one. */
  private boolean meetsRival(Exposure exposure, BackupStanding backup) {
    return backup.rivals().contains(exposure.name)
        || backup.rivals().stream()
            .anyMatch(rival -> !Collections.disjoint(homes.of(rival), exposure.homes));
  }

  /** Whether the home is, or was restored from, another index of the backup's cluster. */
  private boolean mayHaveReplaced(int home, BackupStanding backup) {
    var indices = new ArrayList<Integer>();
    if (cluster.equals(backup.cluster())) {
      indices.add(home);
    }
    BackupStanding ofHome = catalog.standings().get(home);
    if (ofHome != null && ofHome.cluster().equals(backup.cluster())) {
      indices.add(ofHome.index());
    }
    return !indices.isEmpty() && !indices.contains(backup.index());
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

  private String refusalOf(Exposure exposure) {
    return NameGate.waivable(
        "[%s] is from a backup of an index that may have been retired or not yet swapped in, so it may lack writes that [%s] had even then: restore a backup of the index that had that name"
            .formatted(requireNonNull(catalog.ownerOf(exposure.id)).name(), exposure.name));
  }
}
