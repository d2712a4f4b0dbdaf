package quillstone.postings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.postings.analysis.DocumentAnalyzer;
import quillstone.postings.rank.Match;
import quillstone.testkit.search.BruteForce;

/** A derived index beside a map of the same documents. Background work runs only when told to. */
final class Node implements AutoCloseable {
  static final int SHARDS = 7;
  static final ShardSet ALL = ShardSet.range(0, SHARDS);

  final Queue<Runnable> background = new ConcurrentLinkedQueue<>();
  final NodePostings postings;
  final BruteForce bruteForce;
  private final DocumentAnalyzer analyzer;
  private final Map<Key, Change> greatest = new HashMap<>();

  Node(Mapping mapping, PostingsSettings settings) {
    postings = new NodePostings(mapping, settings, background::add);
    postings.create(ALL);
    bruteForce = new BruteForce(mapping);
    analyzer = new DocumentAnalyzer(mapping);
  }

  static PostingsSettings smallSettings(RandomGenerator random) {
    int tail = 1 << random.nextInt(2, 8);
    return new PostingsSettings(
        tail,
        tail << random.nextInt(1, 7),
        random.nextInt(3) * 200_000L,
        Long.MAX_VALUE,
        Duration.ofSeconds(30));
  }

  static Task.Rank task(Query query, int limit, Statistics statistics) {
    return new Task.Rank(Search.top(query, limit, Fetch.NOTHING), statistics, 0);
  }

  void apply(List<Change> changes) {
    for (Change change : changes) {
      Change old = greatest.getOrDefault(change.key(), Change.absent(change.key()));
      if (change.version().isAbove(old.version())) {
        greatest.put(change.key(), change);
        if (change.action() == Action.PUT) {
          postings.put(
              change.key(),
              analyzer.analyze(change.body()),
              old.action() == Action.PUT,
              payload(change));
        } else {
          postings.remove(change.key());
        }
      }
    }
  }

  void runBackground(int tasks) {
    Runnable next;
    for (int i = 0; i < tasks && (next = background.poll()) != null; i++) {
      next.run();
    }
  }

  List<Change> documents(ShardSet shards) {
    return greatest.values().stream()
        .filter(change -> change.action() == Action.PUT && shards.contains(change.key().shard()))
        .toList();
  }

  Task.Rank task(Query query, int limit) {
    return task(query, limit, bruteForce.statistics(query, documents(ALL)));
  }

  static byte[] payload(Change change) {
    return Long.toString(change.version().number()).getBytes(UTF_8);
  }

  /** Holds shards, ids, scores and versions against brute force over these documents. */
  void assertRight(List<Match> matches, Task.Rank task, Collection<Change> documents) {
    assertThat(matches)
        .as("%s", task)
        .map(
            m ->
                List.of(m.shard(), m.id(), m.score(), Long.valueOf(new String(m.payload(), UTF_8))))
        .isEqualTo(
            bruteForce.rank(task, documents).hits().stream()
                .map(hit -> List.of(hit.shard(), hit.id(), hit.score(), hit.version()))
                .toList());
  }

  /** Checks the task against brute force. Returns the matches, or null if it was declined. */
  List<Match> check(Task.Rank task, ShardSet shards) {
    List<Match> matches = postings.snapshot().rank(task, shards, () -> false);
    if (matches != null) {
      assertRight(matches, task, documents(shards));
    }
    return matches;
  }

  @Override
  public void close() {
    postings.close();
    runBackground(Integer.MAX_VALUE);
  }
}
