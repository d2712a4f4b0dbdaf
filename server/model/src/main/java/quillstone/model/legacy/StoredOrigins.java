package quillstone.model.legacy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyRecord;

/**
 * Makes a {@link CopyRecord} of a catalog that has only {@link CopyOrigin}s. Those leave out every
 * partial copy and much history, so all the members of a lineage count as one family.
 */
public final class StoredOrigins {
  private StoredOrigins() {}

  public static CopyRecord convert(
      List<CollectionEntry> entries, Map<String, Integer> formerNames, int nextShard) {
    var lineages =
        entries.stream()
            .filter(CollectionEntry::isListed)
            .collect(Collectors.groupingBy(CollectionEntry::lineage));
    var edges = new ArrayList<Copy>();
    var relatives = new TreeMap<Integer, CopyRecord.Relative>();
    var trailing = new TreeMap<Integer, ShardSet>();
    var guests = new TreeMap<String, List<Integer>>();
    for (CollectionEntry entry : entries) {
      List<CollectionEntry> members = lineages.getOrDefault(entry.lineage(), List.of());
      CopyOrigin origin = entry.origin();
      if (!entry.isListed() || (origin == null && members.size() == 1)) {
        continue;
      }
      int family = members.getFirst().id();
      relatives.put(entry.id(), relativeOf(entry, family));
      if (origin != null) {
        edges.add(edgeOf(entry, origin));
        trailing.merge(origin.source(), entry.shards(), ShardSet::union);
        relatives.putIfAbsent(origin.source(), new CopyRecord.Relative(family, 0, 0, 0));
        aliasesAsGuest(entry, entries)
            .forEach(name -> guests.computeIfAbsent(name, _ -> new ArrayList<>()).add(entry.id()));
      }
    }
    // Only the lineage that a name has left is known, so it may have left any that could serve.
    var left = new TreeMap<String, List<Integer>>();
    formerNames.forEach(
        (name, lineage) ->
            left.put(
                name,
                lineages.getOrDefault(lineage, List.of()).stream()
                    .map(StoredOrigins::homeFor)
                    .distinct()
                    .sorted()
                    .toList()));
    left.values().removeIf(List::isEmpty);
    edges.sort(Comparator.comparingInt(Copy::source).thenComparingInt(Copy::target));
    return new CopyRecord(
        List.copyOf(edges),
        Collections.unmodifiableMap(relatives),
        Collections.unmodifiableMap(left),
        Collections.unmodifiableMap(guests),
        List.of(),
        Collections.unmodifiableMap(trailing),
        Map.of(),
        nextShard,
        List.of());
  }

  /** Its source, if it still waits for its swap, and otherwise itself. */
  private static int homeFor(CollectionEntry entry) {
    CopyOrigin origin = entry.origin();
    return origin == null || origin.stage() == CopyOrigin.Stage.SWAPPED
        ? entry.id()
        : origin.source();
  }

  private static List<String> aliasesAsGuest(CollectionEntry copy, List<CollectionEntry> entries) {
    CollectionEntry home =
        entries.stream().filter(each -> each.id() == homeFor(copy)).findFirst().orElse(null);
    return home == null || home.id() == copy.id()
        ? List.of()
        : home.aliases().keySet().stream()
            .filter(
                name -> {
                  Alias shared = copy.aliases().get(name);
                  return shared != null && !Boolean.TRUE.equals(shared.writeIndex());
                })
            .toList();
  }

  /** A swap left both with the same origin, so only the aliases show which way it went. */
  private static CopyRecord.Relative relativeOf(CollectionEntry entry, int family) {
    if (entry.origin() == null) {
      return new CopyRecord.Relative(family, 0, 0, 0);
    }
    long since = requireNonNull(entry.origin()).since();
    if (homeFor(entry) != entry.id()) {
      return new CopyRecord.Relative(family, since, 0, 0);
    }
    return entry.aliases().isEmpty()
        ? new CopyRecord.Relative(family, 0, since, 0)
        : new CopyRecord.Relative(family, since - 1, 0, since);
  }

  private static Copy edgeOf(CollectionEntry copy, CopyOrigin origin) {
    return Copy.of(origin.source(), copy.id(), origin.since())
        .with(
            edge -> {
              edge.revision = origin.revision();
              edge.inherited = origin.since();
              // That release did not level a source's replicas.
              edge.unsure = origin.stage() != CopyOrigin.Stage.SWAPPED;
              // What those releases copied cannot be told from clients' writes.
              edge.ownSince = Long.MAX_VALUE;
              switch (origin.stage()) {
                case COPYING -> {
                  edge.stage = Copy.Stage.COPYING;
                  edge.unfinished = List.of(new Copy.Run(0, Copy.Run.EVERYTHING));
                }
                case COPIED -> {}
                case FOLLOWING -> edge.stage = Copy.Stage.FOLLOWING;
                case SWAPPED -> {
                  edge.ownSince = origin.since();
                  edge.swapped = origin.since();
                  edge.scope = copy.aliases().isEmpty() ? Copy.Scope.ALL : Copy.Scope.RECENT;
                }
              }
            });
  }
}
