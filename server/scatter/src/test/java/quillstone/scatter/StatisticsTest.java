package quillstone.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Search;

/** Scores rest on the whole collection, or the answer says that it is partial. */
class StatisticsTest {
  private final SearchCluster cluster = new SearchCluster(1, 6, 20);
  private final List<Search> searches =
      IntStream.range(0, 10)
          .mapToObj(_ -> Search.top(cluster.queries.plain(), 20, Fetch.NOTHING))
          .toList();

  @Test
  void aSearchRightAfterEachLoadIsScoredOnAllThatWasLoaded() {
    for (int documents : List.of(0, 1, 10, 100, 300)) {
      cluster.write(cluster.corpus.add(documents));
      searches.forEach(search -> cluster.assertExact(search, cluster.search(search)));
    }
  }

  @Test
  void aBatchSharesOneSurvey() {
    cluster.write(cluster.corpus.add(100));

    searches.stream().map(cluster::start).toList().forEach(cluster.world::await);

    assertThat(cluster.count("shard.searches", "task", "measure")).isEqualTo(20);
  }

  @Test
  void aShardThatMissedTheSurveyIsMissingFromTheAnswerEvenOnceItIsBack() {
    cluster.write(cluster.corpus.add(300));
    ShardSet away = cluster.copysetOf(0).shards();
    cluster.replicasOf(0).forEach(node -> cluster.world.machine(node).pauseFor(170 * MILLIS));

    var answers = searches.stream().map(cluster::start).toList();

    for (var answer : answers) {
      var found = (Answer.Found) cluster.world.await(answer);
      assertThat(found.coverage().missing()).isEqualTo(away);
    }
    cluster.world.runFor(20 * MILLIS);
    searches.forEach(search -> cluster.assertExact(search, cluster.search(search)));
  }
}
