package quillstone.engine.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.engine.TestSegments;
import quillstone.engine.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.schema.Archive;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Every hit, score and count equals that of reading all documents. */
class RankingTest {
  private static final Archive ARCHIVE = new Archive("test", 12, RandomCorpus.RICH_MAPPING);

  private final BruteForce bruteForce = new BruteForce(ARCHIVE.mapping());

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyQueryOnAnySegments(int seed) {
    var random = new SplittableRandom(seed);
    var corpus = new RandomCorpus(random, ARCHIVE.mapping(), ARCHIVE.shardCount());
    var queries = new RandomQueries(random, corpus);
    var segments = new TestSegments(ARCHIVE.mapping());
    for (int round = 0; round < 4; round++) {
      segments.apply(corpus.add(random.nextInt(1 << random.nextInt(4, 12))));
      segments.flush(random.nextInt(3));
      segments.apply(corpus.churn(random.nextInt(300)));
      List<SegmentView> views = segments.views();
      List<Change> documents = List.copyOf(corpus.documents());
      // What is written after a snapshot must not show in it.
      segments.apply(corpus.churn(20));
      for (int i = 0; i < 40; i++) {
        check(random.nextBoolean() ? queries.any() : queries.plain(), views, documents, random);
      }
    }
  }

  private void check(
      Query query, List<SegmentView> views, Collection<Change> documents, SplittableRandom random) {
    ShardSet all = ShardSet.range(0, ARCHIVE.shardCount());
    ShardSet shards = random.nextBoolean() ? all : all.filter(_ -> random.nextInt(3) == 0);
    List<Change> searched =
        documents.stream().filter(change -> shards.contains(change.key().shard())).toList();
    // Statistics may be of other documents than the segments', with another average length.
    Statistics statistics =
        bruteForce.statistics(
            query, random.nextBoolean() ? documents : documents.stream().limit(5).toList());
    var search = Search.top(query, List.of(1, 3, 20, 100).get(random.nextInt(4)), Fetch.NOTHING);
    Finding.Ranked expected =
        bruteForce.rank(new Task.Rank(search, statistics, ScoreFloor.NONE), searched);
    ScoreFloor floor =
        expected.hits().isEmpty() || random.nextBoolean()
            ? ScoreFloor.NONE
            : ScoreFloor.at(expected.hits().get(random.nextInt(expected.hits().size())));
    List<String> hits =
        expected.hits().stream()
            .filter(hit -> floor.admits(hit.score(), hit.id()))
            .map(hit -> hit.id() + " " + hit.score())
            .toList();

    var plan = new QueryPlan(ARCHIVE, query, statistics, () -> false);
    var ranked = new TopScores(search.limit(), floor);
    var rankedAmongMatches = new TopScores(search.limit(), floor);
    long total = 0;
    for (SegmentView view : views) {
      var ranking = new SegmentSearch(plan, view, shards);
      while (ranking.rankNextWindow(ranked)) {}
      var counting = new SegmentSearch(plan, view, shards);
      while (counting.nextWindow()) {
        total += counting.retainMatches().count();
        counting.rankWindow(rankedAmongMatches);
      }
    }

    assertThat(total).as("%s", query).isEqualTo(expected.total());
    assertThat(describe(ranked)).as("%s", query).isEqualTo(hits);
    assertThat(describe(rankedAmongMatches)).as("%s", query).isEqualTo(hits);
  }

  private static List<String> describe(TopScores top) {
    var hits = new ArrayList<String>();
    for (ScoredDoc hit : top.hits()) {
      hits.add(new String(hit.segment().id(hit.doc()), UTF_8) + " " + hit.score());
    }
    return hits;
  }
}
