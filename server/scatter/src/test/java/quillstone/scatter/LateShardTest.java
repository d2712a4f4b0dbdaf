package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.testkit.world.Delay;

/** A shard that is late costs only its own hits, and one that can be searched is not given up. */
class LateShardTest {
  private static final Query WRIT = new Query.Term("body", "writ");
  private static final Fetch SNIPPETS =
      new Fetch(
          true,
          List.of(),
          List.of(),
          List.of(new Fetch.Highlight("body", 100, 1, "<em>", "</em>", false)));

  @Test
  void behindRelaysTheSoundShardsStillGetTheirTextRound() {
    var cluster = new SearchCluster(1, 12, 12, true);

    assertSoundShardsAnswer(cluster, SNIPPETS, 0);
  }

  @Test
  void aRepeatedQueryKeepsTheHitsOfAMinorityOfSoundShards() {
    var cluster = new SearchCluster(1, 6, 3);

    assertSoundShardsAnswer(cluster, Fetch.NOTHING, 1);
  }

  @Test
  void aLoneReplicaIsSearchedAlthoughOneReadOfTheMarksFailed() {
    var cluster = new SearchCluster(1, 3, 4);
    cluster.write(filings(4));
    List<NodeId> replicas = cluster.replicasOf(0);
    replicas.stream().skip(1).forEach(node -> cluster.world.machine(node).kill());
    cluster.peerless.add(replicas.getFirst());
    cluster.world.runFor(2 * SECONDS);
    int[] failures = {1};
    cluster.evidence =
        () ->
            CompletableFuture.completedFuture(
                failures[0]-- > 0
                    ? new Evidence.ByPeer()
                    : new Evidence.ByMarks(1, List.of(), List.of()));
    Search search = Search.top(WRIT, 20, Fetch.NOTHING);

    assertThat(cluster.search(search).coverage().partial()).isFalse();
  }

  @Test
  void theBackupWaitsForTheFirstShardsIfNoneHasAnsweredByHalfTime() {
    var cluster = new SearchCluster(1, 12, 12);
    cluster.searchers.values().forEach(each -> each.setLatency(Delay.fixed(150 * MILLIS)));
    Delay quick = Delay.fixed(MILLIS);
    cluster.world.after(
        130 * MILLIS,
        () ->
            cluster.searchers.forEach(
                (node, searcher) -> {
                  if (!largestCopyset(cluster).nodes().contains(node)) {
                    searcher.setLatency(quick);
                  }
                }));

    assertSoundShardsAnswer(cluster, SNIPPETS, 0);
  }

  /** Asks so many times, makes the largest copyset late, and asks again with no survey. */
  private static void assertSoundShardsAnswer(SearchCluster cluster, Fetch fetch, int timesBefore) {
    List<Change> documents = filings(cluster.map.allShards().size());
    cluster.write(documents);
    Search search =
        Search.top(WRIT, 20, fetch).scoredOn(cluster.bruteForce.statistics(WRIT, documents));
    for (int i = 0; i < timesBefore; i++) {
      assertThat(cluster.search(search).coverage().partial()).isFalse();
    }
    Copyset late = largestCopyset(cluster);
    late.nodes().forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(SECONDS)));

    Answer.Found found = cluster.search(search);

    assertThat(found.coverage().missing()).isEqualTo(late.shards());
    assertThat(found.ranked().hits())
        .extracting(Hit::id)
        .isEqualTo(
            documents.stream()
                .map(Change::key)
                .filter(key -> !late.shards().contains(key.shard()))
                .limit(20)
                .map(Key::id)
                .toList());
  }

  private static Copyset largestCopyset(SearchCluster cluster) {
    return cluster.map.copysets().stream()
        .max(Comparator.comparingInt(copyset -> copyset.shards().size()))
        .orElseThrow();
  }

  /** In the order of their scores. */
  private static List<Change> filings(int shards) {
    return IntStream.range(0, 120)
        .mapToObj(
            i ->
                new Change(
                    Key.of("d%03d".formatted(i), shards),
                    new Version(false, 0, new Stamp(1, 1, 1)),
                    "{\"body\":\"writ%s\"}".formatted(" of".repeat(i)).getBytes(UTF_8)))
        .toList();
  }
}
