package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.Findings;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.FixedBeat;

/**
 * On a busy cluster of a few leaves, the pilot's hits, counts and facets are part of the answer.
 */
class PilotTest {
  private static final int SHARDS = 45;
  private static final ScatterSettings BUSY =
      ScatterSettings.DEFAULT.withBeat(new FixedBeat(5 * MILLIS));

  static LongStream seeds() {
    return LongStream.range(0, 9);
  }

  private static SearchCluster busyCluster(long seed) {
    int nodes = List.of(9, 16, 27).get((int) (seed % 3));
    var cluster = new SearchCluster(seed, nodes, SHARDS, false, BUSY);
    cluster.write(cluster.corpus.add(400));
    return cluster;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAgreeWithBruteForceWhileTheDocumentsChange(long seed) {
    var cluster = busyCluster(seed);
    for (int i = 0; i < 40; i++) {
      Search search = cluster.queries.search(cluster.queries.any());
      cluster.assertExact(search, cluster.search(search));
      cluster.write(cluster.corpus.churn(5));
      cluster.world.runFor(MILLIS);
    }
    assertThat(cluster.count("pilots", "outcome", "in_time")).isPositive();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noShardCountsTwiceThoughPilotsAreLateLostOrRepeated(long seed) {
    var cluster = busyCluster(seed);
    var world = cluster.world;
    world.fabric().setLoss(0.03);
    world.fabric().setDuplication(0.1);
    world.fabric().setLatency(Delay.anyScale(100 * MICROS, 20 * MILLIS));
    Delay slow = Delay.fixed(MILLIS).withTail(0.1, Delay.anyScale(MILLIS, 300 * MILLIS));
    cluster.searchers.values().forEach(searcher -> searcher.setLatency(slow));

    var searches = new ArrayList<Search>();
    var answers = new ArrayList<CompletableFuture<Answer>>();
    for (int i = 0; i < 60; i++) {
      searches.add(cluster.queries.search(new Query.ConstantScore(cluster.queries.any())));
      answers.add(cluster.start(searches.getLast()));
      if (i % 8 == 0) {
        world.machine(cluster.replicasOf(i % SHARDS).getFirst()).pauseFor(100 * MILLIS);
      }
      world.runFor(20 * MILLIS);
    }

    int complete = 0;
    for (int i = 0; i < answers.size(); i++) {
      if (world.await(answers.get(i)) instanceof Answer.Found(var ranked, var coverage, _, _)) {
        var task = new Task.Rank(searches.get(i), Statistics.NONE, 0);
        List<Change> covered =
            cluster.corpus.documents().stream()
                .filter(change -> coverage.covered().contains(change.key().shard()))
                .toList();
        Findings.assertAgree(task, cluster.bruteForce.run(task, covered), ranked);
        complete += coverage.partial() ? 0 : 1;
      }
    }
    assertThat(complete).isGreaterThan(answers.size() / 2);
    assertThat(cluster.count("pilots")).isPositive();
  }

  @Test
  void eachShardIsRankedOnce() {
    var cluster = busyCluster(2);
    Search all = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

    cluster.assertExact(all, cluster.search(all));

    assertThat(cluster.count("pilots")).isOne();
    assertThat(cluster.count("shard.searches", "task", "rank")).isEqualTo(SHARDS);
  }

  /** No other leaf has a hit above the floor, and the pilot's list is shorter than the answer. */
  @Test
  void aPilotThatHoldsAllTheBestHitsLosesNone() {
    var cluster = new SearchCluster(1, 27, SHARDS, false, BUSY);
    ShardSet favoured = cluster.copysetOf(0).shards();
    List<Change> documents =
        IntStream.range(0, 900)
            .mapToObj(i -> Key.of("d" + i, SHARDS))
            .map(key -> filing(key, favoured.contains(key.shard()) ? "writ" : "writ of error"))
            .toList();
    cluster.write(documents);
    Search writ = Search.top(new Query.Term("body", "writ"), 20, Fetch.NOTHING);
    List<String> best = ids(cluster.bruteForce.search(writ, documents).hits());

    for (int i = 0; i < 40; i++) {
      assertThat(ids(cluster.search(writ).ranked().hits())).isEqualTo(best);
    }
    assertThat(cluster.count("repeats")).isPositive();
  }

  private static List<String> ids(List<Hit> hits) {
    return hits.stream().map(Hit::id).toList();
  }

  private static Change filing(Key key, String body) {
    byte[] source = "{\"body\":\"%s\"}".formatted(body).getBytes(UTF_8);
    return new Change(key, new Version(false, 0, new Stamp(1, 1, 1)), source);
  }
}
