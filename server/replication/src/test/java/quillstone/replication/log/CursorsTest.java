package quillstone.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

class CursorsTest {
  private static final List<NodeId> NODES = List.of(new NodeId("a"), new NodeId("b"));
  private static final ShardSet ALL = ShardSet.range(0, 6);

  @Test
  void cursorsAgreeWithATableOfOnePositionForEachShard() {
    var random = new SplittableRandom(1);
    long[][] table = new long[NODES.size()][ALL.size()];
    Cursors cursors = Cursors.NONE;
    for (int step = 0; step < 5_000; step++) {
      int index = random.nextInt(NODES.size());
      NodeId node = NODES.get(index);
      long[] row = table[index];
      ShardSet shards = ALL.filter(_ -> random.nextBoolean());
      long offset = random.nextLong(1, 8);
      if (random.nextInt(3) == 0) {
        cursors = cursors.without(shards, node::equals);
        shards.forEach(shard -> row[shard] = 0);
      } else {
        cursors = cursors.raised(node, shards, new LogPosition(0, offset));
        shards.forEach(shard -> row[shard] = Math.max(row[shard], offset));
      }

      long asked = random.nextLong(1, 8);
      assertThat(cursors.reaching(node, new LogPosition(0, asked)))
          .isEqualTo(ALL.filter(shard -> row[shard] >= asked));
      long lowest = Arrays.stream(row).min().orElseThrow();
      assertThat(cursors.earliest(node, ALL))
          .isEqualTo(
              new Cursors.Cursor(
                  node, ALL.filter(shard -> row[shard] == lowest), new LogPosition(0, lowest)));
    }
  }
}
