package quillstone.engine;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.Fault;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;

/** A start has taken a segment's read errors for bad sectors, and they may yet pass. */
class PassingReadErrorTest {
  private final Changes changes = new Changes(2);
  private final ShardSet all = changes.collection.shards();
  private final FaultyDisk disk = new FaultyDisk();
  private Path real;
  private Path segment;
  private byte[] sound;
  private LoneNode node;

  @BeforeEach
  void failReads(@TempDir Path folder) throws IOException {
    real = folder;
    node = new LoneNode(disk.mount(real), changes.collection);
    node.create();
    recover();
    node.write(changes.puts(20, "sealed"));
    node.checkpoint();
    node.close();
    segment = real.resolve("1.segment");
    sound = Files.readAllBytes(segment);
    // The fault does not reach a mapping, which must not give the versions away either.
    Files.write(segment, new byte[sound.length], WRITE);
    disk.inject(
        (call, file, _, _) -> {
          if (call == Call.READ && file.equals("1.segment")) {
            throw new IOException("Input/output error");
          }
        });
    node.create();
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void shardsAreUndiminishedOnlyOnceTheWholeFileHasBeenSalvaged() throws IOException {
    assertThat(node.store.shards()).isEqualTo(all);
    assertThat(node.store.undiminished()).isEqualTo(ShardSet.EMPTY);

    endErrorsAndSalvage();

    assertThat(node.store.undiminished()).isEqualTo(all);
  }

  @Test
  void soTheyAreIfTheNodeRestartedMeanwhile() throws IOException {
    node.close();
    node.create();
    assertThat(node.store.undiminished()).isEqualTo(ShardSet.EMPTY);

    endErrorsAndSalvage();

    assertThat(node.store.undiminished()).isEqualTo(all);
  }

  @Test
  void shardsWhoseManifestWasLostAreNotUndiminished() throws IOException {
    endErrorsAndSalvage();
    node.close();
    Files.delete(real.resolve("manifest"));

    node.create();

    assertThat(node.store.shards()).isEqualTo(all);
    assertThat(node.store.undiminished()).isEqualTo(ShardSet.EMPTY);
    node.close();
    node.create();
    assertThat(node.store.undiminished()).as("after a restart").isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void norAreShardsThatWereCreatedEmptyUntilTheyHaveRecovered() {
    await(node.store.drop(all));
    await(node.store.create(all));
    assertThat(node.store.undiminished()).isEqualTo(ShardSet.EMPTY);

    recover();

    assertThat(node.store.undiminished()).isEqualTo(all);
  }

  @Test
  void anOverrideDuringTheErrorsDeletesNothingEvenAfterARestart() throws IOException {
    node.store.noteOverridden(all);
    recover();
    node.close();
    node.create();
    recover();
    assertThat(node.store.problems()).singleElement().asString().contains("1.segment");
    assertThat(await(node.store.erase(all, 0))).isEqualTo(all);

    endErrorsAndSalvage();

    assertThat(node.store.problems()).isEmpty();
    assertThat(real.toFile().list()).noneMatch(name -> name.startsWith("1.segment"));
  }

  @Test
  void anOperatorCanGiveTheFileUpByDeletingIt() throws IOException {
    node.store.noteOverridden(all);
    recover();

    Files.delete(segment);

    until(
        () -> {
          recover();
          return await(node.store.erase(all, 0)).isEmpty();
        });
    assertThat(node.store.problems()).isEmpty();
    assertThat(real.toFile().list()).noneMatch(name -> name.startsWith("1.segment"));
  }

  @Test
  void withoutAnOverrideTheFileGoesOncePeersHaveMadeUpForIt() {
    recover();

    assertThat(segment).doesNotExist();
  }

  private void recover() {
    node.store.noteRecovered(all);
    // It waits its turn behind that.
    await(node.store.create(ShardSet.EMPTY));
  }

  private void endErrorsAndSalvage() throws IOException {
    Files.write(segment, sound, WRITE);
    disk.inject(Fault.NONE);
    until(() -> node.store.incomplete().equals(all));
    await(node.store.create(all));
    LoneNode.assertHolds(node.store, node.acknowledged);
  }

  private static void until(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
