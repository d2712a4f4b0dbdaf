package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import org.junit.jupiter.api.Test;
import quillstone.model.search.Fetch;
import quillstone.model.search.Margin;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.testkit.world.Delay;

/** When a coordinator gives the shards the time that it would keep for a stall. */
class MarginTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

  private final SearchCluster cluster = new SearchCluster(1, 3, 6, false, ScatterSettings.DEFAULT);

  @Test
  void itIsSpentOnceManySearchesHaveEndedInTime() {
    search(5);
    assertThat(margin()).isEqualTo(Margin.USUAL);

    search(100);
    assertThat(margin()).isEqualTo(Margin.LEAN);
  }

  @Test
  void itIsKeptWhileManyRunToTheirCutoff() {
    search(100);
    cluster.searchers.values().forEach(leaf -> leaf.setLatency(Delay.fixed(SECONDS)));
    search(10);

    assertThat(margin()).isEqualTo(Margin.USUAL);
  }

  @Test
  void itIsKeptUntilTheLoopsStallsAreForgotten() {
    search(100);
    for (int i = 0; i < 3; i++) {
      var answer = cluster.start(ALL);
      cluster.world.runFor(MILLIS / 100);
      cluster.coordinatorMachine().pauseFor(60 * MILLIS);
      var _ = cluster.world.await(answer);
    }
    assertThat(margin()).isEqualTo(Margin.USUAL);

    cluster.world.runFor(30 * SECONDS);
    search(100);
    assertThat(margin()).isEqualTo(Margin.LEAN);
  }

  @Test
  void aStallOfTheSocketsThreadCountsOnceHoweverManyWaitedThroughIt() {
    search(200);
    for (int i = 0; i < 100; i++) {
      var _ = cluster.gate().admitsSearch(60 * MILLIS, SearchCluster.DEADLINE_NANOS);
    }
    assertThat(margin()).isEqualTo(Margin.LEAN);

    for (int i = 0; i < 5; i++) {
      cluster.world.runFor(100 * MILLIS);
      var _ = cluster.gate().admitsSearch(60 * MILLIS, SearchCluster.DEADLINE_NANOS);
    }
    assertThat(margin()).isEqualTo(Margin.USUAL);
  }

  private void search(int times) {
    for (int i = 0; i < times; i++) {
      var _ = cluster.world.await(cluster.start(ALL));
    }
  }

  private Margin margin() {
    return cluster.gate().margin();
  }
}
