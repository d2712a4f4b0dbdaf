package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.control.state.Ancestry.Basis;
import quillstone.control.state.KeptState.Stamp;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/** What the stored catalog of a node that starts late after a loss does not conflict with. */
class LateCatalogsTest {
  private static final Basis FIRST = new Basis(stamp(0, 17), 111, 111);

  @Test
  void oneThatSaysWhatWasTakenAfterAnEarlierLossSaysNothingNew() {
    Ancestry once = Ancestry.beginning(5, 100, FIRST, null);
    Ancestry twice = Ancestry.beginning(6, 200, new Basis(stamp(5, 36), 222, 222), once);

    assertThat(twice.repeatsABasis(stamp(0, 18), FIRST.digest())).isTrue();
    assertThat(twice.repeatsABasis(stamp(5, 40), FIRST.digest())).as("an undoing").isFalse();
  }

  @Test
  void unlessALaterStateOfItsBranchWasTakenWhichItUndoes() {
    Ancestry late =
        Ancestry.beginning(5, 100, FIRST, null).basedOn(new Basis(stamp(0, 20), 222, 222));

    assertThat(late.repeatsABasis(stamp(0, 25), FIRST.digest())).isFalse();
  }

  @Test
  void anIndexThatHasOpenedSinceIsNoConflictAndStaysOpen() {
    CollectionEntry known = opening("known", 0);
    CollectionEntry added = opening("added", 1);
    CollectionEntry opened = known.in(CollectionEntry.Phase.OPEN);
    Definitions late = of(known, added);

    assertThat(late.onlyAddTo(of(opened))).isTrue();
    assertThat(late.asSettledAs(of(opened)).catalog().entries()).containsExactly(opened, added);
    assertThat(late.onlyAddTo(of(known.in(CollectionEntry.Phase.CLOSING)))).isFalse();
  }

  private static CollectionEntry opening(String name, int id) {
    return CollectionEntry.opening(
        new CollectionSpec(name, 1, Mapping.DEFAULT).startingAt(id), id, 0);
  }

  private static Definitions of(CollectionEntry... entries) {
    var catalog = CollectionCatalog.of(entries[0].spec()).withEntries(List.of(entries));
    return new Definitions(catalog, Map.of(), Map.of());
  }

  private static Stamp stamp(long branch, long index) {
    return new Stamp(9, new Position(1, index), branch);
  }
}
