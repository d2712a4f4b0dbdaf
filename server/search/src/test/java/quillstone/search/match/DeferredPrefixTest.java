package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.TestSegments;
import quillstone.search.account.SearchAccount;
import quillstone.testkit.search.BruteForce;

/** In a few documents, a prefix is expanded only once a pass has a candidate there. */
class DeferredPrefixTest {
  private static final CollectionSpec COLLECTION = new CollectionSpec("test", 100, Mapping.DEFAULT);

  @Test
  void thePassKeepsItsCandidatesThoughTheTurnIsOver() {
    var segments = new TestSegments(COLLECTION.mapping());
    List<Change> documents =
        IntStream.range(0, 4000).mapToObj(DeferredPrefixTest::document).toList();
    segments.apply(documents);
    segments.flush(0);
    ShardSet shards = ShardSet.of(3, 50, 97);
    List<Query> clauses =
        List.of(new Query.Term("body", "rare"), new Query.Wildcard("body", "word*"));
    var query = new Query.Bool(clauses, List.of(), List.of(), List.of(), 0);
    var top = new TopScores(20, ScoreFloor.NONE);

    try (var account = SearchAccount.alone()) {
      var plan =
          new QueryPlan(
              COLLECTION, query, Statistics.NONE, (_, _) -> List.of(), account, () -> true);
      new PassRanker(plan, segments.views(), shards, top).rankAll();
    }

    var task = new Task.Rank(Search.top(query, 20, Fetch.NOTHING), Statistics.NONE, 0);
    List<Change> searched =
        documents.stream().filter(each -> shards.contains(each.key().shard())).toList();
    assertThat(new BruteForce(COLLECTION.mapping()).rank(task, searched).hits())
        .map(hit -> hit.id() + " " + hit.score())
        .isNotEmpty()
        .isEqualTo(TestSegments.describe(top));
  }

  private static Change document(int number) {
    String body =
        (number % 3 == 0 ? "other" : "words word" + number) + (number % 10 == 0 ? " rare" : "");
    byte[] source = "{\"body\":\"%s\"}".formatted(body).getBytes(UTF_8);
    return new Change(COLLECTION.keyOf("d" + number), Version.NONE, source);
  }
}
