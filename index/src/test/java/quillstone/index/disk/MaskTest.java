package quillstone.index.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaskTest {
  private static final int ROWS = 30_000;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void everyStateStaysEqualToABitSet(int seed) {
    var random = new SplittableRandom(seed);
    Mask earlier = Mask.NONE;
    var before = new BitSet();
    for (int round = 1; round <= 100; round++) {
      int[] rows = random.ints(random.nextInt(60), 0, ROWS * round / 100).toArray();
      Mask mask = earlier.with(rows);
      var after = (BitSet) before.clone();
      Arrays.stream(rows).forEach(after::set);
      BitSet old = before;

      assertThat(earlier.stream().toArray()).isEqualTo(before.stream().toArray());
      assertThat(mask.count()).isEqualTo(after.cardinality());
      assertThat(Mask.CODEC.decode(Mask.CODEC.encode(mask)).stream().toArray())
          .isEqualTo(after.stream().toArray());
      assertThat(mask.since(earlier).toArray())
          .isEqualTo(after.stream().filter(row -> !old.get(row)).toArray());
      int offset = random.nextInt(ROWS - 4096);
      var window = new FixedBitSet(4096);
      window.set(0, 4096);
      mask.visible(ROWS).applyMask(window, offset);
      window.flip(0, 4096);
      assertThat(BitSet.valueOf(window.getBits())).isEqualTo(after.get(offset, offset + 4096));
      earlier = mask;
      before = after;
    }
  }
}
