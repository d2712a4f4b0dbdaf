package quillstone.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.Rescoring;
import quillstone.model.search.Rescoring.Part;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/** Fields with their own BM25, blended sorts, functions of clauses, and facets of texts. */
class ArchiveOptionsInSegmentsTest {
  private static final FieldRules RULES =
      new FieldRules(
          Map.of(),
          "",
          false,
          null,
          List.of(),
          Map.of(),
          List.of(),
          Map.of(
              "weak",
              new FieldRules.Similarity(0.7f, 0.1f),
              "strong",
              new FieldRules.Similarity(3, 1)),
          Map.of("title", "weak", "body", "strong", "kind", "weak"),
          Map.of());

  @TempDir Path folder;
  private SplittableRandom random;
  private RandomCorpus corpus;
  private RandomQueries queries;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void answersAreThoseOfBruteForce(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var collection = new CollectionSpec("a", 3, RandomCorpus.RICH_MAPPING.with(RULES));
    corpus = new RandomCorpus(random, collection.mapping(), collection.shardCount());
    queries = new RandomQueries(random, corpus);
    var bruteForce = new BruteForce(collection.mapping());
    var pool = new BlockPool(1 << 30);
    try (var index =
        new TestIndex(
            folder,
            collection,
            TestIndex.in(pool, TestIndex.settings(2, 1 << 19)),
            DiskGate.OPEN)) {
      index.apply(corpus.add(seed == 1 ? 300 : 1200));
      index.checkpoint();
      for (int round = 0; round < 120; round++) {
        if (round % 20 == 0) {
          index.apply(corpus.churn(40));
        }
        // The later half has the young table too.
        while (round == 60 && pool.spare().lentBytes() == 0) {
          var _ = index.search(Search.top(new Query.Term("body", "court"), 1, Fetch.NOTHING));
        }
        ShardSet shards = random.nextBoolean() ? index.all : ShardSet.of(0, 2);
        List<Change> searched =
            corpus.documents().stream().filter(it -> shards.contains(it.key().shard())).toList();
        Search search = search();
        Statistics statistics = bruteForce.statistics(search.query(), corpus.documents());
        for (int page = 0; page < 2 && search != null; page++) {
          var task = new Task.Rank(search, statistics, 0);
          var found = (Finding.Ranked) index.run(task, shards);
          Findings.assertAgree(task, bruteForce.run(task, searched), found);
          search =
              search.sort().isEmpty() || found.hits().isEmpty()
                  ? null
                  : RandomQueries.after(search, found.hits().getLast());
        }
      }
    }
  }

  private Search search() {
    Search top =
        Search.top(random.nextBoolean() ? queries.plain() : queries.any(), 10, Fetch.NOTHING);
    SortKey byId = new SortKey(SortKey.ID, false);
    return switch (random.nextInt(4)) {
      case 0 -> top;
      case 1 ->
          top.sortedBy(
              List.of(
                  blended(), random.nextBoolean() ? blended() : new SortKey("kind", true), byId));
      case 2 -> {
        Facet words = new Facet.ByValue("title");
        List<Facet> facets =
            List.of(
                words,
                new Facet.Nested(new Facet.ByValue("kind"), words),
                new Facet.Distinct("body.english", 100),
                new Facet.Nested(words, new Facet.Summary("pages", Mapping.Type.LONG)));
        yield new Search(top.query(), 3, List.of(), null, Long.MAX_VALUE, facets, Fetch.NOTHING);
      }
      default -> {
        Part part = part(2);
        yield top.matching(part.query())
            .sortedBy(
                pick(
                    List.of(
                        List.of(),
                        List.of(new SortKey(SortKey.SCORE, true), byId),
                        List.of(
                            new SortKey("published", true),
                            new SortKey(SortKey.SCORE, false),
                            byId))))
            .refinedBy(new Refinement(null, null, Rescoring.NONE.of(part)));
      }
    };
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }

  private SortKey blended() {
    return new SortKey(
        pick(List.of("pages", "fee", "published")),
        random.nextBoolean(),
        false,
        random.nextInt(4) == 0,
        pick(List.of(SortKey.Blend.values())));
  }

  private Part part(int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(1, 4);
    if (kind == 0) {
      return new Part.Plain(random.nextBoolean() ? queries.plain() : queries.any());
    }
    if (kind == 1) {
      var function =
          new Rescoring.ScoreFunction(
              random.nextBoolean() ? null : queries.any(), 3, new ScoreCurve.Shuffle(depth));
      return new Part.Changed(
          new Rescoring(
                  List.of(function),
                  Rescoring.Mode.FIRST,
                  pick(List.of(Rescoring.Mode.values())),
                  2)
              .of(part(depth - 1)));
    }
    List<Part> parts = List.of(part(depth - 1), part(random.nextInt(depth)));
    List<Query> clauses = parts.stream().map(Part::query).toList();
    return kind == 2
        ? new Part.Joined(new Query.DisMax(clauses, 0.5f), parts, 0.5f)
        : new Part.Joined(
            new Query.Bool(clauses.subList(0, 1), clauses.subList(1, 2), List.of(), List.of(), 0),
            parts,
            1);
  }
}
