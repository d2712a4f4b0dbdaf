package quillstone.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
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
}
