package quillstone.scatter;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Shortfall;
import quillstone.testkit.world.Delay;

/** A partial answer says what it lacked, with relays and without. */
class ShortfallTest {
  private static final Search ALL = Search.top(new Query.MatchAll(), 20, Fetch.NOTHING);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoPausedReplicasAndASurvivorThatIsBehindWithItsWork(boolean relayed) {
    SearchCluster cluster = cluster(relayed);
    List<NodeId> replicas = cluster.replicasOf(0);
    cluster.world.machine(replicas.get(0)).pause();
    cluster.world.machine(replicas.get(1)).pause();
    cluster.searchers.get(replicas.get(2)).setLatency(Delay.fixed(SECONDS));

    Shortfall why = shortfallOf(cluster.search(ALL));

    assertThat(why.round()).isEqualTo("ranking");
    assertThat(why.cause()).isEqualTo("1 queued, 2 silent");
    assertThat(why.nodes()).contains(new Shortfall.Node(replicas.get(2), "queued"));
    assertThat(cluster.count("partials", "cause", why.cause())).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWholeCopysetIsPaused(boolean relayed) {
    SearchCluster cluster = cluster(relayed);
    cluster.replicasOf(0).forEach(node -> cluster.world.machine(node).pause());

    Shortfall why = shortfallOf(cluster.search(ALL));

    assertThat(why.cause()).isEqualTo("3 silent");
    assertThat(why.nodes())
        .extracting(Shortfall.Node::id)
        .containsExactlyInAnyOrderElementsOf(cluster.replicasOf(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noReplicaCanProveItselfFresh(boolean relayed) {
    SearchCluster cluster = cluster(relayed);
    cluster.evidence = () -> completedFuture(new Evidence.ByPeer());
    cluster.peerless.addAll(cluster.replicasOf(0));

    assertThat(shortfallOf(cluster.search(ALL)).cause())
        .isEqualTo("3 declined, without the controllers");
  }

  @Test
  void theControllersTakeHalfOfItsTime() {
    SearchCluster cluster = cluster(false);
    cluster.evidence =
        () -> {
          var read = new CompletableFuture<Evidence>();
          cluster.world.after(
              120 * MILLIS, () -> read.complete(new Evidence.ByMarks(0, List.of(), List.of())));
          return read;
        };
    // Only controllers that are always slow are waited for that long.
    for (int i = 0; i < 20; i++) {
      var _ = cluster.search(ALL);
      cluster.world.runFor(SECONDS);
    }
    cluster.searchers.values().forEach(each -> each.setLatency(Delay.fixed(150 * MILLIS)));

    assertThat(shortfallOf(cluster.search(ALL)).cause()).isEqualTo("waited for the controllers");
  }

  @Test
  void aSurveyThatOutwaitedAPauseLeftTheRankingTooLittleTime() {
    SearchCluster cluster = cluster(false);
    cluster.replicasOf(0).forEach(node -> cluster.world.machine(node).pauseFor(140 * MILLIS));
    cluster.searchers.values().forEach(each -> each.setRanking(SECONDS, 0));
    var search = Search.top(new Query.Term("body", "unseen"), 20, Fetch.NOTHING);

    Shortfall why = shortfallOf(cluster.search(search));

    assertThat(why.round()).isEqualTo("late statistics");
    assertThat(why.cause()).isEqualTo("3 silent");
  }

  @Test
  void theCoordinatorItselfIsPaused() {
    SearchCluster cluster = cluster(false);
    cluster.searchers.values().forEach(each -> each.setLatency(Delay.fixed(SECONDS)));

    var answer = cluster.start(ALL);
    cluster.world.runFor(10 * MILLIS);
    cluster.coordinatorMachine().pauseFor(200 * MILLIS);

    assertThat(shortfallOf(cluster.world.await(answer)).cause()).startsWith("coordinator stalled");
  }

  @Test
  void aCoordinatorThatKeepsFallingBehindStillNamesTheLeaves() {
    SearchCluster cluster = cluster(false);
    cluster
        .replicasOf(0)
        .forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(SECONDS)));

    var answer = cluster.start(ALL);
    for (int i = 0; i < 8; i++) {
      cluster.world.runFor(30 * MILLIS);
      cluster.coordinatorMachine().pauseFor(i < 7 ? 25 * MILLIS : 0);
    }

    Shortfall why = shortfallOf(cluster.world.await(answer));
    assertThat(why.cause()).startsWith("1 busy coordinator, ");
    assertThat(why.nodes()).extracting(Shortfall.Node::id).containsAll(cluster.replicasOf(0));
  }

  private static SearchCluster cluster(boolean relayed) {
    var cluster = new SearchCluster(1, 36, 24, relayed);
    cluster.evidence = () -> completedFuture(new Evidence.ByMarks(0, List.of(), List.of()));
    cluster.write(cluster.corpus.add(100));
    cluster.world.runFor(SECONDS);
    assertThat(cluster.search(ALL).coverage().shortfall()).isNull();
    return cluster;
  }

  private static Shortfall shortfallOf(Answer answer) {
    return requireNonNull(((Answer.Found) answer).coverage().shortfall());
  }
}
