package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.io.AnonymousPages;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ReadWatcher;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/** A disk whose reads never end holds up only the searches that need it. */
class StalledReadTest {
  private static final Query IN_MEMORY = new Query.Term("body", "recent");
  private static final Query ON_DISK = new Query.Term("body", "sealed");

  private final Changes changes = new Changes(1);
  private final BlockPool pool = new BlockPool(0, 0, new AnonymousPages());
  private final StallingGate reads = new StallingGate();
  private final CompletableFuture<Void> searchReads = new CompletableFuture<>();
  private TestIndex index;

  @BeforeEach
  void load(@TempDir Path folder) throws IOException {
    var gate =
        new DiskGate() {
          @Override
          public void pass() {}

          @Override
          public void passRead() {
            if (!ReadWatcher.current().equals(ReadWatcher.NONE)) {
              searchReads.complete(null);
            }
            reads.pass();
          }
        };
    index =
        new TestIndex(
            folder,
            changes.collection,
            TestIndex.in(pool, TestIndex.settings(1, TestIndex.ROOMY)),
            gate);
    index.apply(changes.puts(5000, "sealed ".repeat(100)));
    index.checkpoint();
    index.apply(List.of(changes.put("new", "recent")));
    while (!pool.shrink()) {}
  }

  @AfterEach
  void close() throws IOException {
    reads.resume();
    index.close();
  }

  /** A thread that waits for a mapped page reaches no safepoint, and so stops every other. */
  @Test
  void noFileIsMappedAndGarbageIsCollectedWhileAReadWaits() throws IOException {
    CompletableFuture<Void> blocked = reads.stall();
    TestJob waiting = index.start(rank(ON_DISK), index.all);
    await(blocked);

    System.gc();

    assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(".segment");
    reads.resume();
    assertThat(((Finding.Ranked) await(waiting.finding)).hits()).hasSize(10);
  }

  @Test
  void aSearchOfWhatIsInMemoryPassesAnyNumberThatWait() {
    var _ = reads.stall();
    List<TestJob> needy =
        Stream.generate(() -> new TestJob(rank(ON_DISK), index.all)).limit(100).toList();
    var last = new TestJob(rank(IN_MEMORY), index.all);

    index.node.searcher().search(Stream.concat(needy.stream(), Stream.of(last)).toList());

    assertThat(((Finding.Ranked) await(last.finding)).hits()).hasSize(1);
    assertThat(needy)
        .as("those that no thread can be spared for are left to other replicas")
        .anyMatch(job -> job.declined().equals(index.all));
    reads.resume();
    for (TestJob job : needy) {
      assertThat(((Finding.Ranked) await(job.finding)).hits())
          .hasSize(job.declined().equals(ShardSet.EMPTY) ? 10 : 0);
    }
  }

  /** An asker would cut its next searches up, and each replica would read the same lists. */
  @Test
  void aWaitForTheDiskIsNotReportedAsWork() throws InterruptedException {
    var reported = new AtomicLong();
    var job =
        new TestJob(rank(ON_DISK), index.all) {
          @Override
          public void spent(ShardSet searched, long nanos) {
            reported.set(nanos);
          }
        };
    var _ = reads.stall();
    long outsideNanos = -System.nanoTime();
    index.node.searcher().search(List.of(job));
    await(searchReads);
    outsideNanos += System.nanoTime();
    Thread.sleep(100);
    outsideNanos -= System.nanoTime();
    reads.resume();
    await(job.finding);

    assertThat(reported.get()).isBetween(1L, outsideNanos + System.nanoTime());
  }

  private static Task rank(Query query) {
    return new Task.Rank(Search.top(query, 10, Fetch.NOTHING), Statistics.NONE, 0);
  }
}
