package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.scatter.message.ShardRequest;
import quillstone.testkit.world.Delay;

/** What a query waits for where ticks are long. */
class BetweenTicksTest {
  private final SearchCluster cluster = new SearchCluster(1, 120, 40);

  /** A ranking that was sent, by the hits that it wants. */
  private record Sent(int limit, Evidence evidence) {}

  private final List<Sent> sent = new ArrayList<>();

  BetweenTicksTest() {
    cluster.write(cluster.corpus.add(400));
    cluster.world.fabric().watch(envelope -> note(envelope.message()));
  }

  @Test
  void aPilotWaitsForItsOwnMarksAndItsShardsAreNotRankedAgain() {
    cluster.evidence = () -> CompletableFuture.completedFuture(marks(1));
    cluster.assertExact(all(1), cluster.search(all(1)));
    var read = new CompletableFuture<Evidence>();
    cluster.evidence = () -> read;
    sent.clear();

    var answer = cluster.start(all(2));
    cluster.world.runFor(12 * MILLIS);
    assertThat(sent).isEmpty();

    read.complete(marks(2));
    cluster.world.runFor(3 * MILLIS);
    assertThat(sent).as("the pilot waits for no long tick").isNotEmpty();
    cluster.assertExact(all(2), cluster.world.await(answer));
    assertThat(sent).hasSize(40).allMatch(each -> each.evidence.equals(marks(2)));
    assertThat(sent).filteredOn(each -> each.limit < 20).hasSize(2);
  }

  @Test
  void aQueryThatIsShortOfTimeAsksBothOtherReplicas() {
    List<NodeId> replicas = cluster.replicasOf(0);
    for (NodeId sound : replicas) {
      for (NodeId node : replicas) {
        cluster.searchers.get(node).setLatency(Delay.fixed(node.equals(sound) ? MILLIS : SECONDS));
      }
      for (int i = 0; i < 4; i++) {
        cluster.world.runFor(2 * SECONDS);
        cluster.assertExact(all(1), cluster.world.await(cluster.start(all(1), 28 * MILLIS)));
      }
    }
    assertThat(cluster.count("shards.asked", "reason", "hedge")).isPositive();
  }

  @Test
  void aPartialAnswerIsCountedWithWhatItLackedAndWhereItsTimeWent() {
    cluster
        .replicasOf(0)
        .forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(9 * SECONDS)));

    var _ = cluster.world.await(cluster.start(all(1), 2_500 * MILLIS));

    assertThat(cluster.count("partials", "round", "ranking")).isEqualTo(1);
    assertThat(cluster.count("stage.seconds", "outcome", "partial", "stage", "ranking"))
        .isEqualTo(2);
  }

  private void note(Object message) {
    if (message instanceof ShardRequest request) {
      for (ShardRequest.Batch batch : request.batches()) {
        for (ShardRequest.Item item : batch.items()) {
          if (item.task().task() instanceof Task.Rank rank) {
            sent.add(new Sent(rank.search().limit(), batch.evidence()));
          }
        }
      }
    }
  }

  private static Evidence marks(long revision) {
    return new Evidence.ByMarks(revision, List.of(), List.of());
  }

  private static Search all(float boost) {
    return Search.top(new Query.Boost(new Query.MatchAll(), boost), 20, Fetch.NOTHING);
  }
}
