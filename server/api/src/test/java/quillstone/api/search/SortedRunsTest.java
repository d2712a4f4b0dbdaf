package quillstone.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.search.HitOrder;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

class SortedRunsTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itSortsAsTheHeapWouldAndLeavesNoFile(int seed, @TempDir Path folder) {
    var random = new Random(seed);
    var sort = List.of(new SortKey("kind", random.nextBoolean()), new SortKey(SortKey.ID, false));
    int heapBytes = random.nextInt(50_000);
    var all = new ArrayList<List<Value>>();
    var ids = new ArrayList<String>();
    try (var runs =
            new SortedRuns(
                sort, () -> new Spool(folder, heapBytes), random.nextInt(2, 6), () -> {});
        var pieces = new Spool(folder, heapBytes)) {
      for (int run = random.nextInt(40); run > 0; run--) {
        int first = all.size();
        for (int hit = Math.max(0, random.nextInt(-300, 2000)); hit > 0; hit--) {
          all.add(
              List.of(new Value.Text("k" + random.nextInt(99)), new Value.Text("d" + all.size())));
        }
        runs.add(all.subList(first, all.size()));
      }
      runs.mergeInto(pieces);
      for (int number = 0; number < pieces.size(); number++) {
        assertThat(ids).hasSize(number * ScrollLists.PIECE_IDS);
        ids.addAll(new ScrollLists.Piece(pieces.get(number)).ids(0, Integer.MAX_VALUE));
      }
      assertThat(runs.size()).isEqualTo(all.size());
      assertThat(folder).isEmptyDirectory();
    }

    all.sort(new HitOrder(sort)::compareValues);
    assertThat(ids)
        .isEqualTo(all.stream().map(values -> ((Value.Text) values.getLast()).value()).toList());
  }
}
