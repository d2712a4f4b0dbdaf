package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.Fault;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;

/** A disk that fails as a whole costs nothing, however long it does. A bad sector is damage. */
class ReadErrorTest {
  private static final Fault BAD_SECTOR =
      (call, file, from, _) -> {
        if (call == Call.READ && file.equals("1.segment") && from == 0) {
          throw new IOException("Input/output error");
        }
      };

  private final Changes changes = new Changes(2);
  private final FaultyDisk disk = new FaultyDisk();
  private final AtomicInteger failedProbes = new AtomicInteger();
  private final Fault outage =
      (call, file, _, _) -> {
        if (call == Call.READ && file.matches("probe|manifest|.*segment")) {
          failedProbes.addAndGet(file.equals("probe") ? 1 : 0);
          throw new IOException("Input/output error");
        }
      };
  private Path folder;
  private LoneNode node;

  @BeforeEach
  void load(@TempDir Path real) {
    folder = disk.mount(real);
    node = new LoneNode(folder, changes.collection);
    node.create();
    node.write(changes.puts(20, "sealed"));
    node.write(List.of(changes.takedown("d0")));
    node.checkpoint();
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void anOutageIsReportedWhileItLastsAndGivesUpNoShard() {
    disk.inject(outage);
    // Several times as many as would prove a bad sector.
    until(() -> failedProbes.get() > 200);
    assertThat(node.store.problems()).singleElement().asString().contains("1.segment");

    disk.inject(Fault.NONE);

    until(() -> node.store.problems().isEmpty());
    LoneNode.assertHolds(node.store, node.acknowledged);
  }

  @Test
  void anOutageStopsAStartWhichRemovesNothing() throws IOException {
    node.close();
    disk.inject(outage);

    assertThatThrownBy(() -> LoneNode.open(folder, changes.collection))
        .hasMessageContaining("has removed nothing: Input/output error");

    disk.inject(Fault.NONE);
    node.store = LoneNode.open(folder, changes.collection);
    LoneNode.assertHolds(node.store, node.acknowledged);
  }

  @Test
  void aBadSectorCostsItsShardsInTheEnd() {
    var lost = new CompletableFuture<ShardSet>();
    node.store.onLoss(lost::complete);
    long startNanos = System.nanoTime();

    disk.inject(BAD_SECTOR);

    assertThat(await(lost)).isEqualTo(changes.collection.shards());
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(LoneNode.BAD_SECTOR_AGE);
  }

  @Test
  void aBadSectorDoesNotKeepANodeFromStarting() throws IOException {
    node.close();
    disk.inject(BAD_SECTOR);

    node.store = LoneNode.open(folder, changes.collection);

    assertThat(node.store.shards()).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void anOutageOfAllSegmentsGetsFarLongerThanABadSector() {
    var lostNanos = new CompletableFuture<Long>();
    node.store.onLoss(_ -> lostNanos.complete(System.nanoTime()));
    long startNanos = System.nanoTime();

    disk.inject(
        (call, file, _, _) -> {
          if (call == Call.READ && file.endsWith(".segment")) {
            throw new IOException("Input/output error");
          }
        });

    assertThat(Duration.ofNanos(await(lostNanos) - startNanos))
        .isGreaterThan(LoneNode.BAD_SECTOR_AGE.multipliedBy(20));
  }

  /** Replication stops the node for an {@link Error}, and makes any other call again. */
  @Test
  void aFileThatIsCutShortFailsAWriteAsAnyReadErrorDoes(@TempDir Path real) throws IOException {
    try (var plain = new LoneNode(real, changes.collection)) {
      plain.create();
      plain.write(changes.puts(20, "sealed"));
      plain.checkpoint();
      Files.write(real.resolve("1.segment"), new byte[0]);

      Throwable failure =
          await(plain.store.apply(List.of(changes.takedown("d1"))).handle((_, thrown) -> thrown));

      assertThat(failure == null ? null : failure.getCause())
          .satisfiesAnyOf(
              cause -> assertThat(cause).as("the file had been set aside").isNull(),
              cause -> assertThat(cause).isInstanceOf(Exception.class));
    }
  }

  private static void until(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
