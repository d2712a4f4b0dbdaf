package quillstone.control.state;

import java.util.List;
import java.util.function.Predicate;
import quillstone.control.shards.Group;
import quillstone.control.shards.Placement;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/**
 * The data nodes that must store a change of the catalog, and those that must be heard after a
 * loss.
 *
 * <p>Invariant: by one state the two meet, since a change needs two of some set, and a loss all but
 * one of every set. A change may have been stored by sets that the state at hand does not know,
 * though, and only the {@link Ancestry} guards against that.
 *
 * @param sets the members of each group. With no group, all the data nodes
 */
public record CatalogQuorum(List<List<NodeId>> sets) {
  public static CatalogQuorum of(List<Placement> placements, List<Member> members) {
    return placements.isEmpty()
        ? new CatalogQuorum(
            List.of(members.stream().filter(it -> it.has(Role.DATA)).map(Member::id).toList()))
        : of(placements);
  }

  /** Of these groups alone. */
  public static CatalogQuorum of(List<Placement> placements) {
    return new CatalogQuorum(placements.stream().map(Placement::members).distinct().toList());
  }

  public boolean isStoredBy(Predicate<NodeId> stores) {
    return sets.stream().anyMatch(set -> set.stream().filter(stores).count() >= Group.MAJORITY);
  }

  /** In order of name, the members of the sets in which no witness need know of a change. */
  public List<NodeId> inDoubt(Predicate<NodeId> isWitness) {
    return sets.stream()
        .filter(set -> set.stream().filter(isWitness.negate()).count() >= Group.MAJORITY)
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  public boolean isAllOf(Predicate<NodeId> test) {
    return sets.stream().flatMap(List::stream).allMatch(test);
  }
}
