package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.testkit.world.Delay;

class RelayMemoryTest {
  private static final int DOCUMENTS = 3_000;

  @Test
  void largeFindingsBehindSlowShardsArePassedOnOnceTheRoomIsFull() {
    var cluster = new SearchCluster(1, 12, 12, true, new ScatterSettings(0, 100, 20));
    List<Change> documents = IntStream.range(0, DOCUMENTS).mapToObj(this::filing).toList();
    cluster.write(documents);
    cluster
        .replicasOf(0)
        .forEach(node -> cluster.searchers.get(node).setLatency(Delay.fixed(5 * SECONDS)));
    var all = new Query.Term("body", "writ");
    var sort = List.of(new SortKey("source", false));

    var answers =
        IntStream.range(0, 8)
            .mapToObj(i -> new Search(all, DOCUMENTS + i, sort, null, 0, List.of(), Fetch.NOTHING))
            .map(search -> search.scoredOn(cluster.bruteForce.statistics(all, documents)))
            .map(search -> cluster.start(search, 60 * SECONDS))
            .toList();
    long mostBytes = 0;
    for (int i = 0; i < 30_000; i++) {
      cluster.world.runFor(SECONDS / 10_000);
      mostBytes = Math.max(mostBytes, cluster.relayMemory.heldBytes());
    }

    assertThat(mostBytes).isBetween(SearchCluster.RELAY_BYTES, 2 * SearchCluster.RELAY_BYTES);
    for (var answer : answers) {
      assertThat(((Answer.Found) cluster.world.await(answer)).ranked().hits()).hasSize(DOCUMENTS);
    }
    cluster.world.runFor(30 * SECONDS);
    assertThat(cluster.relayMemory.heldBytes()).isZero();
  }

  private Change filing(int number) {
    return new Change(
        Key.of("d" + number, 12),
        new Version(false, 0, new Stamp(1, 1, 1)),
        "{\"body\":\"writ\",\"source\":\"%0250d\"}".formatted(number).getBytes(UTF_8));
  }
}
