package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/** Counts of words in one sentence, which must read the text of each candidate. */
class SentenceCountTest {
  private static final int MATCHES = 500;

  @TempDir Path folder;
  private final Changes changes = new Changes(2);
  private TestIndex index;

  @BeforeEach
  void open() throws IOException {
    index = new TestIndex(folder, changes.collection, TestIndex.settings(1, ROOMY), DiskGate.OPEN);
    index.apply(
        IntStream.range(0, 2 * MATCHES)
            .mapToObj(
                n ->
                    changes.put(
                        "d" + n,
                        "state " + "of ".repeat(n % 37) + (n % 2 == 0 ? "law" : "them. Law")))
            .toList());
    index.checkpoint();
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void oneThatIsShortOfTimeStopsAsALowerBoundAndKeepsTheHits() {
    Finding.Ranked whole = run(search(10_000), Long.MAX_VALUE);
    Finding.Ranked cut = run(search(10_000), 1);

    assertThat(whole.totalExact()).isTrue();
    assertThat(whole.total()).isEqualTo(MATCHES);
    assertThat(cut.totalExact()).isFalse();
    assertThat(cut.total()).isBetween(10L, MATCHES - 1L);
    assertThat(cut.hits()).hasSize(10).isEqualTo(whole.hits());
  }

  @Test
  void oneWithNoLimitOrASecondOneNeverStops() {
    for (Search search : List.of(search(Long.MAX_VALUE), search(10_000).sharingCount(false))) {
      assertThat(run(search, 1))
          .returns(true, Finding.Ranked::totalExact)
          .returns((long) MATCHES, Finding.Ranked::total);
    }
  }

  private static Search search(long countUpTo) {
    var rule =
        new Chain(
            List.of(word("state"), word("law")),
            List.of(new Connector(false, 100, Passage.SENTENCE)));
    var query = new Query.Proximity("body", rule, false, 0);
    return new Search(query, 10, List.of(), null, countUpTo, List.of(), Fetch.NOTHING)
        .sharingCount(true);
  }

  private static ProximityRule word(String term) {
    return new ProximityRule.Word(new Query.Term("body", term));
  }

  private Finding.Ranked run(Search search, long leftNanos) {
    var job =
        new TestJob(new Task.Rank(search, Statistics.NONE, 0), index.all) {
          @Override
          public long remainingNanos() {
            return leftNanos;
          }
        };
    index.node.searcher().search(List.of(job));
    return (Finding.Ranked) await(job.finding);
  }
}
