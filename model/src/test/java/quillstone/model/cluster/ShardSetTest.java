package quillstone.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardSetTest {
  @Test
  void printsRunsAsCoverageDoes() {
    assertThat(ShardSet.range(0, 1000).minus(ShardSet.of(412, 998)))
        .hasToString("0-411,413-997,999");
    assertThat(ShardSet.EMPTY).hasToString("");
  }

  @Test
  void survivesTheWireAtEveryDensity() {
    var random = new Random(1);
    for (int percent = 0; percent <= 100; percent++) {
      int density = percent;
      ShardSet set =
          ShardSet.range(0, ShardSet.MAX_SHARDS).filter(_ -> random.nextInt(100) < density);

      assertThat(ShardSet.CODEC.decode(ShardSet.CODEC.encode(set))).isEqualTo(set);
    }
  }

  @Test
  void aRunOfShardsTakesAFewBytes() {
    assertThat(ShardSet.CODEC.encode(ShardSet.range(500, 1000))).hasSize(5);
  }

  @Test
  void relatesSetsAsTheirMembersDo() {
    List<ShardSet> sets =
        IntStream.range(0, 32)
            .mapToObj(mask -> ShardSet.of(0, 1, 63, 64, 700).filter(pickedBy(mask)))
            .toList();
    for (ShardSet a : sets) {
      for (ShardSet b : sets) {
        assertThat(a.containsAll(b)).isEqualTo(b.stream().allMatch(a::contains));
        assertThat(a.intersects(b)).isEqualTo(b.stream().anyMatch(a::contains));
        assertThat(a.minus(b).size()).isEqualTo(a.stream().filter(s -> !b.contains(s)).count());
        assertThat(ShardSet.unionOf(List.of(a, a, b, a), set -> set)).isEqualTo(a.union(b));
      }
    }
  }

  private static IntPredicate pickedBy(int mask) {
    return shard -> ((mask >> List.of(0, 1, 63, 64, 700).indexOf(shard)) & 1) == 1;
  }
}
