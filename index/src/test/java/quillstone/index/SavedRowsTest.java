package quillstone.index;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.index.TestIndex.ROOMY;
import static quillstone.index.TestIndex.await;
import static quillstone.index.TestIndex.rowsIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.disk.DecodedFiles;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/** Saved rows make a start quicker, and whatever they hold, they never change an answer. */
class SavedRowsTest {
  /** Whole tails, so that every document is in a packed segment. */
  private static final int DOCUMENTS = 640;

  @TempDir Path folder;
  private final Changes changes = new Changes(3);

  @Test
  void aStartAnalyzesOnlyWhatChangedSinceTheRowsWereSaved() throws IOException {
    try (var index = saved(folder, changes.puts(DOCUMENTS, "old"))) {
      index.apply(changes.puts(10, "new"));
      index.apply(List.of(changes.delete("d10"), changes.takedown("d11")));
      index.checkpoint();
      index.restartWith(rowsIn(folder));

      assertThat(index.restored()).isEqualTo(DOCUMENTS - 12);
      assertThat(find(index, "old")).hasSize(DOCUMENTS - 12).doesNotContain("d0", "d10", "d11");
      assertThat(find(index, "new")).hasSize(10);
    }
  }

  @Test
  void rowsThatAreNewerThanTheStoreAreNotShown() throws IOException {
    Path ahead = folder.resolve("ahead");
    List<Change> old = changes.puts(DOCUMENTS, "old");
    saved(ahead, changes.puts(2 * DOCUMENTS, "new")).close();
    try (var index = saved(folder.resolve("behind"), old)) {
      index.restartWith(rowsIn(ahead));

      assertThat(find(index, "old")).hasSize(DOCUMENTS);
      assertThat(find(index, "new")).isEmpty();
      await(index.store().erase(index.all, 0));
      assertThat(rowsIn(index.folder).keySet()).doesNotContainAnyElementsOf(rowsIn(ahead).keySet());
    }
  }

  @Test
  void rowsOfAnotherClusterAreNotShownThoughIdsAndVersionNumbersAgree() throws IOException {
    Path other = folder.resolve("other");
    List<Change> foreign =
        new Changes(3).puts(DOCUMENTS, "foreign").stream().map(SavedRowsTest::redrawn).toList();
    saved(other, foreign).close();
    try (var index = saved(folder.resolve("own"), changes.puts(DOCUMENTS, "own"))) {
      index.restartWith(rowsIn(other));

      assertThat(find(index, "own")).hasSize(DOCUMENTS);
      assertThat(find(index, "foreign")).isEmpty();
    }
  }

  @Test
  void aDocumentThatTwoFilesHaveIsFoundOnceAndCanBeTakenDown() throws IOException {
    try (var index = saved(folder, changes.puts(DOCUMENTS, "word"))) {
      Map<String, byte[]> files = rowsIn(folder);
      rowsIn(folder).forEach((name, bytes) -> files.put("copy-" + name, bytes));
      index.restartWith(files);
      index.apply(List.of(changes.takedown("d7")));

      assertThat(index.restored()).isEqualTo(DOCUMENTS);
      assertThat(find(index, "word")).hasSize(DOCUMENTS - 1).doesNotContain("d7");
    }
  }

  @Test
  void aTornOrDamagedFileIsIgnoredAndThenReplaced() throws IOException {
    try (var index = saved(folder, changes.puts(DOCUMENTS, "word"))) {
      var damaged = new HashMap<String, byte[]>();
      rowsIn(folder)
          .forEach(
              (name, bytes) -> {
                for (int at = 0; at < bytes.length; at += 1 + bytes.length / 40) {
                  damaged.put("torn-" + at + name, Arrays.copyOf(bytes, at));
                  damaged.put("flipped-" + at + name, bytes.clone());
                  damaged.get("flipped-" + at + name)[at] ^= 1;
                }
              });
      index.restartWith(damaged);
      assertThat(index.restored()).isZero();
      assertThat(find(index, "word")).hasSize(DOCUMENTS);

      index.save();
      assertThat(rowsIn(folder).keySet()).doesNotContainAnyElementsOf(damaged.keySet());
      index.restartWith(rowsIn(folder));
      assertThat(index.restored()).isEqualTo(DOCUMENTS);
    }
  }

  @Test
  void erasureCoversRowsThatWereSavedBeforeARestart() throws IOException {
    try (var index = new TestIndex(folder, changes.archive, ROOMY)) {
      index.apply(List.of(changes.put("first", "secretone"), changes.put("second", "secrettwo")));
      index.apply(changes.puts(DOCUMENTS - 2, "public"));
      index.save();
      Map<String, byte[]> withBoth = rowsIn(folder);

      index.apply(List.of(changes.takedown("first")));
      index.save();
      assertThat(DecodedFiles.text(folder)).contains("secrettwo").doesNotContain("secretone");

      index.restartWith(withBoth);
      assertThat(DecodedFiles.text(folder)).contains("secretone");
      assertThat(find(index, "secretone")).isEmpty();
      index.save();
      assertThat(DecodedFiles.text(folder)).contains("secrettwo").doesNotContain("secretone");
      index.restartWith(rowsIn(folder));
      assertThat(index.restored()).isEqualTo(DOCUMENTS - 1);
    }
  }

  @Test
  void erasureLeavesNothingOfAShardThatHasMovedAway() throws IOException {
    Change secret = changes.put("sealed", "secret");
    try (var index = saved(folder, List.of(secret))) {
      index.apply(changes.puts(DOCUMENTS, "public"));
      index.save();
      ShardSet moved = ShardSet.of(secret.key().shard());

      await(index.store().drop(moved));
      await(index.store().erase(moved, 0));

      assertThat(DecodedFiles.text(folder)).contains("public").doesNotContain("secret");
    }
  }

  @Test
  void aDiskThatStallsUnderSavingHoldsUpOnlyTheErasure() throws IOException {
    var gate = new StallingGate();
    DiskGate savingOnly =
        () -> {
          if (Thread.currentThread().getName().startsWith("index-save")) {
            gate.pass();
          }
        };
    try (var index =
        new TestIndex(folder, changes.archive, TestIndex.settings(2, ROOMY), savingOnly)) {
      index.apply(changes.puts(DOCUMENTS, "word"));
      await(index.node.tidy());
      CompletableFuture<Void> blocked = gate.stall();
      CompletableFuture<?> erased = index.store().erase(index.all, 0);
      try {
        await(blocked);
        index.apply(List.of(changes.takedown("d7")));
        index.checkpoint();
        assertThat(find(index, "word")).hasSize(DOCUMENTS - 1);
        assertThat(erased).isNotDone();
      } finally {
        gate.resume();
      }
      await(erased);
    }
  }

  @Test
  void savedRowsLeaveADiskThatIsFillingUpAndComeBackOnceThereIsRoom() throws IOException {
    try (var index = saved(folder, changes.puts(DOCUMENTS, "word"))) {
      Space roomy = index.space;
      assertThat(rowsIn(folder)).isNotEmpty();

      index.space = new Space(2 * roomy.reserveBytes(), roomy.totalBytes());
      index.save();
      assertThat(rowsIn(folder)).isEmpty();
      assertThat(find(index, "word")).hasSize(DOCUMENTS);

      index.space = roomy;
      index.save();
      index.restartWith(rowsIn(folder));
      assertThat(index.restored()).isEqualTo(DOCUMENTS);
    }
  }

  private TestIndex saved(Path path, List<Change> documents) throws IOException {
    var index = new TestIndex(path, changes.archive, ROOMY);
    index.apply(documents);
    index.save();
    return index;
  }

  private static List<String> find(TestIndex index, String word) {
    var query = new Query.Term("body", word);
    var measured = (Finding.Measured) index.run(index.measureOf(query), index.all);
    var task = new Task.Rank(Search.top(query, 10_000, Fetch.NOTHING), measured.statistics(), 0);
    var ranked = (Finding.Ranked) index.run(task, index.all);
    assertThat(index.meters.get("quillstone.index.searches.lucene").counter().count()).isZero();
    return ranked.hits().stream().map(Hit::id).toList();
  }

  private static Change redrawn(Change change) {
    Stamp stamp = change.version().stamp();
    var version = new Version(false, 0, new Stamp(stamp.view(), stamp.clock(), stamp.unique() + 1));
    return new Change(change.key(), version, change.body());
  }
}
