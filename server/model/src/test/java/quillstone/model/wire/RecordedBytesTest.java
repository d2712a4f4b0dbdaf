package quillstone.model.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Query;
import quillstone.model.search.WordCounts;

/** Nodes of two releases exchange these bytes during an upgrade, so a recording never changes. */
class RecordedBytesTest {
  record Scalars(boolean flag, int small, long large, float single, double precise, String text) {}

  record Sequences(
      byte[] bytes, int[] ints, long[] longs, List<String> list, Map<String, Long> map) {}

  record Choices(
      Role constant,
      Query sealed,
      @Nullable String absent,
      @Nullable String present,
      @Added(3) long empty,
      @Added(40) String added) {}

  @Test
  void scalars() {
    expect(
        Codec.of(Scalars.class),
        new Scalars(true, -300, Long.MAX_VALUE, 1.5f, -0.1, "dépôt 𝄞"),
        "02d704feffffffffffffffff01808080fc07cb99b3e6cc99b3c680011864c3a970c3b47420f09d84" + "9e");
  }

  @Test
  void sequences() {
    expect(
        Codec.of(Sequences.class),
        new Sequences(
            new byte[] {-1, 0},
            new int[] {5, -70},
            new long[] {1L << 40},
            List.of("a", "", "a"),
            Map.of("k", 9L)),
        "04ff00040a8b010280808080804006026100026102026b12");
  }

  @Test
  void choices() {
    expect(
        Codec.of(Choices.class),
        new Choices(Role.RELAY, new Query.Exists("kind"), null, "here", 0, "later"),
        "0618086b696e6400020868657265800002500c0a6c61746572");
  }

  @Test
  void shards() {
    expect(
        ShardSet.CODEC,
        ShardSet.of(0, 1, 2, 7).union(ShardSet.range(900, 1000)),
        "06000208c801f80d00");
  }

  @Test
  void words() {
    var words = new WordCounts.Builder(2);
    List.of("seal", "sealed").forEach(word -> words.add(new BytesRef(word), new long[] {1, 300}));
    assertThat(HexFormat.of().formatHex(words.build().packed()))
        .isEqualTo("00047365616c01ac020402656401ac02");
  }

  private static <T> void expect(Codec<T> codec, T value, String recorded) {
    assertThat(HexFormat.of().formatHex(codec.encode(value))).isEqualTo(recorded);
    assertThat(codec.decode(HexFormat.of().parseHex(recorded)))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }
}
