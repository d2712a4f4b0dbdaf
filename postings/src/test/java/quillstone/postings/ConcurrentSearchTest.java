package quillstone.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.postings.Node.ALL;
import static quillstone.testkit.search.RandomCorpus.RICH_MAPPING;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class ConcurrentSearchTest {
  /** With no grace, memory is freed under running searches. They may decline, but never err. */
  @Test
  void searchesRacingWritesMergesAndFreesSeeExactlyTheirSnapshot() throws Exception {
    var random = new Random(7);
    var corpus = new RandomCorpus(random, RICH_MAPPING, Node.SHARDS);
    var queries = new RandomQueries(random, corpus);
    var searches = new ArrayList<Future<Boolean>>();
    try (var node =
            new Node(RICH_MAPPING, new PostingsSettings(32, 256, 0, 1 << 30, Duration.ZERO));
        var threads = Executors.newFixedThreadPool(4)) {
      node.apply(corpus.add(500));
      for (int i = 0; i < 300; i++) {
        Task.Rank task = node.task(queries.plain(), 20);
        List<Change> documents = node.documents(ALL);
        PostingsSnapshot snapshot = node.postings.snapshot();
        searches.add(
            threads.submit(
                () -> {
                  List<Match> matches = snapshot.rank(task, ALL, () -> false);
                  if (matches != null) {
                    node.assertRight(matches, task, documents);
                  }
                  return matches != null;
                }));
        node.apply(corpus.churn(10));
        threads.execute(() -> node.runBackground(1));
      }
    }
    int answered = 0;
    for (Future<Boolean> search : searches) {
      answered += search.get() ? 1 : 0;
    }
    assertThat(answered).isPositive();
  }
}
