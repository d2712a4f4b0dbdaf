package quillstone.index.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.index.segment.DocWindow;
import quillstone.model.cluster.ShardSet;

class ShardFilterTest {
  @Test
  void itKeepsJustTheDocumentsOfTheShardsInAnyNumberOfRuns() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      int size = random.nextInt(1, 500);
      int shardCount = random.nextInt(1, 120);
      int[] shards = random.ints(size - 1 + ShardFilter.SLACK, 0, shardCount).toArray();
      double share = random.nextDouble();
      ShardSet wanted =
          round == 0
              ? ShardSet.ALL
              : ShardSet.range(0, shardCount).filter(_ -> random.nextDouble() < share);
      int from = random.nextInt(size);
      var window = new DocWindow(from, size);
      random.ints(size, from, size).forEach(window::add);
      int[] expected =
          IntStream.range(from, size)
              .filter(doc -> window.contains(doc) && wanted.contains(shards[doc]))
              .toArray();

      ShardFilter.retain(window, shards, wanted);

      assertThat(IntStream.range(from, size).filter(window::contains).toArray())
          .isEqualTo(expected);
    }
  }
}
