package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.wire.Codec;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.world.Delay;

class LongQueriesTest {
  private static final int NODES = 3;
  private static final int IDS = 60_000;

  /** What an id takes as an object, at the least. These are all one, which keeps the test small. */
  private static final int ID_BYTES = 48;

  @Test
  void aLongTaskIsInAMessageOnceAndNoMessageGrowsWithoutBound() {
    var cluster = new SearchCluster(1, 12, 240, /* relayed= */ true);
    cluster.searchers.values().forEach(each -> each.setRanking(MILLIS, 1));
    for (int i = 0; i < 20; i++) {
      // The leaves tell that a shard is costly, so that tasks are cut up.
      var _ = cluster.search(Search.top(new Query.MatchAll(), 1, Fetch.NOTHING));
    }
    var sizes = new ArrayList<Integer>();
    cluster
        .world
        .fabric()
        .watch(
            sent -> {
              if (sent.message() instanceof ShardRequest request
                  && !sent.from().equals(sent.to())) {
                sizes.add(Codec.of(ShardRequest.class).encode(request).length);
              }
            });
    var ids = IntStream.range(0, 2000).mapToObj(i -> "d".repeat(250) + i).toList();
    var search = Search.top(new Query.Ids(ids), 10, Fetch.NOTHING);

    cluster.assertExact(search, cluster.world.await(cluster.start(search, 20_000 * MILLIS)));
    assertThat(Collections.max(sizes)).isBetween(500_000, 600_000);

    Stream.generate(() -> cluster.start(search, 20_000 * MILLIS))
        .limit(30)
        .toList()
        .forEach(answer -> cluster.assertExact(search, cluster.world.await(answer)));
    assertThat(Collections.max(sizes)).isBetween(1_000_000, 5_000_000);
  }

  @Test
  void aDataNodeTakesNoMoreLongQueriesThanItsRoomHoldsAndGetsItAllBack() {
    var cluster = new SearchCluster(1, NODES, 1);
    var search = Search.top(new Query.Ids(Collections.nCopies(IDS, "d")), 10, Fetch.only("title"));
    long most = NODES * (HeapShare.LONG_TASKS.bytes() / (IDS * ID_BYTES) + 1);
    cluster.searchers.values().forEach(each -> each.setLatency(Delay.fixed(2_000 * MILLIS)));

    var answers =
        Stream.generate(() -> cluster.start(search, 20_000 * MILLIS)).limit(2 * most).toList();
    cluster.world.runFor(1_000 * MILLIS);

    assertThat(cluster.count("shard.searches", "task", "rank")).isBetween(most / 2, most);
    answers.forEach(cluster.world::await);
    cluster.searchers.values().forEach(each -> each.setLatency(Delay.fixed(MILLIS)));
    cluster.assertExact(search, cluster.world.await(cluster.start(search, 20_000 * MILLIS)));
  }
}
