package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Since when each two members of a lineage have been together. That never falls, and neither a
 * further join, a deletion nor a new field raises it.
 *
 * <p>It is kept as a tree, in which each member has an edge to its {@link
 * CollectionEntry#joinedTo}, or else to a common root. Two have been together since the latest
 * {@link CollectionEntry#memberSince} on the path between them. No edge is later than one above it.
 *
 * <p>A deleted collection stays among these members while it may alone have an acknowledged
 * receipt.
 */
public final class Memberships {
  private static final Comparator<CollectionEntry> EARLIEST_FIRST =
      Comparator.comparingLong(CollectionEntry::memberSince);

  private final Map<Integer, CollectionEntry> members = new TreeMap<>();

  private Memberships(List<CollectionEntry> lineage) {
    lineage.stream().filter(each -> !each.isClosing() || each.joined() != 0).forEach(this::put);
  }

  /** Takes all the collections of one lineage. */
  public static Memberships of(List<CollectionEntry> lineage) {
    return new Memberships(lineage);
  }

  /** In the order of their ids. */
  public List<CollectionEntry> members() {
    return List.copyOf(members.values());
  }

  /** A view since which these two members have shared their lineage. */
  public long togetherSince(CollectionEntry one, CollectionEntry other) {
    var reached = new HashMap<Integer, Long>();
    long ofOne = 0;
    for (CollectionEntry at = one; at != null; at = above(at)) {
      reached.put(at.id(), ofOne);
      ofOne = Math.max(ofOne, at.memberSince());
    }
    long ofOther = 0;
    for (CollectionEntry at = other; at != null; at = above(at)) {
      if (reached.containsKey(at.id())) {
        return Math.max(ofOther, reached.get(at.id()));
      }
      ofOther = Math.max(ofOther, at.memberSince());
    }
    return Math.max(ofOne, ofOther);
  }

  /** Gives the catalog that one command has made of the earlier one its edges. */
  static CollectionCatalog carry(CollectionCatalog before, CollectionCatalog after) {
    var sides = new HashMap<Integer, List<Memberships>>();
    for (List<CollectionEntry> lineage : byLineage(before).values()) {
      var side = new Memberships(lineage);
      side.dropDeparted(before, after);
      if (!side.members.isEmpty()) {
        int now = requireNonNull(after.ownerOf(side.members().getFirst().id())).lineage();
        sides.computeIfAbsent(now, _ -> new ArrayList<>()).add(side);
      }
    }
    for (CollectionEntry entry : after.entries()) {
      if (before.ownerOf(entry.id()) == null) {
        sides.computeIfAbsent(entry.lineage(), _ -> new ArrayList<>()).add(of(List.of(entry)));
      }
    }
    var edges = new HashMap<Integer, CollectionEntry>();
    for (List<Memberships> joined : sides.values()) {
      if (joined.size() > 1) {
        long view =
            joined.stream()
                .flatMap(side -> side.members.keySet().stream())
                .mapToLong(id -> requireNonNull(after.ownerOf(id)).revision())
                .min()
                .orElseThrow();
        joined.forEach(side -> side.lift(null, view, null));
      }
      // One that is alone has no rival, and gets its edge when another joins it.
      boolean alone = joined.size() == 1 && joined.getFirst().members.size() == 1;
      joined.stream()
          .flatMap(side -> side.members.values().stream())
          .filter(each -> !alone || requireNonNull(after.ownerOf(each.id())).isClosing())
          .forEach(each -> edges.put(each.id(), each));
    }
    return after.withEntries(
        after.entries().stream().map(entry -> withEdgeOf(edges.get(entry.id()), entry)).toList());
  }

  private static CollectionEntry withEdgeOf(@Nullable CollectionEntry edge, CollectionEntry entry) {
    return edge == null
        ? entry.asMember(0, null)
        : entry.asMember(Math.max(1, edge.memberSince()), edge.joinedTo());
  }

  /** In a settled lineage, any member that stays has all that a deleted one has acknowledged. */
  private void dropDeparted(CollectionCatalog before, CollectionCatalog after) {
    List<CollectionEntry> all = members();
    boolean hasHeir =
        all.stream()
            .filter(each -> !before.unsettled().contains(each.lineage()))
            .flatMap(each -> Stream.ofNullable(after.ownerOf(each.id())))
            .anyMatch(each -> !each.isClosing());
    for (CollectionEntry member : all) {
      CollectionEntry now = after.ownerOf(member.id());
      if (now == null || (now.isClosing() && hasHeir)) {
        CollectionEntry gone = requireNonNull(members.remove(member.id()));
        lift(gone.id(), gone.memberSince(), gone.joinedTo());
      }
    }
  }

  /**
   * Gives the earliest of those below a member, or below the root, this edge, and hangs the others
   * below it. That changes no path between them.
   */
  private void lift(@Nullable Integer top, long view, @Nullable Integer joinedTo) {
    List<CollectionEntry> below =
        members.values().stream()
            .filter(each -> Objects.equals(each.joinedTo(), top))
            .sorted(EARLIEST_FIRST)
            .toList();
    for (CollectionEntry each : below) {
      int first = below.getFirst().id();
      put(
          each.id() == first
              ? each.asMember(view, joinedTo)
              : each.asMember(each.memberSince(), first));
    }
  }

  private @Nullable CollectionEntry above(CollectionEntry member) {
    Integer id = member.joinedTo();
    return id == null ? null : requireNonNull(members.get(id));
  }

  private void put(CollectionEntry member) {
    members.put(member.id(), member);
  }

  private static Map<Integer, List<CollectionEntry>> byLineage(CollectionCatalog catalog) {
    return catalog.entries().stream()
        .collect(groupingBy(CollectionEntry::lineage, TreeMap::new, Collectors.toList()));
  }
}
