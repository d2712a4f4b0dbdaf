package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FacetCountsTest {
  @Test
  void aSumHasEachKeyOnceAndInOrderWhateverTheSizesOfItsParts() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      Map<Value, Long> first = buckets(random);
      Map<Value, Long> second = buckets(random);
      var both = new HashMap<>(first);
      second.forEach((key, count) -> both.merge(key, count, Long::sum));

      assertThat(FacetCounts.of(first).plus(FacetCounts.of(second)))
          .usingRecursiveComparison()
          .isEqualTo(FacetCounts.of(both));
    }
  }

  private static Map<Value, Long> buckets(Random random) {
    var buckets = new HashMap<Value, Long>();
    for (int i = random.nextInt(1 << random.nextInt(9)); i > 0; i--) {
      buckets.put(new Value.Text("é".repeat(random.nextInt(9)) + random.nextInt(40)), (long) i);
    }
    return buckets;
  }
}
