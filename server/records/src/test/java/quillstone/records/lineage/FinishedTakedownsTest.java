package quillstone.records.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class FinishedTakedownsTest {
  private static final CollectionCatalog LINEAGE =
      new CollectionCatalog(
          List.of(member(0), member(1)), List.of(), Map.of(), Map.of(), ShardSet.EMPTY, 2, 0);

  private long lastMerge;
  private final FinishedTakedowns finished = new FinishedTakedowns(this::groups);

  @Test
  void aCopyThatCameAndWasMergedBetweenTwoWalksCostsOneWalkOfAll() {
    assertThat(finished.review(0, LINEAGE).isOfAll()).isFalse();

    lastMerge = 7;

    FinishedTakedowns.Review next = finished.review(0, LINEAGE);
    assertThat(next.isOfAll()).isTrue();
    next.end(/* complete= */ true);
    assertThat(finished.review(0, LINEAGE).isOfAll()).isFalse();
  }

  @Test
  void walksThatAreBrokenOffAddUp() {
    for (String id : List.of("first", "second")) {
      FinishedTakedowns.Review walk = finished.review(0, LINEAGE);
      walk.add(id);
      walk.breakOff();
    }

    FinishedTakedowns.Review next = finished.review(0, LINEAGE);
    assertThat(Stream.of("first", "second", "third").filter(next::keeps))
        .containsExactly("first", "second");
  }

  private List<Group> groups() {
    List<Seat> seats =
        Stream.of("a", "b", "c")
            .map(name -> new Seat(new NodeId(name), 1, Seat.Status.SERVING, null))
            .toList();
    return List.of(
        new Group(ShardSet.of(0, 1), 1, seats, null, null, false, List.of(), 0, 0, lastMerge));
  }

  private static CollectionEntry member(int shard) {
    var spec = new CollectionSpec("index-" + shard, 1, Mapping.DEFAULT, shard);
    return CollectionCatalog.of(spec).entries().getFirst().at(0, 1);
  }
}
