package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.ShardRequest;
import quillstone.scatter.message.ShardRequest.Item;
import quillstone.testkit.world.Delay;

class HedgeFloorTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

  @ParameterizedTest(name = "relays: {0}, paused: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void everyRepeatCarriesTheLastOfTheBestHitsSoFar(boolean relayed, boolean paused) {
    var repeats = new ArrayList<Item>();
    for (long seed = 1; seed <= 10; seed++) {
      var cluster = new SearchCluster(seed, 12, 40, relayed);
      cluster.write(cluster.corpus.add(100));
      List<NodeId> replicas = cluster.replicasOf(0);
      cluster.world.runFor(SECONDS);
      int toLeaves = Level.LEAF.requests().id();
      for (NodeId node : replicas.subList(0, 2)) {
        cluster.searchers.get(node).setLatency(Delay.fixed(SECONDS));
        var _ =
            cluster
                .world
                .fabric()
                .drop(sent -> paused && sent.protocol().id() == toLeaves && sent.to().equals(node));
      }
      cluster
          .world
          .fabric()
          .watch(
              sent -> {
                if (sent.protocol().id() == toLeaves
                    && sent.message() instanceof ShardRequest request) {
                  request.batches().stream()
                      .flatMap(batch -> batch.items().stream())
                      .filter(Item::urgent)
                      .forEach(repeats::add);
                }
              });

      cluster.assertExact(ALL, cluster.world.await(cluster.start(ALL, SECONDS / 6)));
    }

    assertThat(repeats)
        .isNotEmpty()
        .allMatch(item -> item.floor() != null && item.floor().lastId() != null);
  }
}
