package quillstone.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Remains;

/**
 * The shards of deleted collections that some disk may still have. The catalog's {@link Remains}
 * say whose they were. Any that they leave out, such as an earlier release's, may be anybody's.
 */
public final class UnpurgedShards {
  /** Names and marks, some 100 KB that every node is sent. The earliest are then forgotten. */
  private static final int MAX_WEIGHT = 4000;

  private UnpurgedShards() {}

  /** Those that may have text of the lineage's documents. */
  public static ShardSet of(int lineage, ClusterState state) {
    return of(lineage, state, ShardSet.EMPTY);
  }

  /** The same, if some disk may have these shards too. */
  public static ShardSet of(int lineage, ClusterState state, ShardSet unexamined) {
    CollectionCatalog catalog = state.catalog();
    ShardSet unpurged =
        state.formerHolders().shards().union(unexamined).intersect(catalog.dropped());
    if (unpurged.isEmpty()) {
      return unpurged;
    }
    // A change of a lineage's members raises its revision, so one at 0 has never had others.
    ShardSet suspect =
        catalog.revisionOf(lineage) > 0
            ? unpurged
            : unpurged.intersect(ShardSet.unionOf(catalog.remains(), Remains::shards));
    LineageIdentity identity = LineageIdentities.in(state).of(lineage);
    List<String> names = namesOf(lineage, catalog);
    return suspect.minus(
        ShardSet.unionOf(
            catalog.remains(),
            remains -> mayBeOf(identity, names, remains) ? ShardSet.EMPTY : remains.shards()));
  }

  /**
   * Those of them that may not have been purged since their deletion. The others are suspected only
   * because a node has started on what may be a copy from before, which erasure does not cover.
   */
  public static ShardSet neverPurgedOf(int lineage, ClusterState state) {
    List<Remains> remains = state.catalog().remains();
    ShardSet unpurged = of(lineage, state);
    boolean mayHaveForgotten =
        remains.stream().mapToInt(UnpurgedShards::weightOf).sum() > MAX_WEIGHT / 2;
    return mayHaveForgotten
        ? unpurged
        : unpurged.intersect(ShardSet.unionOf(remains, Remains::shards));
  }

  private static boolean mayBeOf(LineageIdentity identity, List<String> names, Remains remains) {
    LineageIdentity theirs = remains.identity();
    return remains.names().stream().anyMatch(names::contains)
        || identity.overlaps(theirs)
        || identity.mayDescendFrom(theirs)
        || theirs.mayDescendFrom(identity)
        || identity.mayShareSourceWith(theirs);
  }

  /** The remains once a command has changed the catalog: those that it drops, less the purged. */
  static List<Remains> carry(Ledger before, Ledger after) {
    var dropped = new TreeMap<Integer, ShardSet>();
    for (CollectionEntry entry : before.catalog().entries()) {
      if (after.catalog().ownerOf(entry.id()) == null) {
        dropped.merge(entry.lineage(), entry.shards(), ShardSet::union);
      }
    }
    var all = new ArrayList<>(before.catalog().remains());
    LineageIdentities identities = LineageIdentities.in(before);
    dropped.forEach(
        (lineage, shards) ->
            all.add(
                new Remains(shards, namesOf(lineage, before.catalog()), identities.of(lineage))));
    ShardSet held = after.shards().formerHolders().shards();
    all.removeIf(remains -> !remains.shards().intersects(held));
    while (all.stream().mapToInt(UnpurgedShards::weightOf).sum() > MAX_WEIGHT) {
      all.removeFirst();
    }
    return List.copyOf(all);
  }

  private static int weightOf(Remains remains) {
    return 1 + remains.names().size() + remains.identity().marks().size();
  }

  private static List<String> namesOf(int lineage, CollectionCatalog catalog) {
    Stream<String> present =
        catalog.membersOf(lineage).stream()
            .filter(CollectionEntry::isListed)
            .flatMap(
                each -> Stream.concat(Stream.of(each.name()), each.aliases().keySet().stream()));
    Stream<String> former =
        catalog.formerNames().entrySet().stream()
            .filter(name -> name.getValue() == lineage)
            .map(Map.Entry::getKey);
    return Stream.concat(present, former).distinct().sorted().toList();
  }
}
