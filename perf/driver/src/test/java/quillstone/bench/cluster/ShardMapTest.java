package quillstone.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private final ShardMap map = mapOf("c b a", "a d e", "f g h", "a b h");

  @Test
  void strangersShareNoShard() throws IOException {
    assertThat(map.strangers(2)).containsExactly("a", "f");
    assertThatIOException().isThrownBy(() -> map.strangers(3)).withMessageContaining("no 3 nodes");
  }

  @Test
  void everyShardThatHasBothVictimsLosesItsMajority() {
    assertThat(map.victims()).containsExactly("a", "b");
    assertThat(IntStream.range(0, 4).filter(map::needsVictims)).containsExactly(0, 3);
  }

  private static ShardMap mapOf(String... shards) {
    var holders = new TreeMap<Integer, SortedSet<String>>();
    for (String nodes : shards) {
      holders.put(holders.size(), new TreeSet<>(List.of(nodes.split(" ", -1))));
    }
    return new ShardMap(holders);
  }
}
