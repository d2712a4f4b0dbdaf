package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.engine.fault.Fault;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;
import quillstone.store.StoreSettings;
import quillstone.store.disk.DecodedFiles;
import quillstone.store.state.FieldsUnknownException;

class IndexRouterTest {
  private static final CollectionSpec FIRST = new CollectionSpec("opinions", 2, Mapping.DEFAULT);
  private static final CollectionSpec LATE =
      new CollectionSpec("dockets", 3, Mapping.DEFAULT, 1 << 30);
  private static final long BUFFER_BYTES = 4 << 20;

  @TempDir Path folder;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private volatile CollectionCatalog catalog = catalogOf(ShardSet.EMPTY, List.of(FIRST, LATE));
  private @Nullable IndexRouter router;
  private long bufferBytes = BUFFER_BYTES;
  private long clock;

  @AfterEach
  void close() {
    if (router != null) {
      router.close();
    }
  }

  @Test
  void twoCollectionsKeepTheirOwnDocumentsOfOneIdAcrossARestart() throws IOException {
    Change opinion = put(FIRST, "1", "habeas");
    Change docket = put(LATE, "1", "motion");
    IndexRouter index = start();
    index.apply(List.of(opinion, docket)).join();
    index.checkpoint().join();

    index = start();

    assertThat(index.shards()).isEqualTo(catalog.shards());
    assertThat(index.heads(List.of(docket.key(), opinion.key())).join())
        .containsExactly(docket.head(), opinion.head());
    assertThat(index.read(List.of(docket.key(), opinion.key(), docket.key()), 1 << 20).join())
        .extracting(Change::body)
        .containsExactly(docket.body(), opinion.body(), docket.body());
    assertThat(index.read(List.of(docket.key(), opinion.key()), 1).join()).hasSize(1);
    assertThat(index.scan(docket.key().shard(), "", 10).join()).containsExactly(docket.head());
    assertThat(hits(index, LATE))
        .singleElement()
        .satisfies(
            hit -> {
              assertThat(hit.shard()).isEqualTo(docket.key().shard());
              assertThat(hit.source()).isEqualTo(docket.body());
            });
  }

  @Test
  void aPutWaitsForItsFieldsAndKeepsThemThroughARewriteAndAnOldCatalog() throws IOException {
    var fields = new ArrayList<>(Mapping.DEFAULT.fields());
    fields.add(
        new Mapping.Field("body.raw", "body", Mapping.Type.KEYWORD, Mapping.Analysis.STANDARD));
    var grown =
        new Mapping(
            fields, 1.2f, 0.75f, List.of(), false, List.of(), "", List.of("body.raw"), null);
    Change early = put(FIRST, "early", "habeas");
    var late =
        new Change(
            FIRST.keyOf("late"),
            new Version(false, 0, 0, new Stamp(2, 1, 0), null, 1),
            early.body());
    CollectionCatalog old = catalog;
    IndexRouter index = start();
    index.apply(List.of(early, put(FIRST, "replaced", "habeas"))).join();
    index.checkpoint().join();
    assertThatThrownBy(() -> index.apply(List.of(late)).join())
        .hasRootCauseInstanceOf(FieldsUnknownException.class);
    assertThat(index.problems()).singleElement().asString().contains("lacks 1 of the fields");

    catalog = catalogOf(ShardSet.EMPTY, List.of(FIRST.with(grown), LATE));
    index.apply(List.of(late, put(FIRST, "replaced", "habeas"))).join();
    assertThat(index.problems()).isEmpty();
    assertThat(index.erase(FIRST.shards(), MINUTES.toNanos(1)).join()).isEmpty();
    index.checkpoint().join();

    var byNewField = new Query.Term("body.raw", "habeas");
    assertThat(hits(index, FIRST, byNewField)).extracting(Hit::id).containsExactly("late");
    catalog = old;
    assertThat(hits(start(), FIRST, byNewField)).extracting(Hit::id).containsExactly("late");
  }

  @Test
  void aStoreWhoseFieldsTheControllersLostTakesWritesButNoSearch() throws IOException {
    catalog = catalogWith("a");
    IndexRouter index = start();
    index.apply(List.of(put(FIRST, "1", "habeas"))).join();
    index.checkpoint().join();

    catalog = catalogWith("b", "c");
    IndexRouter again = start();
    var late =
        new Change(
            FIRST.keyOf("2"),
            new Version(false, 0, 0, new Stamp(2, 1, 0), null, 2),
            "{}".getBytes(UTF_8));
    again.apply(List.of(late)).join();

    assertThatThrownBy(() -> hits(again, FIRST)).hasMessageContaining("declined");
    assertThat(again.problems()).singleElement().asString().contains("lost fields");
    assertThat(hits(again, LATE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPutIsReplayedAfterTheControllersHaveLostItsFields(boolean wasIndexed) throws IOException {
    List<Change> logged =
        List.of(
            new Change(
                FIRST.keyOf("1"),
                new Version(false, 0, 0, new Stamp(2, 1, 0), null, 1),
                "{}".getBytes(UTF_8)));
    catalog = catalogWith();
    IndexRouter index = start();
    index.checkpoint().join();
    assertThat(index.saveFieldsOf(logged)).isCompletedExceptionally();
    catalog = catalogWith("a");
    (wasIndexed ? index.apply(logged) : index.saveFieldsOf(logged)).join();

    catalog = catalogWith();

    IndexRouter again = start();
    assertThat(again.apply(logged)).succeedsWithin(Duration.ofMinutes(1));
    assertThat(again.withLostFields())
        .singleElement()
        .satisfies(entry -> assertThat(entry.spec().mapping().added()).containsExactly("a"));
    catalog = catalogWith("a");
    assertThat(again.withLostFields()).isEmpty();
  }

  private static CollectionCatalog catalogWith(String... added) {
    var fields = new ArrayList<>(Mapping.DEFAULT.fields());
    Stream.of(added).forEach(name -> fields.add(Mapping.Field.of(name, Mapping.Type.KEYWORD)));
    var grown =
        new Mapping(fields, 1.2f, 0.75f, List.of(), false, List.of(), "", List.of(added), null);
    return catalogOf(ShardSet.EMPTY, List.of(FIRST.with(grown), LATE));
  }

  @Test
  void aDeletedCollectionsFilesGoAndTheOthersStay() throws IOException {
    IndexRouter index = start();
    index.apply(List.of(put(FIRST, "1", "habeas"), put(LATE, "1", "motion"))).join();
    index.checkpoint().join();

    catalog = catalogOf(FIRST.shards(), List.of(LATE));
    index.drop(FIRST.shards()).join();
    assertThat(index.erase(FIRST.shards(), MINUTES.toNanos(1)).join()).isEmpty();

    assertThat(folder.toFile().list()).containsExactly("collection-" + LATE.firstShard());
    assertThat(hits(index, LATE)).hasSize(1);

    catalog = catalogOf(catalog.shards().union(FIRST.shards()), List.of());
    assertThat(start().shards()).as("deleted while the node was away").isEmpty();
    assertThat(folder.toFile().list()).isEmpty();
  }

  @Test
  void aStartFindsTracesOfADroppedShardUntilItHasBeenErased() throws IOException {
    ShardSet dropped = ShardSet.of(LATE.keyOf("d0").shard());
    ShardSet all = FIRST.shards().union(LATE.shards());
    IndexRouter index = start();
    // The other shards have so much more that no merge finds the segment wasteful.
    index
        .apply(
            IntStream.range(0, 300)
                .mapToObj(i -> put(LATE, "d" + i, "motion"))
                .filter(put -> put.key().id().equals("d0") || !dropped.contains(put.key().shard()))
                .toList())
        .join();
    index.checkpoint().join();
    index.drop(dropped).join();

    index = start();
    assertThat(index.traces()).isEqualTo(all);

    assertThat(index.erase(dropped, 0).join()).isEmpty();
    assertThat(start().traces()).isEqualTo(all.minus(dropped));
  }

  @Test
  void erasuresThatOverlapAllSucceedThoughOneRemovesTheStore() throws IOException {
    IndexRouter index = start();
    index.apply(List.of(put(FIRST, "1", "habeas"))).join();
    index.checkpoint().join();
    catalog = catalogOf(FIRST.shards(), List.of(LATE));
    index.drop(FIRST.shards()).join();

    var erasures = new ArrayList<CompletableFuture<ShardSet>>();
    do {
      erasures.add(index.erase(FIRST.shards(), MINUTES.toNanos(1)));
      LockSupport.parkNanos(200_000);
    } while (!erasures.getFirst().isDone() && erasures.size() < 1000);

    assertThat(erasures)
        .allSatisfy(left -> assertThat(left).succeedsWithin(1, MINUTES).isEqualTo(ShardSet.EMPTY));
    assertThat(folder.toFile().list()).containsExactly("collection-" + LATE.firstShard());
  }

  @Test
  void aStoreThatFailsToEraseHoldsUpNoOther() throws IOException {
    var middle = new CollectionSpec("briefs", 1, Mapping.DEFAULT, 5);
    catalog = catalogOf(ShardSet.EMPTY, List.of(FIRST, middle, LATE));
    IndexRouter index = start();
    Change sealed = put(LATE, "1", "habeas");
    index.apply(List.of(sealed)).join();
    index.checkpoint().join();
    index
        .apply(
            List.of(
                new Change(
                    sealed.key(),
                    new Version(true, 0, new Stamp(1, ++clock, 0)),
                    "{}".getBytes(UTF_8))))
        .join();
    IOUtils.rm(folder.resolve("collection-5"));

    assertThat(index.erase(ShardSet.ALL, 0).join()).isEqualTo(middle.shards());
    assertThat(DecodedFiles.text(folder)).doesNotContain("habeas");
  }

  @Test
  void aDeletedCollectionIsNotErasedUntilItsFolderCanBeRemoved() throws IOException {
    var disk = new FaultyDisk();
    Path real = folder;
    folder = disk.mount(real);
    IndexRouter index = start();
    catalog = catalogOf(LATE.shards(), List.of(FIRST));
    index.drop(LATE.shards()).join();
    disk.inject(
        (call, name, _, _) -> {
          if (call == Fault.Call.UNLINK && name.equals("manifest")) {
            throw new IOException("Input/output error");
          }
        });

    assertThat(index.erase(ShardSet.ALL, 0).join()).isEqualTo(LATE.shards());
    assertThat(index.erase(ShardSet.ALL, 0).join()).isEqualTo(LATE.shards());
    index = start();
    assertThat(index.erase(ShardSet.ALL, 0).join()).isEqualTo(LATE.shards());
    assertThat(index.traces()).isEqualTo(FIRST.shards().union(LATE.shards()));

    disk.inject(Fault.NONE);
    assertThat(index.erase(ShardSet.ALL, 0).join()).isEmpty();
    assertThat(index.traces()).isEqualTo(FIRST.shards());
    assertThat(real.resolve("collection-" + LATE.firstShard())).doesNotExist();
  }

  @Test
  void aFolderThatTheControllersDoNotKnowIsKeptAndNamed() throws IOException {
    var _ = start();

    catalog = catalogOf(ShardSet.EMPTY, List.of(FIRST));

    assertThat(start().problems())
        .singleElement()
        .asString()
        .contains("collection-" + LATE.firstShard());
  }

  @Test
  void noErasureIsCompleteUntilSuchAFolderIsGone() throws IOException {
    var _ = start();
    catalog = catalogOf(ShardSet.EMPTY, List.of(FIRST));
    IndexRouter index = start();

    assertThat(index.erase(FIRST.shards(), 1).join()).isEqualTo(FIRST.shards());

    new CollectionFolders(folder).remove(LATE.firstShard());
    assertThat(index.erase(FIRST.shards(), 1).join()).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void aHundredCollectionsShareTheirThreadsAndTheHeapForWrites() throws IOException {
    List<CollectionSpec> all =
        IntStream.range(0, 100)
            .mapToObj(i -> new CollectionSpec("c" + i, 1, Mapping.DEFAULT, i))
            .toList();
    catalog = catalogOf(ShardSet.EMPTY, all);
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    IndexRouter index = start();
    String words = IntStream.range(0, 2000).mapToObj(i -> "w" + i).collect(joining(" "));

    for (CollectionSpec collection : all) {
      index.apply(List.of(put(collection, "1", words))).join();
      assertThat(meters.get("quillstone.index.recent.bytes").gauge().value())
          .isLessThan(1.5 * BUFFER_BYTES);
    }

    assertThat(
            Thread.getAllStackTraces().keySet().stream()
                .filter(
                    thread -> !before.contains(thread) && thread.getName().startsWith("index-")))
        .hasSizeLessThan(30);
    assertThat(all).allSatisfy(collection -> assertThat(hits(index, collection)).hasSize(1));
  }

  @ParameterizedTest(name = "only deletes: {0}")
  @ValueSource(booleans = {true, false})
  void batchesThatMixManyCollectionsKeepWithinTheHeapForWrites(boolean deletes) throws IOException {
    List<CollectionSpec> all =
        IntStream.range(0, 40)
            .mapToObj(i -> new CollectionSpec("c" + i, 1, Mapping.DEFAULT, i))
            .toList();
    catalog = catalogOf(ShardSet.EMPTY, all);
    IndexRouter index = start();
    for (int round = 0; round < 15; round++) {
      var batch = new ArrayList<Change>();
      for (int i = 0; i < 2000; i++) {
        Change put = put(all.get(i % all.size()), round + "-" + i, "w" + i);
        batch.add(deletes ? new Change(put.key(), put.version(), new byte[0]) : put);
      }
      index.apply(batch).join();

      assertThat(meters.get("quillstone.index.recent.bytes").gauge().value())
          .isLessThan(1.5 * BUFFER_BYTES);
      assertThat(index.heads(List.of(batch.getLast().key())).join())
          .containsExactly(batch.getLast().head());
    }
  }

  @Test
  void putsMustStopOnceTheFieldsOfAllShardsFillTheirShareOfTheHeap() throws IOException {
    List<String> names = IntStream.range(0, 1000).mapToObj(i -> "f" + i).toList();
    var fields = names.stream().map(name -> Mapping.Field.of(name, Mapping.Type.KEYWORD)).toList();
    catalog =
        catalogOf(
            ShardSet.EMPTY,
            List.of(new CollectionSpec("wide", 2200, new Mapping(fields, 1.2f, 0.75f))));
    byte[] source =
        names.stream()
            .map(name -> "\"" + name + "\":1")
            .collect(joining(",", "{", "}"))
            .getBytes(UTF_8);
    bufferBytes = 128 << 20;
    IndexRouter index = start();
    assertThat(index.memoryFill()).isZero();

    var version = new Version(false, 0, new Stamp(1, 1, 0));
    index
        .apply(
            IntStream.range(0, 2200)
                .mapToObj(shard -> new Change(new Key(shard, "d" + shard), version, source))
                .toList())
        .join();
    assertThat(index.memoryFill()).isGreaterThan(1);

    index.checkpoint().join();
    index.drop(catalog.shards()).join();
    assertThat(index.memoryFill()).isLessThan(0.1);
  }

  private IndexRouter start() throws IOException {
    boolean first = router == null;
    close();
    var store = new StoreSettings(1, 1, 1, 1, bufferBytes, 32 << 20, Duration.ofHours(1));
    router =
        new IndexRouter(
            folder,
            () -> catalog,
            ShardSet.EMPTY,
            DiskGate.OPEN,
            new IndexSettings(1, 1, store),
            first ? meters : new SimpleMeterRegistry());
    if (first) {
      router.create(catalog.shards()).join();
    }
    return router;
  }

  private Change put(CollectionSpec collection, String id, String text) {
    return new Change(
        collection.keyOf(id),
        new Version(false, 0, new Stamp(1, ++clock, 0)),
        ("{\"body\":\"" + text + "\"}").getBytes(UTF_8));
  }

  private static List<Hit> hits(ShardSearcher searcher, CollectionSpec collection) {
    return hits(searcher, collection, new Query.MatchAll());
  }

  private static List<Hit> hits(ShardSearcher searcher, CollectionSpec collection, Query query) {
    var found = new CompletableFuture<Finding>();
    searcher.search(
        List.of(
            new ShardSearcher.Job() {
              @Override
              public Task task() {
                return new Task.Rank(Search.top(query, 10, Fetch.SOURCE), Statistics.NONE, 0);
              }

              @Override
              public ShardSet shards() {
                return collection.shards();
              }

              @Override
              public boolean abandoned() {
                return false;
              }

              @Override
              public void answer(ShardSet covered, Finding finding) {
                if (covered.equals(shards())) {
                  found.complete(finding);
                } else {
                  decline(shards().minus(covered));
                }
              }

              @Override
              public void decline(ShardSet shards) {
                found.completeExceptionally(new AssertionError("declined " + shards));
              }
            }));
    return ((Finding.Ranked) found.join()).hits();
  }

  private static CollectionCatalog catalogOf(ShardSet dropped, List<CollectionSpec> collections) {
    return new CollectionCatalog(
        collections.stream().map(spec -> CollectionCatalog.of(spec).entries().getFirst()).toList(),
        List.of(),
        Map.of(),
        Map.of(),
        dropped,
        ShardSet.END,
        0);
  }
}
