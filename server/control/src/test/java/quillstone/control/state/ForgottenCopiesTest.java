package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.control.placement.Layout;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class ForgottenCopiesTest {
  private Ledger ledger = founded(FeatureVersion.LATEST);

  @Test
  void nothingIsInDoubtOnceEnoughDataNodesWereHeard() {
    create("a", "b");
    lose(/* whole= */ true);
    assertThat(mayBeKin("a", "b")).isFalse();
  }

  @Test
  void otherwiseAnyTwoIndicesFromBeforeALossMayBeKin() {
    create("a", "b");
    assertThat(mayBeKin("a", "b")).isFalse();

    lose(/* whole= */ false);
    assertThat(mayBeKin("a", "b")).isTrue();

    create("later");
    assertThat(mayBeKin("a", "b")).isTrue();
    assertThat(mayBeKin("a", "later")).isFalse();
  }

  @Test
  void anEarlierReleasesLossReplaysAsItDidAndCountsOnceAllAreUpgraded() {
    ledger = founded(FeatureVersion.SUCCESSION);
    create("a", "b");
    ledger = ledger.inEra(1, Position.START);
    assertThat(mayBeKin("a", "b")).isFalse();

    upgrade();
    assertThat(mayBeKin("a", "b")).isTrue();
  }

  @Test
  void anUpgradeAloneForgetsNothing() {
    ledger = founded(FeatureVersion.SUCCESSION);
    create("a", "b");
    upgrade();
    assertThat(mayBeKin("a", "b")).isFalse();
  }

  private void lose(boolean whole) {
    ledger = ledger.inEra(1, Position.START);
    ledger = ledger.apply(new Command.Adopt(ledger.groups().revision(), null, whole)).ledger();
  }

  private void upgrade() {
    for (Member node : nodes(FeatureVersion.LATEST)) {
      ledger = ledger.apply(new Command.Register(node)).ledger();
    }
  }

  private void create(String... names) {
    for (String name : names) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      var create = new CollectionCommand.Create(spec, Layout.place(1, nodes(0), 1), 0);
      ledger = ledger.apply(new Command.OnCollections(create)).ledger();
    }
  }

  private boolean mayBeKin(String one, String other) {
    return ledger.catalog().copies().mayBeUnrecordedKin(idOf(one), idOf(other));
  }

  private int idOf(String name) {
    return requireNonNull(ledger.catalog().named(name)).id();
  }

  private static Ledger founded(int featureVersion) {
    List<Member> nodes = nodes(featureVersion);
    var spec = new CollectionSpec("archive", 1, Mapping.DEFAULT);
    return Ledger.of(new Command.Found(1, spec, false, nodes, Layout.place(1, nodes, 1)));
  }

  private static List<Member> nodes(int featureVersion) {
    return dataNodes(3, 3).stream()
        .map(m -> new Member(m.id(), m.rack(), m.roles(), m.address(), m.http(), featureVersion))
        .toList();
  }
}
