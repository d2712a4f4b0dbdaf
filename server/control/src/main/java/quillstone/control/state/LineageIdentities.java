package quillstone.control.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.EndedLineage;
import quillstone.model.schema.LineageIdentity;

/**
 * The identities of a cluster's lineages. The catalog stores one only from the first change of the
 * lineage's members, and the rest follows from those members. So a catalog of an earlier release
 * has identities too.
 *
 * @param founding the id of the collection that the cluster was created with
 * @param featureVersion the cluster's, since a logged command must take effect as it first did
 */
public record LineageIdentities(
    String cluster,
    int founding,
    CollectionCatalog catalog,
    IntFunction<Restoration> restorations,
    int featureVersion) {
  /** Names and marks of ended lineages, some 50 KB. The earliest are then forgotten. */
  static final int MAX_ENDED_WEIGHT = 2000;

  public static LineageIdentities in(ClusterState state) {
    return new LineageIdentities(
        ClusterIds.textOf(state.cluster()),
        state.founding().firstShard(),
        state.catalog(),
        state::restorationOf,
        state.featureVersion());
  }

  static LineageIdentities in(Ledger ledger) {
    return new LineageIdentities(
        ClusterIds.textOf(ledger.cluster()),
        ledger.founding().firstShard(),
        ledger.catalog(),
        ledger::restorationOf,
        ledger.featureVersion());
  }

  /** It is empty if no member has done more than await its backup. */
  public LineageIdentity of(int lineage) {
    LineageIdentity stored = catalog.identities().get(lineage);
    return catalog.membersOf(lineage).stream()
        .filter(member -> !member.isKeeper())
        .map(member -> ofMember(member.id()))
        .reduce(stored == null ? ofFirstMember(lineage) : stored, LineageIdentity::plus);
  }

  /** A lineage has the number of its first member, which may be gone. */
  private LineageIdentity ofFirstMember(int id) {
    return id == founding && restorations.apply(id).equals(Restoration.NONE)
        ? ofMember(id).plus(LineageIdentity.ofOldFirstIndex(cluster))
        : ofMember(id);
  }

  private LineageIdentity ofMember(int id) {
    Restoration restoration = restorations.apply(id);
    Restore restore = restoration.restore();
    LineageIdentity own = LineageIdentity.ofIndex(cluster, id);
    if (restore == null) {
      return restoration.running() ? LineageIdentity.NONE : own;
    }
    return restore.placed()
        ? own
        : own.plus(LineageIdentity.ofBackup(restore.backup()))
            .plus(LineageIdentity.ofSomeIndexOf(restore.ancestors()));
  }

  /**
   * The catalog in which a collection's lineage has the marks of the backup that it is bound to.
   * They are lacking until the restore's takedowns are in place, even if it never gets that far.
   */
  CollectionCatalog binding(CollectionEntry target, LineageIdentity marks, Restore restore) {
    // The command of f9b1651 names no index, and never says that its takedowns are in place.
    if (featureVersion < FeatureVersion.COVERAGE
        || (restore.listMillis() == 0 && !marks.namesAnIndex())) {
      return adding(target.lineage(), marks);
    }
    if (!restore.takedownsInPlace()) {
      return adding(target.lineage(), marks.asLacking());
    }
    CollectionCatalog after = adding(target.lineage(), marks);
    return marks.covered().without(of(target.lineage()).covered().marks()).isEmpty()
        ? after
        : after.with(after.offsite().withUncopied(target));
  }

  /** The catalog in which the lineage has these marks too, and those of any that ended with one. */
  CollectionCatalog adding(int lineage, LineageIdentity marks) {
    var stored = new TreeMap<>(catalog.identities());
    stored.put(
        lineage,
        catalog.ended().stream()
            .map(EndedLineage::identity)
            .filter(marks::overlaps)
            .reduce(of(lineage).plus(marks), LineageIdentity::plus));
    return catalog.with(Collections.unmodifiableMap(stored), catalog.ended());
  }

  /**
   * The catalog in which whoever continues an ended lineage has its free names as former ones, just
   * as if a takedown had kept it. A later use of such a name is then an ordinary, checked join.
   */
  CollectionCatalog inheritingNames() {
    var free = new TreeMap<String, LineageIdentity>();
    catalog.ended().forEach(each -> each.names().forEach(name -> free.put(name, each.identity())));
    free.keySet().removeAll(catalog.byName().keySet());
    free.keySet().removeAll(catalog.formerNames().keySet());
    free.keySet().removeAll(catalog.leftBehind().keySet());
    if (free.isEmpty()) {
      return catalog;
    }
    var heirs = new HashMap<String, Integer>();
    catalog.entries().stream()
        .map(CollectionEntry::lineage)
        .distinct()
        .forEach(
            lineage -> of(lineage).exactMarks().forEach(mark -> heirs.putIfAbsent(mark, lineage)));
    var names = new TreeMap<>(catalog.formerNames());
    free.forEach(
        (name, ended) ->
            ended.marks().stream()
                .flatMap(mark -> Stream.ofNullable(heirs.get(mark)))
                .findFirst()
                .ifPresent(heir -> names.put(name, heir)));
    return catalog.withFormerNames(Collections.unmodifiableMap(names));
  }

  /** Gives the catalog that one command has made of this one its identities. */
  CollectionCatalog carryInto(CollectionCatalog next) {
    var successors = new TreeMap<Integer, Integer>();
    var changed = new TreeSet<Integer>();
    for (CollectionEntry entry : catalog.entries()) {
      CollectionEntry now = next.ownerOf(entry.id());
      if (now != null) {
        successors.put(entry.lineage(), now.lineage());
      }
      if (now == null || now.lineage() != entry.lineage()) {
        changed.add(entry.lineage());
        changed.add(now == null ? entry.lineage() : now.lineage());
      }
    }
    var stored = new TreeMap<>(catalog.identities());
    var ended = new ArrayList<>(catalog.ended());
    stored.keySet().removeAll(changed);
    for (int lineage : changed) {
      Integer successor = successors.get(lineage);
      if (successor != null) {
        stored.merge(successor, of(lineage), LineageIdentity::plus);
      } else if (!of(lineage).isEmpty()) {
        end(lineage, ended);
      }
    }
    return next.with(Collections.unmodifiableMap(stored), List.copyOf(ended));
  }

  /**
   * The catalog in which each name that a command has brought back continues the lineage that ended
   * under it, just as it would have joined one that a takedown had kept.
   */
  CollectionCatalog reviving(CollectionCatalog before, CollectionCommand command) {
    if (catalog.ended().isEmpty()
        || (command instanceof CollectionCommand.Rename rename && rename.separate())) {
      return catalog;
    }
    Map<String, Integer> returned = lineagesByName(catalog);
    returned.keySet().removeAll(before.byName().keySet());
    returned.keySet().removeAll(before.formerNames().keySet());
    // One that is to be restored is of its backup's lineage.
    returned.values().removeIf(lineage -> of(lineage).isEmpty());
    CollectionCatalog revived = catalog;
    for (EndedLineage ended : catalog.ended().reversed()) {
      for (String name : ended.names()) {
        Integer heir = returned.remove(name);
        if (heir != null) {
          revived =
              new LineageIdentities(cluster, founding, revived, restorations, featureVersion)
                  .adding(heir, ended.identity());
        }
      }
    }
    return revived;
  }

  /** The names that lead, or last led, to just one lineage. */
  private static Map<String, Integer> lineagesByName(CollectionCatalog catalog) {
    var lineages = new TreeMap<>(catalog.formerNames());
    catalog
        .byName()
        .forEach(
            (name, entries) -> {
              int first = entries.getFirst().lineage();
              if (entries.stream().allMatch(entry -> entry.lineage() == first)) {
                lineages.put(name, first);
              }
            });
    return lineages;
  }

  private void end(int lineage, List<EndedLineage> ended) {
    LineageIdentity identity = of(lineage);
    var names = new TreeSet<String>();
    for (Map.Entry<String, Integer> former : catalog.formerNames().entrySet()) {
      if (former.getValue() == lineage) {
        names.add(former.getKey());
      }
    }
    ended.removeIf(
        earlier -> earlier.identity().overlaps(identity) && names.containsAll(earlier.names()));
    ended.add(new EndedLineage(List.copyOf(names), identity));
    while (ended.stream()
            .mapToInt(each -> each.names().size() + each.identity().marks().size())
            .sum()
        > MAX_ENDED_WEIGHT) {
      ended.removeFirst();
    }
  }
}
