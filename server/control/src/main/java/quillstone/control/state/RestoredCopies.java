package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;

/**
 * The rule on names for restored collections, which are in no family of the {@link NameGate}.
 *
 * <p>Whoever goes back to a backup gives up what was written since. Invariant: unless it is forced,
 * no name comes to show a backup that may have lacked its writes even when it was taken, be that by
 * an alias or by any chain of reindexes. Nor does a name go back across a restore, since nothing
 * could carry its writes along.
 */
public final class RestoredCopies {
  /** A name that is about to show a collection's documents, in the place of its homes'. */
  private record Exposure(String name, boolean isAlias, int id, List<Integer> homes) {}

  private final String cluster;
  private final CollectionCatalog catalog;
  private final CopyRecord copies;
  private final NameHomes homes;
  private final BackupLag lag;
  private final Originals originals;
  private final IntFunction<Restoration> restorations;

  /** Whether it has the rules that came with feature version 7. */
  private final boolean strict;

  public RestoredCopies(LineageIdentities known) {
    cluster = known.cluster();
    catalog = known.catalog();
    copies = catalog.copies();
    homes = new NameHomes(catalog);
    lag = new BackupLag(known);
    originals = new Originals(cluster, catalog, copies);
    restorations = known.restorations();
    strict = known.featureVersion() >= FeatureVersion.HOLDS;
  }

  /** Why the change must be refused, or null if it may be made. */
  public @Nullable String objectionTo(Rename rename) {
    if (rename.forced()) {
      return null;
    }
    String objection = objectionTo(exposuresBy(rename));
    return objection == null && strict ? objectionToReturn(rename) : objection;
  }

  /** Why the backup may not fill the collection of this name, which need not exist, or null. */
  @Nullable String objectionTo(String target, @Nullable BackupStanding backup) {
    if (!strict || backup == null) {
      return null;
    }
    CollectionEntry entry = catalog.named(target);
    int id = entry == null ? catalog.nextShard() : entry.id();
    var names = new TreeSet<>(List.of(target));
    if (entry != null) {
      names.addAll(entry.aliases().keySet());
      copies.left().keySet().stream()
          .filter(name -> homes.of(name).contains(id))
          .forEach(names::add);
    }
    for (String name : names) {
      List<Integer> others = homes.of(name).stream().filter(home -> home != id).toList();
      var exposure = new Exposure(name, !name.equals(target), id, others);
      if ((exposure.isAlias || !others.isEmpty())
          && (mayUndoWrites(exposure, backup) || isUnvouched(exposure, backup))) {
        return "the backup is of an index that may have been retired or not yet swapped in, so it may lack writes that [%s] had even then: restore a backup of the index that had that name. Or restore this one into a new index of another name, and then give it [%s] with ?catch_up=false"
            .formatted(name, name);
      }
    }
    return null;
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
      } else if (backup != null && strict) {
        // Only so that the restore is remembered once its index is deleted.
        standings.putIfAbsent(begin.target(), backup.accepted());
      }
    }
  }

  private List<Exposure> exposuresBy(Rename rename) {
    var change = new AliasChange(catalog, rename.actions(), Long.MAX_VALUE);
    var all = new ArrayList<Exposure>();
    for (String name : change.names()) {
      change
          .holders(name)
          .forEach(
              to -> all.add(new Exposure(name, !name.equals(to.name()), to.id(), homes.of(name))));
    }
    return all;
  }

  private List<Exposure> exposuresBy(BeginCopy begin) {
    CollectionEntry target = requireNonNull(catalog.ownerOf(begin.target()));
    var all = new ArrayList<Exposure>();
    for (String name : lag.namesOf(target)) {
      if (!name.equals(target.name()) || begin.content() != BeginCopy.Content.NOTHING) {
        begin
            .sources()
            .forEach(
                source ->
                    all.add(
                        new Exposure(name, !name.equals(target.name()), source, homes.of(name))));
      }
    }
    return all;
  }

  private @Nullable String objectionTo(List<Exposure> exposures) {
    for (Exposure exposure : exposures) {
      if (mayUndoWrites(exposure)) {
        return refusalOf(exposure);
      }
      BackupStanding backup = catalog.standings().get(exposure.id);
      if (strict
          && backup != null
          && isUnvouched(exposure, backup)
          && !isFamilyInService(exposure.id)) {
        return "[%s] is from a backup of an earlier release, which does not say whether its index had been retired or not yet swapped in. If that is the index which had [%s] last, add ?catch_up=false. If not, restore that one"
            .formatted(nameOf(exposure.id), exposure.name);
      }
    }
    return null;
  }

  /**
   * Of a name that would go back to a collection which a restored one has replaced, or the reverse.
   */
  private @Nullable String objectionToReturn(Rename rename) {
    var change = new AliasChange(catalog, rename.actions(), Long.MAX_VALUE);
    for (String name : change.names()) {
      Set<Integer> had = new TreeSet<>(NameHomes.idsOf(homes.holders(name)));
      Set<Integer> have = new TreeSet<>(NameHomes.idsOf(change.holders(name)));
      List<Integer> wrote = NameHomes.writersOf(name, homes.holders(name));
      List<Integer> write = NameHomes.writersOf(name, change.holders(name));
      List<Integer> losers =
          homes.of(name).stream().filter(id -> had.contains(id) && !have.contains(id)).toList();
      for (int to : have) {
        boolean promoted = write.contains(to) && !wrote.contains(to);
        for (int from : promoted ? homes.of(name) : losers) {
          if (copies.trails(to, from)
              && !copies.areKin(from, to)
              && (had.isEmpty() || had.contains(from))
              && mayBeLinkedByRestores(from, to)) {
            return NameGate.waivable(
                "[%s] would go back from [%s] to [%s], which lacks what was written since, and only a restore links the two: reindex [%s] into a new index"
                    .formatted(name, nameOf(from), nameOf(to), nameOf(from)));
          }
        }
      }
    }
    return null;
  }

  /**
   * Whether neither an earlier release's backup nor the alias's homes say that it had the alias.
   */
  private boolean isUnvouched(Exposure exposure, BackupStanding backup) {
    return exposure.isAlias
        && backup.lagging() == null
        && exposure.homes.stream()
            .noneMatch(
                home ->
                    copies.areKin(home, exposure.id)
                        || indicesOf(home, backup).contains(backup.index()));
  }

  /** A chain of them may lead through deleted indices, and then only the lineage shows it. */
  private boolean mayBeLinkedByRestores(int from, int to) {
    int lineage = requireNonNull(catalog.ownerOf(to)).lineage();
    return originals.areShared(from, to)
        || catalog.membersOf(lineage).stream()
            .anyMatch(each -> copies.areKin(each.id(), from) && isFromARestore(each.id()));
  }

  private boolean isFromARestore(int id) {
    return restorations.apply(id).restore() != null || catalog.standings().containsKey(id);
  }

  private boolean isFamilyInService(int id) {
    return catalog.entries().stream()
        .anyMatch(each -> copies.areKin(each.id(), id) && homes.isInService(each.id()));
  }

  private boolean mayUndoWrites(Exposure exposure) {
    BackupStanding backup = catalog.standings().get(exposure.id);
    return backup != null && mayUndoWrites(exposure, backup);
  }

  /** Within a family, the record of copies knows better. */
  private boolean mayUndoWrites(Exposure exposure, BackupStanding backup) {
    return backup.mayLag()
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
    List<Integer> indices = indicesOf(home, backup);
    return !indices.isEmpty() && !indices.contains(backup.index());
  }

  /** Those of the backup's cluster that the home is, or was restored from. */
  private List<Integer> indicesOf(int home, BackupStanding backup) {
    var indices = new ArrayList<Integer>();
    if (cluster.equals(backup.cluster())) {
      indices.add(home);
    }
    BackupStanding ofHome = catalog.standings().get(home);
    if (ofHome != null && ofHome.cluster().equals(backup.cluster())) {
      indices.add(ofHome.index());
    }
    return indices;
  }

  private String refusalOf(Exposure exposure) {
    return NameGate.waivable(
        "[%s] is from a backup of an index that may have been retired or not yet swapped in, so it may lack writes that [%s] had even then: restore a backup of the index that had that name"
            .formatted(nameOf(exposure.id), exposure.name));
  }

  /** A home may have been dropped. */
  private String nameOf(int id) {
    CollectionEntry entry = catalog.ownerOf(id);
    return entry == null ? "a deleted index" : entry.name();
  }
}
