package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Query;
import quillstone.model.search.Refinement;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.Value;

/** A number that one document has several times. */
class RepeatedNumbersTest {
  private static final Mapping FEES =
      new Mapping(List.of(Mapping.Field.of("fees", Mapping.Type.LONG)), 1.2f, 0.75f);

  @TempDir Path folder;

  /** Past 65,536 values, a segment's buckets are counted in another way. */
  @ParameterizedTest(name = "beside {0} other values")
  @ValueSource(ints = {1, 70_000})
  void isSummedEachTimeButIsOneBucketAndOneGroup(int others) throws IOException {
    var changes = new Changes(1);
    List<Integer> large = IntStream.range(100, 100 + others).boxed().toList();
    try (var index = new TestIndex(folder, new CollectionSpec("a", 1, FEES), TestIndex.ROOMY)) {
      index.apply(
          List.of(
              changes.putJson("a", "{\"fees\":[5,5,5]}"),
              changes.putJson("b", "{\"fees\":5}"),
              changes.putJson("c", "{\"fees\":[7,7]}"),
              changes.putJson("d", "{\"fees\":" + large + "}"),
              changes.putJson("e", "{}")));
      check(index);
      index.checkpoint();
      check(index);
      index.apply(List.of(changes.takedown("e")));
      var _ = await(index.store().erase(index.all, 0));
      check(index);
    }
  }

  /** 6880e6d3 made the sample, whose one document is {@code {"fees":[5,5,7]}}. */
  @Test
  void isSummedEachTimeInADocumentOfAnEarlierRelease() throws IOException {
    Path sample = Path.of("src/test/resources/6880e6d3-repeats");
    try (var files = Files.newDirectoryStream(sample)) {
      for (Path file : files) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    }
    var rewrites = new CompletableFuture<Void>();
    DiskGate gate =
        () -> {
          if (Thread.currentThread().getName().contains("merge")) {
            rewrites.join();
          }
        };
    try (var index =
        new TestIndex(
            folder,
            new CollectionSpec("archive", 1, FEES),
            TestIndex.settings(8, TestIndex.ROOMY),
            gate)) {
      List<Facet> sum = List.of(new Facet.Summary("fees", Mapping.Type.LONG));
      var search = new Search(new Query.MatchAll(), 0, List.of(), null, 0, sum, Fetch.NOTHING);
      Finding early = index.run(new Task.Rank(search, Statistics.NONE, 0), index.all);
      rewrites.complete(null);
      await(index.node.tidy());

      assertThat(early).isInstanceOf(Finding.Rejected.class);

      assertThat(index.search(search).facets().getFirst().details())
          .containsExactly(new NumberSummary(3, 5, 7, 17, 0));
    }
  }

  private static void check(TestIndex index) {
    List<Facet> facets =
        List.of(new Facet.Summary("fees", Mapping.Type.LONG), new Facet.ByValue("fees"));
    Finding.Ranked found =
        index.search(
            new Search(new Query.Range("fees", 0, 9), 9, List.of(), null, 9, facets, Fetch.NOTHING)
                .refinedBy(new Refinement(null, new Collapse("fees", 1), null)));

    assertThat(found.facets().getFirst().details())
        .containsExactly(new NumberSummary(6, 5, 7, 34, 0));
    assertThat(found.facets().getLast().toMap())
        .containsEntry(new Value.Numeric(5), 2L)
        .containsEntry(new Value.Numeric(7), 1L);
    assertThat(found.hits()).map(Hit::id).containsExactly("a", "c");
  }
}
