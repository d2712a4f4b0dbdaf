package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Change;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.store.SegmentStore;
import quillstone.store.StoreSettings;

/** The room that a repair or a move takes. A repair's content is tested by SalvageTest. */
class SalvageRoomTest {
  private static final int DOCUMENTS = 3000;

  private static final String FORM = "entered on the docket by the Clerk of the Court; ".repeat(22);

  /** It is at its reserve, so no merge runs. */
  private static final Space TIGHT = new Space(new Space(0, 1L << 30).reserveBytes(), 1L << 30);

  @TempDir Path folder;
  private final Changes changes = new Changes(1);
  private volatile Space space = TIGHT;

  @Test
  void packedSourcesAreSalvagedIntoAboutTheRoomThatTheyHad() throws IOException {
    List<Change> puts = packedFilings();
    long packedBytes = folderBytes();
    assertThat(packedBytes).isLessThan((long) DOCUMENTS * FORM.length() / 3);
    Files.delete(folder.resolve("manifest"));

    try (var store = open()) {
      store.create(changes.collection.shards()).join();
      LoneNode.assertHolds(store, puts);
    }

    assertThat(folderBytes()).isLessThan(packedBytes * 3 / 2);
  }

  @Test
  void aCopyTakesAboutTheRoomOfItsOriginal(@TempDir Path empty) throws IOException {
    List<Change> puts = packedFilings();
    long packedBytes = folderBytes();
    folder = empty;

    try (var store = open()) {
      store.create(changes.collection.shards()).join();
      store.apply(puts).join();
      store.checkpoint().join();
    }

    assertThat(folderBytes()).as("the copy's bytes").isLessThan(packedBytes * 3 / 2);
  }

  @Test
  void aSalvageWithNoRoomFailsInsteadOfWaitingAndSucceedsOnceThereIsSome() throws IOException {
    List<Change> puts = changes.puts(4 * DOCUMENTS, FORM);
    FirstReleaseFolder.write(folder, changes.collection, puts);
    open().close();
    Files.delete(folder.resolve("manifest"));
    space = new Space(0, TIGHT.totalBytes());

    try (var store = open(/* bufferBytes= */ 8 << 20)) {
      assertThat(store.create(changes.collection.shards()))
          .failsWithin(Duration.ofMinutes(2))
          .withThrowableThat()
          .withMessageContaining("the disk is full");

      space = TIGHT;
      store.create(changes.collection.shards()).join();
      LoneNode.assertHolds(store, puts);
    }
  }

  private List<Change> packedFilings() throws IOException {
    List<Change> puts =
        IntStream.range(0, DOCUMENTS)
            .mapToObj(i -> changes.putJson("d" + i, "{\"scan\":\"" + FORM + i + "\"}"))
            .toList();
    // A migration packs them as a large merge would.
    FirstReleaseFolder.write(folder, changes.collection, puts);
    open().close();
    return puts;
  }

  private SegmentStore open() throws IOException {
    return open(64 << 20);
  }

  private SegmentStore open(long bufferBytes) throws IOException {
    var settings = new StoreSettings(1, 1, 1, 1, bufferBytes, 64 << 20, Duration.ofDays(1));
    return new SegmentStore(
        folder,
        () -> space,
        changes.collection,
        DiskGate.OPEN,
        settings,
        new SimpleMeterRegistry());
  }

  private long folderBytes() {
    return Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).sum();
  }
}
