package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.FixedBeat;

/** Queries with pilots flow to 27 data nodes, with ticks of 6.5 ms and marks that take 5. */
class BeatTest {
  private static final long BEAT_NANOS = 10 * MILLIS;
  private static final long MARKS_NANOS = 5 * MILLIS;
  private static final long LEAF_NANOS = 3 * MILLIS;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aQueryWaitsForItsBeatAndForNoOtherTimer(long seed) {
    var settings = new ScatterSettings(13 * MILLIS / 2, 100, 6).withBeat(new FixedBeat(BEAT_NANOS));
    var cluster = new SearchCluster(seed, 27, 90, false, settings);
    cluster.write(cluster.corpus.add(200));
    cluster.searchers.values().forEach(leaf -> leaf.setLatency(Delay.fixed(LEAF_NANOS)));
    cluster.evidence =
        () -> {
          var read = new CompletableFuture<Evidence>();
          cluster.world.after(MARKS_NANOS, () -> read.complete(new Evidence.ByPeer()));
          return read;
        };
    var _ = cluster.search(all(1));

    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      Search search = all(2 + i);
      long startNanos = cluster.world.nanos();
      var _ =
          cluster
              .start(search)
              .thenAccept(
                  answer -> {
                    cluster.assertExact(search, answer);
                    latencies.add(cluster.world.nanos() - startNanos);
                  });
      cluster.world.runFor(cluster.world.random().nextLong(2 * MILLIS));
    }
    cluster.world.runFor(100 * MILLIS);

    assertThat(latencies).hasSize(300);
    assertThat(latencies.stream().mapToLong(nanos -> nanos).average().orElseThrow())
        .isLessThan((double) (BEAT_NANOS / 2 + MARKS_NANOS + 2 * LEAF_NANOS + 2 * MILLIS));
  }

  @Test
  void aQueryWithLessTimeThanABeatIsAnsweredWithinIt() {
    var settings = ScatterSettings.DEFAULT.withBeat(new FixedBeat(20 * MILLIS));
    var cluster = new SearchCluster(1, 3, 6, false, settings);
    // It leaves the next query most of a beat to wait.
    var _ = cluster.search(all(1));

    var answer = cluster.start(all(2), 5 * MILLIS);
    cluster.world.runFor(10 * MILLIS);

    assertThat(answer).isCompleted();
  }

  private static Search all(float boost) {
    return Search.top(new Query.Boost(new Query.MatchAll(), boost), 20, Fetch.NOTHING);
  }
}
