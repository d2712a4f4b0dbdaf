package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class MatchBoundTest {
  @Test
  void noQueryMatchesMoreThanItsBound() {
    var random = new SplittableRandom(1);
    var corpus = new RandomCorpus(random, RandomCorpus.RICH_MAPPING, 4);
    var documents = corpus.add(150);
    var queries = new RandomQueries(random, corpus);
    var bruteForce = new BruteForce(RandomCorpus.RICH_MAPPING);
    int tight = 0;
    for (int i = 0; i < 500; i++) {
      Query query = queries.any();
      long matches = bruteForce.search(Search.top(query, 1, Fetch.NOTHING), documents).total();

      double bound = MatchBound.of(query, bruteForce.statistics(query, documents));

      assertThat(bound).as("%s", query).isGreaterThanOrEqualTo((double) matches);
      tight += matches > 0 && bound < 2 * matches ? 1 : 0;
    }
    assertThat(tight).isGreaterThan(50);
  }
}
