package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentRemains;
import quillstone.store.disk.SegmentRemains.Found;

/** A segment's index has a wrong bit, and reads fail for a moment while it is salvaged. */
class InterruptedSalvageTest {
  private static final String SEGMENT = "1.segment";

  private final Changes changes = new Changes(1);
  private final ShardSet all = changes.collection.shards();
  private final FaultyDisk disk = new FaultyDisk();
  private final List<Change> stored = changes.puts(30, "sealed");
  @TempDir Path folder;

  @BeforeEach
  void damageTheIndex() throws IOException {
    try (var node = new LoneNode(folder, changes.collection)) {
      node.create();
      node.write(stored);
      node.checkpoint();
    }
    byte[] file = Files.readAllBytes(folder.resolve(SEGMENT));
    file[10] ^= 1;
    Files.write(folder.resolve(SEGMENT), file);
  }

  @Test
  void whicheverReadsFailTheyAreNotTakenForDamage() throws IOException {
    var files = new IndexFolder(disk.mount(folder), DiskGate.OPEN, IndexFolder.deviceOf(folder));
    Manifest.Entry entry = Manifest.of(Manifest.Frame.read(files)).segments().getFirst();
    var outcomes = new ArrayList<Found>();

    for (int first = 0; first < 2 * stored.size(); first++) {
      failReads(first, 3);
      var given = new ArrayList<Change>();
      Found found = SegmentRemains.read(files, BlockPool.ofProcess(), entry, given::add);
      if (given.size() < stored.size()) {
        outcomes.add(found);
      }
    }

    assertThat(outcomes).isNotEmpty().containsOnly(Found.ALL_THAT_COULD_BE_READ);
  }

  @Test
  void theFileIsSalvagedAgainEvenAfterAnOverride() throws IOException {
    try (var store = LoneNode.open(disk.mount(folder), changes.collection)) {
      assertThat(store.incomplete()).isEqualTo(all);
      AtomicLong failed = failReads(15, 5);
      await(store.create(all));
      assertThat(failed).hasValue(5);

      store.noteOverridden(all);
      store.noteRecovered(all);

      Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> store.incomplete().equals(all));
      await(store.create(all));
      LoneNode.assertHolds(store, stored);
    }
  }

  /** After so many reads of the segment, so many fail. It counts those. */
  private AtomicLong failReads(int first, int count) {
    var reads = new AtomicInteger();
    var failed = new AtomicLong();
    disk.inject(
        (call, file, _, _) -> {
          if (call == Call.READ
              && file.equals(SEGMENT)
              && reads.getAndIncrement() >= first
              && failed.get() < count) {
            failed.incrementAndGet();
            throw new IOException("Input/output error");
          }
        });
    return failed;
  }
}
