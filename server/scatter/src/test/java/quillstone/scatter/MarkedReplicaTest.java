package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.world.Delay;

/** One replica is marked, the second is down, and the third is late with all its work. */
class MarkedReplicaTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);
  private static final int SEARCHES = 50;

  private final SearchCluster cluster = new SearchCluster(1, 6, 100);
  private final ShardMap.Copyset copyset = cluster.copysetOf(0);
  private final NodeId marked = copyset.nodes().get(0);
  private final NodeId down = copyset.nodes().get(1);
  private final NodeId late = copyset.nodes().get(2);

  /** A node for each job. */
  private final List<NodeId> asked = new ArrayList<>();

  MarkedReplicaTest() {
    cluster.write(cluster.corpus.add(100));
    var position = new LogPosition(1, 1);
    var mark = new Mark(copyset.shards(), marked, down, position, late, position);
    var evidence = new Evidence.ByMarks(1, List.of(), List.of(mark));
    cluster.evidence = () -> CompletableFuture.completedFuture(evidence);
    cluster.world.machine(down).kill();
    cluster.searchers.get(late).setLatency(Delay.fixed(120 * MILLIS));
    cluster
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.message() instanceof ShardRequest request) {
                request.batches().forEach(b -> b.items().forEach(_ -> asked.add(sent.to())));
              }
            });
  }

  @Test
  void oneThatCatchesUpWhenItIsAskedTakesWorkOffItsFellow() {
    searchExactly();

    assertThat(asked).filteredOn(late::equals).hasSizeLessThan(SEARCHES / 2);
  }

  @Test
  void oneThatCannotDoesNotGetItsFellowTheSameWorkTwice() {
    cluster.unproven.put(marked, copyset.shards());
    searchExactly();
    asked.clear();

    searchExactly();

    assertThat(asked).filteredOn(late::equals).hasSize(SEARCHES);
    assertThat(asked).doesNotContain(marked);
  }

  private void searchExactly() {
    var answers = new ArrayList<CompletableFuture<Answer>>();
    while (answers.size() < SEARCHES) {
      answers.add(cluster.start(ALL));
      cluster.world.runFor(5 * MILLIS);
    }
    answers.forEach(answer -> cluster.assertExact(ALL, cluster.world.await(answer)));
  }
}
