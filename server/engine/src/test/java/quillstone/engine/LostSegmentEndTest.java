package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;

/** A segment's directory, offsets and dictionary lie together at its end. */
class LostSegmentEndTest {
  @TempDir Path root;
  private final Changes changes = new Changes(2);
  private final List<Change> written = new ArrayList<>();

  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {8, 30, 100, 512})
  void zerosAtTheEndCostNoVersion(int bytes) throws IOException {
    writeDocumentsAndTombstones();

    assertSalvaged(file -> zero(file, file.length - bytes, file.length));
  }

  @Test
  void norDoesAFileThatIsCutShortAfterItsRows() throws IOException {
    writeDocumentsAndTombstones();

    assertSalvaged(file -> Arrays.copyOf(file, file.length - 300));
  }

  @Test
  void norDoDamagedOffsets() throws IOException {
    try (var index = open()) {
      write(index, puts(1200));
    }

    // After the offsets come the filter, with 32 bytes for 12 ids, and a short directory.
    assertSalvaged(file -> zero(file, file.length - 5000, file.length - 4000));
  }

  @ParameterizedTest(name = "from {0} bytes before the end")
  @ValueSource(ints = {4096, 12_000})
  void norDoesADamagedDictionary(int before) throws IOException {
    FirstReleaseFolder.write(root, changes.collection, add(puts(3000)));
    open().close();

    assertSalvaged(file -> zero(file, file.length - before, file.length - before + 4096));
  }

  @Test
  void aSecondDamagedPlaceCostsOnlyItsOwnRows() throws IOException {
    try (var index = open()) {
      write(index, puts(1000));
    }

    List<Change> found =
        salvage(
            file -> {
              zero(file, file.length - 20_000, file.length - 19_500);
              return zero(file, file.length - 512, file.length);
            });

    assertThat(LoneNode.describe(found))
        .isSubsetOf(LoneNode.describe(written))
        .hasSizeBetween(980, 999);
  }

  private void writeDocumentsAndTombstones() throws IOException {
    try (var index = open()) {
      write(index, puts(1000));
      var removals = new ArrayList<Change>();
      for (int i = 0; i < 400; i++) {
        removals.add(i % 2 == 0 ? changes.takedown("d" + i) : changes.delete("d" + i));
      }
      write(index, removals);
    }
  }

  private TestIndex open() throws IOException {
    return new TestIndex(root, changes.collection, TestIndex.ROOMY);
  }

  private List<Change> puts(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> changes.put("d" + i, "filing number " + i + " of the court of " + i * 7919))
        .toList();
  }

  private List<Change> add(List<Change> more) {
    written.addAll(more);
    return more;
  }

  private void write(TestIndex index, List<Change> more) {
    index.apply(add(more));
    index.checkpoint();
  }

  private void assertSalvaged(UnaryOperator<byte[]> damage) throws IOException {
    List<String> found = LoneNode.describe(salvage(damage));
    assertThat(found.size()).isEqualTo(LoneNode.latestOf(written).size());
    assertThat(found).isEqualTo(LoneNode.describe(LoneNode.latestOf(written)));
  }

  private List<Change> salvage(UnaryOperator<byte[]> damage) throws IOException {
    try (var files = Files.newDirectoryStream(root, "*.segment")) {
      for (Path file : files) {
        // A small one is nearly all end.
        if (Files.size(file) > 10_000) {
          Files.write(file, damage.apply(Files.readAllBytes(file)));
        }
      }
    }
    try (var store = LoneNode.open(root, changes.collection)) {
      assertThat(store.incomplete().isEmpty()).as("no damage was found").isFalse();
      await(store.create(changes.collection.shards()));
      return LoneNode.contentsOf(store);
    }
  }

  private static byte[] zero(byte[] file, int from, int to) {
    Arrays.fill(file, from, to, (byte) 0);
    return file;
  }
}
