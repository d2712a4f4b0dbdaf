package quillstone.engine;

import static java.lang.Integer.parseInt;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.store.ShardExport;
import quillstone.store.StoreSettings;
import quillstone.store.disk.DecodedFiles;
import quillstone.testkit.KnownBug;

class ErasureTest {
  @TempDir Path folder;
  private final Changes changes = new Changes(3);

  @Test
  void norIsTheRoutingOfItsEarlierDelete() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(IntStream.range(0, 3000).mapToObj(i -> changes.delete("old" + i)).toList());
      Change kept = routedDelete("public", "anyone");
      index.apply(List.of(routedDelete("sealed", "aardvark"), kept));
      index.checkpoint();
      index.apply(List.of(changes.takedown("sealed")));

      await(index.store().erase(index.all, 0));

      for (Path file : index.segmentFiles()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("aardvark");
      }
      assertThat(await(index.store().heads(List.of(kept.key()))).getFirst().version().routing())
          .isEqualTo("anyone");
    }
  }

  private Change routedDelete(String id, String routing) {
    Change plain = changes.delete(id);
    var version = new Version(false, 0, 0, plain.version().stamp(), null, 0, routing);
    return new Change(plain.key(), version, plain.body());
  }

  @Test
  void noVersionOfATakenDownDocumentIsLeftInAnyFile() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(changes.puts(600, "public"));
      for (String version : List.of("first", "second", "third")) {
        index.checkpoint();
        index.apply(List.of(secret("sealed", version), secret("redacted", version)));
      }
      index.apply(List.of(changes.takedown("sealed"), changes.takedown("redacted")));
      assertThat(DecodedFiles.text(folder)).contains("secretsecondtitle", "secretsecondbody");

      await(index.store().erase(index.all, 0));

      assertThat(DecodedFiles.text(folder)).contains("public").doesNotContain("secret");
      assertThat(index.ids(new Query.Term("body", "public"))).hasSize(600);
    }
  }

  @Test
  void noPairTellsInWhatOrderATakenDownDocumentHadCommonWords() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(changes.puts(3000, "lied not judge"));
      index.apply(List.of(changes.put("sealed", "judge lied")));
      index.checkpoint();
      await(index.node.tidy());
      index.apply(List.of(changes.takedown("sealed")));
      assertThat(DecodedFiles.text(folder)).contains("judge+lied");

      await(index.store().erase(index.all, 0));

      assertThat(DecodedFiles.text(folder)).contains("not+judge").doesNotContain("judge+lied");
    }
  }

  @Test
  void aPassThatWouldBeLateRewritesSegmentsSideBySide() throws IOException {
    var both = new CountDownLatch(2);
    Set<Thread> rewriters = ConcurrentHashMap.newKeySet();
    DiskGate gate =
        () -> {
          Thread self = Thread.currentThread();
          if (self.getName().startsWith("index-merge-erase") && rewriters.add(self)) {
            both.countDown();
            Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> both.getCount() == 0);
          }
        };
    var store = new StoreSettings(2, 2, 2, 0.8, ROOMY, ROOMY, Duration.ofDays(1));
    try (var index =
        new TestIndex(folder, changes.collection, new IndexSettings(2, 1, store), gate)) {
      // On so small a disk no two of the segments may be merged, even with a third of each dead.
      index.space = new Disk.Space(6 << 20, 6 << 20);
      var random = new Random(1);
      for (int segment = 0; segment < 4; segment++) {
        String noise = new BigInteger(700_000, random).toString(Character.MAX_RADIX);
        index.apply(
            List.of(
                secret("sealed" + segment, "only"),
                changes.put("kept" + segment, "public"),
                changes.putJson("long" + segment, "{\"unmapped\":\"" + noise + "\"}")));
        index.checkpoint();
      }
      index.apply(IntStream.range(0, 4).mapToObj(i -> changes.takedown("sealed" + i)).toList());

      assertThat(await(index.store().erase(index.all, 0))).isEmpty();

      assertThat(rewriters).hasSize(2);
      assertThat(DecodedFiles.text(folder)).doesNotContain("secret");
      assertThat(index.ids(new Query.Term("body", "public"))).hasSize(4);
    }
  }

  @Test
  void aTextThatManyDocumentsHeldIsLeftInNoDictionary() throws IOException {
    String secret = "the informant lives at the old mill on the river road";
    var random = new Random(1);
    IntFunction<String> noise =
        count -> random.ints(count, 0, 500).mapToObj(n -> "w" + n).collect(joining(" "));
    List<Change> puts =
        IntStream.range(0, 40_000)
            .mapToObj(i -> changes.put("d" + i, noise.apply(200) + (i % 4 == 0 ? secret : "")))
            .toList();
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      // However merges fall between these, one segment gets half, which is enough for a dictionary.
      for (int from = 0; from < puts.size(); from += 2000) {
        index.apply(puts.subList(from, from + 2000));
        index.checkpoint();
      }
      await(index.node.tidy());
      Path largest =
          Collections.max(
              index.segmentFiles(), Comparator.comparingLong(file -> file.toFile().length()));
      String merged = Files.readString(largest, ISO_8859_1);
      assertThat(merged.split("old mill on the", -1).length)
          .as("uncompressed copies")
          .isBetween(2, 499);

      index.apply(IntStream.range(0, 10_000).mapToObj(i -> changes.takedown("d" + 4 * i)).toList());
      await(index.store().erase(index.all, 0));

      assertThat(DecodedFiles.text(folder)).doesNotContain("old mill");
      assertThat(index.search(Search.top(new Query.MatchAll(), 40_000, Fetch.SOURCE)).hits())
          .hasSize(30_000)
          .allMatch(
              hit -> Arrays.equals(hit.source(), puts.get(parseInt(hit.id().substring(1))).body()));
    }
  }

  @Test
  void erasureIsNotOverWhileAnExportHoldsTheOldFiles() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      Change secret = secret("sealed", "only");
      index.apply(List.of(secret));
      index.checkpoint();
      CompletableFuture<?> erased;
      try (ShardExport _ = Copies.export(index, secret.key().shard())) {
        index.apply(List.of(changes.takedown("sealed")));
        erased = index.store().erase(index.all, 0);
        index.checkpoint();
        index.checkpoint();
        assertThat(DecodedFiles.text(folder)).contains("secret");
        assertThat(erased).isNotDone();
      }

      await(erased);
      assertThat(DecodedFiles.text(folder)).doesNotContain("secret");
    }
  }

  @Test
  void aShardThatHasNoRoomToBeErasedHoldsUpNoOther() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      List<Change> filler = changes.puts(6000, "public");
      List<Change> inFirst = filler.stream().filter(put -> put.key().shard() == 0).toList();
      Change large = secret(inFirst.getFirst().key().id(), "large");
      Change small =
          secret(
              filler.stream()
                  .filter(put -> put.key().shard() == 2)
                  .findAny()
                  .orElseThrow()
                  .key()
                  .id(),
              "small");
      index.apply(inFirst);
      index.apply(List.of(large));
      index.checkpoint();
      index.apply(List.of(small));
      index.checkpoint();
      index.apply(List.of(changes.takedown(large.key().id()), changes.takedown(small.key().id())));
      index.checkpoint();
      long needed = index.store().erasureBytes();
      long floor = new Space(0, 1L << 30).floorBytes();

      index.space = new Space(floor + needed / 4, 1L << 30);
      assertThat(await(index.store().erase(index.all, 0))).isEqualTo(ShardSet.of(0));
      assertThat(DecodedFiles.text(folder)).contains("secretlarge").doesNotContain("secretsmall");

      index.space = new Space(floor + needed, 1L << 30);
      assertThat(await(index.store().erase(index.all, 0))).isEqualTo(ShardSet.EMPTY);
      assertThat(DecodedFiles.text(folder)).doesNotContain("secret");
    }
  }

  @Test
  void aTakedownIsOpenUntilAHigherExternalVersionReplacesIt() throws IOException {
    var one = new Changes(1);
    try (var index = new TestIndex(folder, one.collection, ROOMY)) {
      Change closed = one.takedown("b");
      index.apply(List.of(one.takedown("a"), closed, one.delete("c"), one.put("d", "public")));
      index.checkpoint();
      var amended = new Version(true, 1, closed.version().stamp());
      index.apply(List.of(new Change(closed.key(), amended, closed.body()), one.takedown("e")));

      assertThat(await(index.store().openTakedowns(0, "", 2)))
          .extracting(head -> head.key().id())
          .containsExactly("a", "e");
    }
  }

  @Test
  void aDroppedShardLeavesNoTextInTheSegmentsThatItShared() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      Change secret = secret("sealed", "only");
      int shard = secret.key().shard();
      List<Change> others =
          changes.puts(60, "public").stream().filter(put -> put.key().shard() != shard).toList();
      index.apply(others);
      index.apply(List.of(secret));
      index.checkpoint();
      await(index.store().drop(ShardSet.of(shard)));
      await(index.store().create(ShardSet.of(shard)));
      index.restart();
      assertThat(DecodedFiles.text(folder)).contains("secretonlybody");

      await(index.store().erase(ShardSet.of(shard), 0));

      assertThat(DecodedFiles.text(folder)).doesNotContain("secret", "sealed");
      assertThat(index.ids(new Query.Term("body", "public"))).hasSameSizeAs(others);
    }
  }

  @Test
  void theOldTextOfEditsAndDeletesGoesUnaskedEvenAcrossARestart() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(changes.puts(3000, "public"));
      index.apply(List.of(secret("edited", "a"), secret("deleted", "b")));
      index.checkpoint();
      index.apply(List.of(changes.put("edited", "redacted"), changes.delete("deleted")));
      index.checkpoint();
      await(index.node.tidy());
      await(index.store().erase(index.all, 0));
      assertThat(DecodedFiles.text(folder)).contains("secretabody", "secretbbody");
    }
    var settings = TestIndex.settings(1, ROOMY, Duration.ofMillis(1));
    try (var index = new TestIndex(folder, changes.collection, settings, DiskGate.OPEN)) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !DecodedFiles.text(folder).contains("secret"));
      assertThat(index.ids(new Query.Term("body", "redacted"))).containsExactly("edited");
    }
  }

  @Test
  @KnownBug("a-node-that-missed-a-delete-keeps-the-text-for-another-day")
  void theTextOfADeleteThatWasMissedForDaysGoesOnReturn() throws IOException {
    Change missed;
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(changes.puts(3000, "public"));
      index.apply(List.of(secret("deleted", "a")));
      index.checkpoint();
      await(index.node.tidy());
      missed = changes.delete("deleted");
    }
    try (var files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(2))));
      }
    }
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(List.of(missed));
      index.checkpoint();
      await(index.node.tidy());

      assertThat(DecodedFiles.text(folder).contains("secret")).isFalse();
    }
  }

  @Test
  void aPassWithNothingNewToEraseRewritesNothing() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(changes.puts(600, "public"));
      index.checkpoint();
      index.apply(List.of(changes.takedown("d1")));
      await(index.store().erase(index.all, 0));
      List<Path> files = index.segmentFiles();
      var committed = Files.getLastModifiedTime(folder.resolve("manifest"));

      await(index.store().erase(index.all, 0));
      await(index.node.tidy());

      assertThat(index.segmentFiles()).isEqualTo(files);
      assertThat(Files.getLastModifiedTime(folder.resolve("manifest"))).isEqualTo(committed);
    }
  }

  @Test
  void anErasureLeavesOldTombstonesWhereTheyAre() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(IntStream.range(0, 5000).mapToObj(i -> changes.takedown("old" + i)).toList());
      index.apply(changes.puts(10, "public"));
      index.checkpoint();
      index.apply(List.of(changes.takedown("d1")));

      await(index.store().erase(index.all, 0));

      assertThat(index.mergedVersions()).isEqualTo(9);
    }
  }

  private Change secret(String id, String version) {
    return changes.putJson(
        id,
        """
        {"title": "secret%1$stitle", "kind": "secret%1$skind", "body": "%2$s secret%1$sbody"}"""
            .formatted(version, "filler ".repeat(200)));
  }
}
