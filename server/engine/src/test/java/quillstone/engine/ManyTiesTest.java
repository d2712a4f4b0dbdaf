package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.RandomQueries;

/** Thousands of documents with one score or one date, across shards, segments and pages. */
class ManyTiesTest {
  private static final int SHARDS = 40;
  private static final int DOCUMENTS = 8000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final SortKey BY_SCORE = new SortKey(SortKey.SCORE, true);
  private static final SortKey BY_ID = new SortKey(SortKey.ID, false);
  private static final SortKey NEWEST = new SortKey("published", true);
  private static final Query FORMS = new Query.Term("kind", "form");
  private static final List<Query> WORDS =
      Stream.of("order", "denied", "it", "sealed", "in", "part", "so")
          .<Query>map(word -> new Query.Term("body", word))
          .toList();
  private static final Query ANY_WORD = new Query.Bool(List.of(), WORDS, List.of(), List.of(), 1);
  private static final List<Query> QUERIES =
      List.of(
          ANY_WORD,
          new Query.DisMax(List.of(ANY_WORD, FORMS, new Query.Boost(WORDS.get(1), 3)), 0.3f),
          new Query.Bool(WORDS.subList(0, 2), WORDS.subList(2, 7), List.of(FORMS), List.of(), 0),
          new Query.MatchAll(),
          FORMS,
          new Query.Term("kind", "rare"),
          new Query.Term("body", "order"),
          new Query.Phrase("body", List.of("order", "denied"), List.of(0, 1), 0),
          new Query.Wildcard("body", "or*"),
          new Query.Bool(
              List.of(),
              List.of(new Query.Term("body", "order"), new Query.Term("body", "sealed")),
              List.of(),
              List.of(),
              0),
          new Query.Range("published", DAY_MILLIS, 40 * DAY_MILLIS),
          new Query.Bool(List.of(), List.of(), List.of(FORMS), List.of(), 0),
          new Query.Bool(
              List.of(FORMS), List.of(), List.of(), List.of(new Query.Term("body", "denied")), 0),
          new Query.Bool(
              List.of(), List.of(new Query.Term("body", "sealed")), List.of(FORMS), List.of(), 0));
  private static final List<List<SortKey>> SORTS =
      List.of(
          List.of(),
          List.of(BY_SCORE, BY_ID),
          List.of(NEWEST),
          List.of(NEWEST, BY_ID),
          List.of(new SortKey("published", false), new SortKey(SortKey.ID, true)),
          List.of(BY_SCORE, NEWEST, BY_ID),
          List.of(new SortKey("kind", false), BY_SCORE, BY_ID),
          List.of(BY_ID),
          List.of(new SortKey(SortKey.ID, true)));

  @TempDir Path folder;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final Changes changes = new Changes(SHARDS);
  private final BruteForce bruteForce = new BruteForce(changes.collection.mapping());
  private final List<Change> documents = new ArrayList<>();

  @Test
  void tiesGoToTheLowerIdOnEveryPageAndAboveAnyFloor() throws IOException {
    IntStream.range(0, DOCUMENTS).forEach(number -> documents.add(document("d" + number)));
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(documents);
      index.checkpoint();
      rewriteSome(index, 8);
      index.checkpoint();
      rewriteSome(index, 60);
      for (Query query : QUERIES) {
        Statistics statistics = bruteForce.statistics(query, documents);
        for (List<SortKey> sort : SORTS) {
          checkPages(index, query, sort, statistics);
        }
      }
    }
  }

  private void rewriteSome(TestIndex index, int mostApart) {
    var later = new ArrayList<Change>();
    for (int i = 0; i < DOCUMENTS; i += 1 + random.nextInt(mostApart)) {
      if (!documents.get(i).version().takenDown()) {
        documents.set(i, random.nextInt(3) > 0 ? document("d" + i) : changes.takedown("d" + i));
        later.add(documents.get(i));
      }
    }
    index.apply(later);
  }

  private void checkPages(TestIndex index, Query query, List<SortKey> sort, Statistics statistics) {
    ShardSet shards = random.nextBoolean() ? index.all : index.all.filter(shard -> shard % 3 > 0);
    var deep = new Search(query, 1 << random.nextInt(12), sort, null, 0, List.of(), Fetch.NOTHING);
    List<Hit> hits = agree(index, new Task.Rank(deep, statistics, 0), shards);
    assertThat(hits).isNotEmpty();
    int limit = 1 + random.nextInt(30);
    long countUpTo = random.nextBoolean() ? 0 : Long.MAX_VALUE;
    var page = new Search(query, limit, sort, null, countUpTo, List.of(), Fetch.NOTHING);
    Task.Rank next =
        sort.isEmpty()
            ? new Task.Rank(
                page,
                statistics,
                ScoreFloor.at(hits.get(random.nextInt(Math.min(40, hits.size())))))
            : new Task.Rank(RandomQueries.after(page, hits.getLast()), statistics, 0);
    agree(index, next, shards);
  }

  private List<Hit> agree(TestIndex index, Task task, ShardSet shards) {
    List<Change> searched =
        documents.stream().filter(each -> shards.contains(each.key().shard())).toList();
    Finding found = index.run(task, shards);
    Findings.assertAgree(task, bruteForce.run(task, searched), found);
    return ((Finding.Ranked) found).hits();
  }

  /** Most have one date, which is one of two days. */
  private Change document(String id) {
    String dates =
        IntStream.range(0, random.nextInt(20) == 0 ? random.nextInt(3) : 1)
            .map(_ -> random.nextInt(30) == 0 ? random.nextInt(42) : 1 + 39 * random.nextInt(2))
            .mapToObj(day -> "\"" + LocalDate.ofEpochDay(day) + "\"")
            .collect(Collectors.joining(","));
    return changes.putJson(
        id,
        "{\"body\":\"order %s %s\",\"kind\":\"%s\",\"published\":[%s]}"
            .formatted(
                random.nextInt(900) == 0
                    ? "denied order denied"
                    : random.nextInt(900) == 0 ? "order" : random.nextBoolean() ? "denied" : "it",
                random.nextInt(700) == 0 ? "sealed" : random.nextInt(4) == 0 ? "in part" : "so",
                random.nextInt(100) == 0 ? "rare" : "form",
                dates));
  }
}
