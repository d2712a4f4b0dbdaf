package quillstone.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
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
  void theHighestNumbersCostWhatTheLowestDo() {
    ShardSet late = ShardSet.range(0, 3).shifted(ShardSet.END - 3);
    ShardSet both = late.union(ShardSet.of(1));

    assertThat(ShardSet.CODEC.encode(both)).hasSizeLessThan(10);
    assertThat(ShardSet.CODEC.decode(ShardSet.CODEC.encode(both))).isEqualTo(both);
    assertThat(ShardSet.ALL.minus(both).size()).isEqualTo(ShardSet.END - 4);
    assertThat(both.minus(ShardSet.of(1)).shifted(3 - ShardSet.END)).hasToString("0-2");
  }

  @Test
  void anIndexFindsTheSetOfEachShard() {
    var index = new ShardIndex(List.of(ShardSet.of(5, 6, 1 << 30), ShardSet.of(1, 7)), set -> set);

    assertThat(IntStream.of(0, 1, 2, 5, 6, 7, 8, 1 << 30, ShardSet.END).map(index::placeOf))
        .containsExactly(-1, 1, -1, 0, 0, 1, -1, 0, -1);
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

  @Test
  void agreesWithABitSet() {
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      BitSet a = runs(random);
      BitSet b = runs(random);
      ShardSet set = ShardSet.copyOf(a);
      ShardSet other = ShardSet.copyOf(b);
      int from = random.nextInt(300);

      assertSame(set.union(other), a, bits -> bits.or(b));
      assertSame(set.intersect(other), a, bits -> bits.and(b));
      assertSame(set.minus(other), a, bits -> bits.andNot(b));
      assertSame(set.filter(b::get), a, bits -> bits.and(b));
      assertThat(set.intersects(other)).isEqualTo(a.intersects(b));
      assertThat(set.containsAll(other)).isEqualTo(b.stream().allMatch(a::get));
      assertThat(set.equals(other)).isEqualTo(a.equals(b));
      assertThat(set.contains(from)).isEqualTo(a.get(from));
      assertThat(set.next(from)).isEqualTo(a.nextSetBit(from));
      assertThat(set.nextAbsent(from)).isEqualTo(a.nextClearBit(from));
    }
  }

  /** Some are scattered, and the others mostly start and end at the edge of a word. */
  private static BitSet runs(Random random) {
    var bits = new BitSet();
    if (random.nextInt(4) == 0) {
      random.ints(random.nextInt(100), 0, 300).forEach(bits::set);
    }
    for (int left = random.nextInt(4); left > 0; left--) {
      int from = 64 * random.nextInt(3) + random.nextInt(3) / 2;
      bits.flip(from, from + (random.nextBoolean() ? 64 : random.nextInt(130)));
    }
    return bits;
  }

  private static void assertSame(ShardSet actual, BitSet start, Consumer<BitSet> edit) {
    var expected = (BitSet) start.clone();
    edit.accept(expected);
    assertThat(actual.stream().toArray()).isEqualTo(expected.stream().toArray());
    assertThat(actual.size()).isEqualTo(expected.cardinality());
    assertThat(actual.next(0)).isEqualTo(expected.nextSetBit(0));
    assertThat(actual).isEqualTo(ShardSet.copyOf(expected));
    assertThat(actual).hasSameHashCodeAs(ShardSet.copyOf(expected));
  }

  private static IntPredicate pickedBy(int mask) {
    return shard -> ((mask >> List.of(0, 1, 63, 64, 700).indexOf(shard)) & 1) == 1;
  }
}
