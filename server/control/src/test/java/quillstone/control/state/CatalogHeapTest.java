package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.HeapPlan;
import quillstone.model.runtime.HeapShare;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class CatalogHeapTest {
  private static final List<Member> NODES = dataNodes(3, 3);
  private static final long SMALL_HEAP = 32 << 20;
  private static final Mapping WIDE =
      new Mapping(
          IntStream.range(0, 1000)
              .mapToObj(i -> Mapping.Field.of("a_field_" + i, Mapping.Type.KEYWORD))
              .toList(),
          1.2f,
          0.75f);

  private Ledger ledger =
      Ledger.of(
              new Command.Found(
                  1,
                  new CollectionSpec("archive", 1, WIDE),
                  false,
                  NODES,
                  Layout.place(1, NODES, 1)))
          .apply(new Command.OnShards(new ShardCommand.TrackHolders()))
          .ledger();

  @Test
  void anIndexThatTheNodesCannotHoldIsRefusedUntilAnotherIsDeleted() {
    for (int i = 1; i < 8; i++) {
      assertThat(create("c" + i, SMALL_HEAP)).isInstanceOf(ShardOutcome.Changed.class);
    }
    assertThat(create("last", SMALL_HEAP)).asString().contains("MB of heap, and one has 32 MB");
    assertThat(ledger.catalog().named("last")).isNull();

    assertThat(apply(CollectionCommand.Rename.deleting(List.of(1)), 1 << 20))
        .as("a deletion, even on a heap that is far too small")
        .isInstanceOf(ShardOutcome.Changed.class);
    assertThat(create("last", SMALL_HEAP)).isInstanceOf(ShardOutcome.Changed.class);
  }

  @Test
  void theCommandsOfEarlierReleasesMeetNoLimit() {
    for (int i = 1; i < 20; i++) {
      assertThat(create("c" + i, 0)).isInstanceOf(ShardOutcome.Changed.class);
    }
  }

  @Test
  void theDefaultHeapHoldsAsManyIndicesAndFieldsAsAreAllowed() {
    for (int i = 2; i < CollectionCatalog.MAX_COLLECTIONS; i++) {
      var _ = create("c" + i, 0);
    }
    assertThat(create("last", 4L << 30)).isInstanceOf(ShardOutcome.Changed.class);
  }

  @Test
  void theCatalogMayTakeOnlyWhatTheSharesLeave() {
    long heap = 4L << 30;
    var plan = new HeapPlan(heap, EnumSet.allOf(Role.class));
    long others =
        Arrays.stream(HeapShare.values())
            .filter(share -> share != HeapShare.MAPPINGS)
            .mapToLong(plan::ownOf)
            .sum();
    long left = heap - heap / 16 - others - plan.reserveBytes();

    assertThat(CatalogHeap.objectionToGrowth(ledger.catalog(), left, heap)).isNotNull();
  }

  @Test
  void theMeasureFollowsTheCatalog() {
    LongSupplier measure = CatalogHeap.measure(() -> ledger.catalog());
    long ofOne = measure.getAsLong();
    var _ = create("second", 0);

    assertThat(ofOne).isGreaterThan(1000 * 512);
    assertThat(measure.getAsLong()).isEqualTo(2 * ofOne);
  }

  private ShardOutcome create(String name, long heapBytes) {
    return apply(
        new CollectionCommand.Create(
            new CollectionSpec(name, 1, WIDE), Layout.place(1, NODES, 1), 0),
        heapBytes);
  }

  private ShardOutcome apply(CollectionCommand command, long heapBytes) {
    Ledger.Applied applied = ledger.apply(new Command.OnCollections(command, heapBytes));
    ledger = applied.ledger();
    return applied.outcome();
  }
}
