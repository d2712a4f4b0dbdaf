package quillstone.scatter;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/** Writes go on while the controllers are away, whatever that costs the searches. */
class PutsWithoutControllersTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

  private final SearchCluster cluster = new SearchCluster(1, 3, 12);

  @Test
  void refusedSearchesShedPutsOnlyWhileTheControllersAnswer() {
    cluster.evidence = CompletableFuture::new;
    refuseMostSearchesFor(1_000);
    assertThat(admittedPuts()).isEqualTo(100);

    cluster.evidence = () -> completedFuture(new Evidence.ByMarks(0, List.of(), List.of()));
    refuseMostSearchesFor(1_500);
    assertThat(admittedPuts()).isLessThan(20);
  }

  private void refuseMostSearchesFor(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      var _ = cluster.start(ALL);
      for (int i = 0; i < 10; i++) {
        var _ = cluster.gate().admitsSearch(240 * MILLIS, SearchCluster.DEADLINE_NANOS);
      }
      cluster.world.runFor(10 * MILLIS);
    }
    assertThat(cluster.gate().isRefusing()).isTrue();
  }

  private long admittedPuts() {
    return IntStream.range(0, 100).filter(_ -> cluster.gate().admitsPut()).count();
  }
}
