package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.Snapshot;

/** A word's live documents are counted alike in a few shards and in many. */
class HolderCounterTest {
  private static final int SHARDS = 100;

  @Test
  void theCountsOfPartsAddUpToThatOfTheWhole() throws IOException {
    var random = new SplittableRandom(1);
    var snapshot =
        new WarmUpSnapshot(
            new CollectionSpec("test", SHARDS, Mapping.DEFAULT),
            () ->
                "{\"body\":\"a%d b%d c%d\"}"
                    .formatted(random.nextInt(2), random.nextInt(28), random.nextInt(300))
                    .getBytes(UTF_8));
    for (String word : List.of("a0", "b0", "c0")) {
      long whole = count(snapshot, snapshot.held(), word);
      assertThat(whole).isPositive();
      for (int parts : new int[] {2, 50, SHARDS}) {
        LongStream counts =
            IntStream.range(0, parts)
                .mapToLong(
                    part ->
                        count(
                            snapshot,
                            snapshot.held().filter(shard -> shard % parts == part),
                            word));
        assertThat(counts.sum()).isEqualTo(whole);
      }
    }
  }

  private static long count(Snapshot snapshot, ShardSet shards, String word) {
    return HolderCounter.count(
        HolderCounter.of(snapshot, shards),
        Mapping.DEFAULT.numberOf("body"),
        List.of(new BytesRef(word)))[0];
  }
}
