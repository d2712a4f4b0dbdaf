package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.Member;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class KeeperHeapTest {
  private static final List<Member> NODES = dataNodes(3, 3);

  /** It holds nine small indices. */
  private static final long HEAP = 2 << 20;

  private Ledger ledger =
      Ledger.of(new Command.Found(1, spec("archive"), false, NODES, Layout.place(1, NODES, 1)));

  @Test
  void deletedIndicesWithTakedownsFillTheHeapAsOthersDo() {
    int made = 0;
    for (; made < 30 && create("day-" + made, HEAP) instanceof ShardOutcome.Changed; made++) {
      int id = requireNonNull(ledger.catalog().named("day-" + made)).id();
      apply(CollectionCommand.Rename.deleting(List.of(id)), HEAP);
    }

    assertThat(made).isBetween(5, 10);
    assertThat(create("next", HEAP)).asString().contains(made + " hidden indices");
    assertThat(create("day-0", HEAP)).isInstanceOf(ShardOutcome.Changed.class);
    assertThat(create("next", 2 * HEAP)).isInstanceOf(ShardOutcome.Changed.class);
  }

  private static CollectionSpec spec(String name) {
    return new CollectionSpec(name, 1, Mapping.DEFAULT);
  }

  private ShardOutcome create(String name, long heapBytes) {
    return apply(new CollectionCommand.Create(spec(name), Layout.place(1, NODES, 1), 0), heapBytes);
  }

  /** It settles every lineage, as one that has takedowns. */
  private ShardOutcome apply(CollectionCommand command, long heapBytes) {
    Ledger.Applied applied = ledger.apply(new Command.OnCollections(command, heapBytes));
    ledger = applied.ledger();
    while (!ledger.catalog().unsettled().isEmpty()) {
      int lineage = ledger.catalog().unsettled().getFirst();
      var settle =
          new CollectionCommand.Settle(lineage, ledger.catalog().revisionOf(lineage), true);
      ledger = ledger.apply(new Command.OnCollections(settle)).ledger();
    }
    return applied.outcome();
  }
}
