package quillstone.engine;

import static quillstone.engine.TestIndex.ROOMY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.RandomQueries;

/** A segment of several windows and blocks, in which counts and sorts take their short cuts. */
class LargeSegmentTest {
  private static final int DOCUMENTS = 20_000;
  private static final List<Facet> FACETS =
      List.of(
          new Facet.ByValue("kind"),
          new Facet.ByCalendar("published", Facet.Unit.YEAR),
          new Facet.ByInterval("published", 1L << 33),
          new Facet.Extremes("published", Mapping.Type.DATE),
          new Facet.Filtered(
              new Query.Term("body", "half"),
              new Facet.Nested(
                  new Facet.ByValue("kind"), new Facet.Summary("published", Mapping.Type.DATE))));
  private static final List<List<SortKey>> SORTS =
      List.of(
          List.of(),
          List.of(new SortKey("published", true)),
          List.of(new SortKey("published", false), new SortKey(SortKey.SCORE, true)),
          List.of(new SortKey("kind", true), new SortKey("published", true)),
          List.of(new SortKey(SortKey.SCORE, true), new SortKey(SortKey.ID, true)));

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Changes changes = new Changes(3);
  private final BruteForce bruteForce = new BruteForce(changes.collection.mapping());

  @Test
  void pagesAreRightWhetherMostOrFewMatch() throws IOException {
    var documents = new ArrayList<Change>();
    while (documents.size() < DOCUMENTS) {
      documents.add(document("d" + documents.size()));
    }
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(documents);
      index.checkpoint();
      TestIndex.await(index.node.tidy());
      var later = new ArrayList<Change>();
      for (int i = 0; i < DOCUMENTS; i += 1 + random.nextInt(80)) {
        documents.set(i, random.nextBoolean() ? document("d" + i) : changes.takedown("d" + i));
        later.add(documents.get(i));
      }
      index.apply(later);
      for (String word : List.of("most", "half", "few")) {
        for (List<SortKey> sort : SORTS) {
          ShardSet shards = random.nextBoolean() ? index.all : ShardSet.of(0, 2);
          check(index, new Query.Term("body", word), sort, shards, documents);
        }
      }
    }
  }

  private void check(
      TestIndex index, Query query, List<SortKey> sort, ShardSet shards, List<Change> all) {
    List<Change> searched =
        all.stream().filter(each -> shards.contains(each.key().shard())).toList();
    Statistics statistics = bruteForce.statistics(query, all);
    agree(index, index.measureOf(query), shards, searched);
    var page = new Search(query, 20, sort, null, Long.MAX_VALUE, FACETS, Fetch.NOTHING);
    var first = (Finding.Ranked) agree(index, new Task.Rank(page, statistics, 0), shards, searched);
    var plain = new Search(query, 20, sort, null, 100, List.of(), Fetch.NOTHING);
    if (sort.isEmpty()) {
      // The first windows may promise more matches than there are, or fewer.
      for (long most = first.total() / 8 + 1; most < 2 * first.total(); most += most) {
        var counted = new Search(query, 20, sort, null, most, List.of(), Fetch.NOTHING);
        agree(index, new Task.Rank(counted, statistics, 0), shards, searched);
      }
    }
    Search next = sort.isEmpty() ? plain : RandomQueries.after(plain, first.hits().getLast());
    agree(index, new Task.Rank(next, statistics, 0), shards, searched);
    var decay = new ScoreCurve.Decay("published", ScoreCurve.Shape.EXP, 0, 0, 1e11, 0.5);
    var rescoring =
        new Rescoring(
            List.of(new Rescoring.ScoreFunction(null, 2, decay)),
            Rescoring.Mode.FIRST,
            Rescoring.Mode.MULTIPLY,
            Float.MAX_VALUE);
    Search rescored = plain.refinedBy(new Refinement(null, null, rescoring));
    agree(index, new Task.Rank(rescored, statistics, 0), shards, searched);
  }

  private Finding agree(TestIndex index, Task task, ShardSet shards, List<Change> searched) {
    Finding found = index.run(task, shards);
    Findings.assertAgree(task, bruteForce.run(task, searched), found);
    return found;
  }

  private Change document(String id) {
    return changes.putJson(
        id,
        """
        {"body":"%s %s %s","kind":[%s],"published":[%s]}\
        """
            .formatted(
                "most ".repeat(random.nextInt(8)),
                "half ".repeat(random.nextInt(2)),
                random.nextInt(50) == 0 ? "few" : "",
                some(() -> "\"k" + random.nextInt(30) + "\""),
                some(
                    () ->
                        "\"%d-0%d-01\""
                            .formatted(random.nextInt(1950, 2020), random.nextInt(1, 10)))));
  }

  /** Usually one value, and otherwise up to three. */
  private String some(Supplier<String> value) {
    int count = random.nextInt(4) == 0 ? random.nextInt(4) : 1;
    return Stream.generate(value).limit(count).collect(Collectors.joining(","));
  }
}
