package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.Fault;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.store.SegmentStore;

/** Background work that fails at every try shows in health, and holds up no other. */
class FailingUpkeepTest {
  private static final long TOTAL_BYTES = 1L << 40;
  private static final Space ROOMY = new Space(TOTAL_BYTES, TOTAL_BYTES);

  /** It has no room for a merge that only tidies. */
  private static final Space AT_RESERVE = new Space(ROOMY.reserveBytes(), TOTAL_BYTES);

  private static final Fault FIRST_CANNOT_BE_OPENED =
      (call, file, _, _) -> {
        if (call == Call.OPEN && file.equals("1.segment")) {
          throw new AccessDeniedException(file);
        }
      };

  @TempDir Path real;
  private final Changes changes = new Changes(2);
  private final FaultyDisk disk = new FaultyDisk();
  private volatile Space space = AT_RESERVE;
  private SegmentStore store;

  @BeforeEach
  void open() throws IOException {
    store =
        new SegmentStore(
            disk.mount(real),
            () -> space,
            changes.collection,
            DiskGate.OPEN,
            TestIndex.settings(1, TestIndex.ROOMY).store(),
            new SimpleMeterRegistry());
    await(store.create(changes.collection.shards()));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void theOtherSegmentsAreMergedWithoutOneThatCannotBeOpened() {
    IntStream.range(0, 3).forEach(i -> flush(i % 2, "s" + i, 10));
    disk.inject(FIRST_CANNOT_BE_OPENED);

    space = ROOMY;

    until(() -> isGone(2) && isGone(3));
  }

  @Test
  void andErasedWithoutIt() {
    Change first = flush(0, "large", 40);
    Change second = flush(1, "small", 10);
    await(
        store.apply(
            List.of(changes.takedown(first.key().id()), changes.takedown(second.key().id()))));
    disk.inject(FIRST_CANNOT_BE_OPENED);

    assertThat(await(store.erase(changes.collection.shards(), 0))).isEqualTo(ShardSet.of(0));
  }

  @Test
  void aMergeThatCannotBeWrittenShowsUntilItCan() {
    IntStream.range(0, 2).forEach(i -> flush(i, "s" + i, 10));
    disk.inject(failing(Call.WRITE, ".*segment"));

    space = ROOMY;

    until(() -> store.problems().toString().contains("Disk quota exceeded"));
    disk.inject(Fault.NONE);
    until(() -> isGone(1) && store.problems().isEmpty());
  }

  @Test
  void soDoesACommit() {
    disk.inject(failing(Call.RENAME, "manifest.*"));

    assertThatThrownBy(() -> flush(0, "s", 10)).hasMessageContaining("Disk quota exceeded");

    assertThat(store.problems()).singleElement().asString().contains("Disk quota exceeded");
    disk.inject(Fault.NONE);
    await(store.checkpoint());
    assertThat(store.problems()).isEmpty();
  }

  /** Writes a segment of one shard, and gives one of its documents. */
  private Change flush(int shard, String prefix, int count) {
    List<Change> puts =
        IntStream.range(0, 100 * count)
            .mapToObj(i -> changes.put(prefix + "-" + i, "filing " + i))
            .filter(put -> put.key().shard() == shard)
            .limit(count)
            .toList();
    await(store.apply(puts));
    await(store.checkpoint());
    return puts.getFirst();
  }

  private boolean isGone(int segment) {
    return Files.notExists(real.resolve(segment + ".segment"));
  }

  private static Fault failing(Call failed, String files) {
    return (call, file, _, _) -> {
      if (call == failed && file.matches(files)) {
        throw new IOException("Disk quota exceeded");
      }
    };
  }

  private static void until(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
