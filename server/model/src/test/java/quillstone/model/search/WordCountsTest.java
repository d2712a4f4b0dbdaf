package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.wire.Codec;

/** Leaves' tallies, joined in any tree and in rounds that end anywhere, against a map of sums. */
class WordCountsTest {
  private static final Codec<Finding> CODEC = Codec.of(Finding.class);
  private static final Task TASK = new Task.Tally(0, new byte[0], 1);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theTableHasTheSumsOfExactlyTheWordsWithEnoughHolders(int seed) {
    var random = new Random(seed);
    long least = random.nextInt(1, 5);
    var leaves = new ArrayList<TreeMap<BytesRef, long[]>>();
    var sums = new TreeMap<BytesRef, long[]>();
    for (int leaf = random.nextInt(1, 30); leaf > 0; leaf--) {
      var words = new TreeMap<BytesRef, long[]>();
      for (int word = random.nextInt(200); word > 0; word--) {
        long many = random.nextInt(20) == 0 ? random.nextLong(1L << 40) : 0;
        words.put(word(random), new long[] {random.nextInt(2), 1 + many});
      }
      leaves.add(words);
      words.forEach(
          (word, own) -> sums.merge(word, own, (a, b) -> new long[] {a[0] + b[0], a[1] + b[1]}));
    }

    var builder = new WordCounts.Builder(2);
    for (byte[] from = new byte[0]; from != null; ) {
      var parts = new ArrayList<>(List.of(Finding.empty(TASK)));
      for (TreeMap<BytesRef, long[]> leaf : leaves) {
        parts.add(tally(leaf, from, random.nextInt(1, 80)));
      }
      while (parts.size() > 1) {
        Finding one = CODEC.decode(CODEC.encode(parts.remove(random.nextInt(parts.size()))));
        parts.add(Finding.merge(TASK, parts.remove(random.nextInt(parts.size())), one));
      }
      var round = (Finding.Tallied) parts.getFirst();
      assertThat(round.totals()).containsEntry("body", new Statistics.Field(leaves.size(), 0));
      round.addTo(builder, least);
      from = round.end();
    }
    WordCounts.Finder finder = builder.build().new Finder();

    IntStream.range(0, 100).forEach(_ -> sums.putIfAbsent(word(random), new long[2]));
    sums.forEach(
        (word, sum) ->
            assertThat(new long[] {finder.holders(word, 0), finder.holders(word, 1)})
                .isEqualTo(Math.max(sum[0], sum[1]) >= least ? sum : new long[] {-1, -1}));
  }

  private static Finding tally(SortedMap<BytesRef, long[]> leaf, byte[] from, int most) {
    var rest = leaf.tailMap(new BytesRef(from));
    BytesRef end = rest.keySet().stream().skip(most).findFirst().orElse(null);
    var words = new WordCounts.Builder(2);
    (end == null ? rest : rest.headMap(end)).forEach(words::add);
    var totals = new LinkedHashMap<String, Statistics.Field>();
    List.of("title", "body").forEach(field -> totals.put(field, new Statistics.Field(1, 0)));
    return new Finding.Tallied(totals, List.of(words.build()), end == null ? null : end.bytes);
  }

  private static BytesRef word(Random random) {
    boolean isLong = random.nextInt(20) == 0;
    byte[] bytes = new byte[isLong ? WordSlices.MAX_WORD_BYTES : random.nextInt(6)];
    for (int i = Math.max(0, bytes.length - 5); i < bytes.length; i++) {
      bytes[i] = (byte) (85 * random.nextInt(4));
    }
    return new BytesRef(bytes);
  }
}
