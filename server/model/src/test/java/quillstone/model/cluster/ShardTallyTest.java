package quillstone.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardTallyTest {
  @Test
  void itAgreesWithSetsThatAreMadeAnew() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      int first = round % 2 == 0 ? 100 : ShardSet.END - 700;
      int gaps = round % 3;
      ShardSet all =
          ShardSet.range(first, first + random.nextInt(400))
              .filter(_ -> random.nextInt(50) >= gaps);
      var tally = new ShardTally(all);
      ShardSet left = all;
      for (int step = 0; step < 30; step++) {
        int from = first + random.nextInt(-50, 450);
        ShardSet any = ShardSet.range(from, from + random.nextInt(150));
        ShardSet part = random.nextBoolean() ? any : any.intersect(left);

        assertThat(tally.leftOf(part)).isEqualTo(left.intersect(part));
        assertThat(tally.tryTickOff(part)).isEqualTo(left.containsAll(part));

        left = left.containsAll(part) ? left.minus(part) : left;
        assertThat(tally.left()).isEqualTo(left);
        assertThat(tally.done()).isEqualTo(all.minus(left));
      }
    }
  }

  @Test
  void onlyShardsOfOneCollectionFit() {
    assertThat(ShardTally.fits(ShardSet.range(7, 7 + ShardSet.MAX_SHARDS))).isTrue();
    assertThat(ShardTally.fits(ShardSet.of(7, 7 + ShardSet.MAX_SHARDS))).isFalse();
  }
}
