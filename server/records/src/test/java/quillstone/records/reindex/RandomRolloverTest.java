package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.model.schema.Alias;
import quillstone.records.reindex.ReindexRule.Mode;

/** An alias rolls over, and its indices give way to copies, in no order of their creation. */
class RandomRolloverTest {
  private static final String NAME = "live";
  private static final int STEPS = 8;

  @Test
  void aMergeHasEachIdsLastText() {
    IntStream.range(0, Integer.getInteger("seeds", 500)).forEach(RandomRolloverTest::run);
  }

  private static void run(int seed) {
    var random = new Random(seed);
    var cluster = new ModelCluster();
    var unused = new ArrayList<Integer>();
    IntStream.range(0, STEPS + 2).forEach(i -> unused.add(cluster.create("i" + i)));
    Collections.shuffle(unused, random);
    var series = new ArrayList<>(List.of(unused.removeLast()));
    cluster.change(add(series.getLast(), true));
    var written = new TreeMap<String, String>();
    for (int step = 0; step < STEPS; step++) {
      String id = "d" + random.nextInt(3);
      cluster.write(series.getLast(), id, "t" + step);
      written.put(id, "t" + step);
      int next = unused.removeLast();
      if (random.nextBoolean()) {
        cluster.change(add(series.getLast(), false), add(next, true));
        series.add(next);
      } else {
        int old = series.set(random.nextInt(series.size()), next);
        cluster.reindex(old, next);
        cluster.change(
            random.nextBoolean() ? new Alias.Remove(old, NAME) : new Alias.RemoveIndex(old),
            add(next, next == series.getLast()));
      }
    }
    int merged = unused.removeLast();
    cluster.give(new CollectionCommand.Join(series));
    Mode mode = random.nextBoolean() ? Mode.CREATE : Mode.INTERNAL;

    cluster.finish(cluster.begin(series, merged, 0), mode, mode == Mode.CREATE);

    assertThat(cluster.texts(merged)).as("seed %d", seed).isEqualTo(written);
  }

  private static Alias.Action add(int index, boolean writes) {
    return new Alias.Add(index, NAME, "", writes);
  }
}
