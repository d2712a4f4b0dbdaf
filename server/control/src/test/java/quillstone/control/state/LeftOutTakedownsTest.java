package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class LeftOutTakedownsTest {
  private static final List<Member> NODES = dataNodes(3, 3);
  private static final NodeId AWAY = NODES.getFirst().id();
  private static final CollectionCommand DELETION = CollectionCommand.Rename.deleting(List.of(0));

  private Ledger ledger =
      Ledger.of(
          new Command.Found(
              1,
              new CollectionSpec("archive", 1, Mapping.DEFAULT),
              false,
              NODES,
              Layout.place(1, NODES, 1)));

  @Test
  void anIndexIsDeletedOnlyOnceNoCopyIsLeftOut() {
    leaveOut();
    assertThat(apply(DELETION)).asString().contains(AWAY.name(), "override wiped");
    assertThat(ledger.catalog().named("archive")).isNotNull();

    mergeIn();
    apply(DELETION);

    assertThat(ledger.catalog().named("archive")).isNull();
  }

  @Test
  void oneThatWasDeletedBeforeTheOverrideIsNotDroppedUntilThen() {
    apply(DELETION);
    var settlement = new CollectionCommand.Settle(0, ledger.catalog().revisionOf(0), false);
    leaveOut();
    apply(settlement);
    assertThat(ledger.catalog().entries()).hasSize(1);

    mergeIn();
    apply(settlement);

    assertThat(ledger.catalog().entries()).isEmpty();
  }

  private void leaveOut() {
    ledger =
        ledger
            .apply(new Command.OnShards(new ShardCommand.Predates(AWAY, ShardSet.of(0))))
            .ledger();
  }

  private void mergeIn() {
    long view = ledger.groups().list().getFirst().view();
    ledger =
        ledger
            .apply(new Command.OnShards(new ShardCommand.Pooled(AWAY, view, ShardSet.of(0))))
            .ledger();
  }

  private ShardOutcome apply(CollectionCommand command) {
    Ledger.Applied applied = ledger.apply(new Command.OnCollections(command));
    ledger = applied.ledger();
    return applied.outcome();
  }
}
