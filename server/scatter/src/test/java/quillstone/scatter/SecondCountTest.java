package quillstone.scatter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/** All matches are in one shard, so a first count falls short. */
class SecondCountTest {
  private final SearchCluster cluster = new SearchCluster(1, 12, 60);

  @BeforeEach
  void write() {
    cluster.searchers.values().forEach(searcher -> searcher.countLeast(60));
    var version = new Version(false, 0, new Stamp(1, 1, 0));
    cluster.write(
        IntStream.range(0, 100_000)
            .mapToObj(n -> Key.of("d" + n, 60))
            .filter(key -> key.shard() == 0)
            .limit(300)
            .map(key -> new Change(key, version, "{}".getBytes(UTF_8)))
            .toList());
  }

  @Test
  void oneThatIsRefusedLeavesTheFirstAnswer() {
    cluster
        .searchers
        .values()
        .forEach(
            searcher ->
                searcher.refuse(
                    task -> task instanceof Task.Rank rank && !rank.search().sharesCount()));

    Answer.Found found = cluster.search(counting(new Query.MatchAll()));

    assertThat(found.coverage().partial()).isFalse();
    assertThat(found.ranked().hits()).hasSize(5);
    assertThat(found.ranked().totalExact()).isFalse();
  }

  @ParameterizedTest(name = "{0} ms, reads text: {1}")
  @CsvSource({"1, true, 1", "100, false, 1", "100, true, 0"})
  void oneThatReadsTextIsNotBegunTooLate(long rankingMillis, boolean readsText, int repeats) {
    cluster.searchers.values().forEach(each -> each.setRanking(rankingMillis * MILLIS, 1));
    ProximityRule word = new ProximityRule.Word(new Query.Term("body", "law"));
    var connector = new Connector(false, 100, readsText ? Passage.SENTENCE : null);
    var near =
        new Query.Proximity("body", new Chain(List.of(word, word), List.of(connector)), false, 0);

    Answer.Found found =
        cluster.search(
            counting(
                new Query.Bool(
                    List.of(new Query.MatchAll()), List.of(), List.of(), List.of(near), 0)));

    assertThat(found.coverage().partial()).isFalse();
    assertThat(cluster.count("repeats")).isEqualTo(repeats);
  }

  private static Search counting(Query query) {
    return new Search(query, 5, List.of(), null, 400, List.of(), Fetch.NOTHING);
  }
}
