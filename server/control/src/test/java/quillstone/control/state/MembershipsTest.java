package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class MembershipsTest {
  private static final int COLLECTIONS = 12;

  @Test
  void eachPairKeepsTheViewOfItsJoinThroughAllLaterChanges() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var joins = new HashMap<List<Integer>, Long>();
      CollectionCatalog catalog = apart();
      for (long view = 2; !catalog.entries().isEmpty(); view++) {
        catalog = Memberships.carry(catalog, changed(catalog, view, random));
        for (CollectionEntry one : catalog.entries()) {
          List<CollectionEntry> members = catalog.membersOf(one.lineage());
          for (CollectionEntry other : members) {
            joins.putIfAbsent(List.of(one.id(), other.id()), one.id() == other.id() ? 0 : view);
            assertThat(Memberships.of(members).togetherSince(one, other))
                .as("seed %d", seed)
                .isEqualTo(joins.get(List.of(one.id(), other.id())));
          }
        }
      }
    }
  }

  private static CollectionCatalog apart() {
    var spec = new CollectionSpec("any", 1, Mapping.DEFAULT);
    var entries = new ArrayList<CollectionEntry>();
    for (int id = 0; id < COLLECTIONS; id++) {
      entries.add(CollectionEntry.opening(spec.startingAt(id), id, 0).at(id, 1));
    }
    return CollectionCatalog.of(spec).withEntries(entries);
  }

  /** Joins up to three lineages, which may be the same one, and now and then drops a member. */
  private static CollectionCatalog changed(CollectionCatalog catalog, long view, Random random) {
    List<CollectionEntry> all = catalog.entries();
    List<CollectionEntry> some =
        Stream.generate(() -> all.get(random.nextInt(all.size())))
            .limit(1 + random.nextInt(3))
            .toList();
    List<Integer> joined = some.stream().map(CollectionEntry::lineage).toList();
    int dropped = random.nextInt(3) == 0 ? some.getFirst().id() : -1;
    return catalog.withEntries(
        all.stream()
            .filter(each -> each.id() != dropped)
            .map(each -> joined.contains(each.lineage()) ? each.at(joined.getFirst(), view) : each)
            .toList());
  }
}
