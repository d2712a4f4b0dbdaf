package quillstone.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Query;

/** What is read of the searchable index, when a page has come back from the disk changed. */
class ChangedBlockTest {
  private static final Query SEALED = new Query.Term("body", "sealed");

  private final Changes changes = new Changes(1);
  private final AtomicReference<Runnable> atNextWrite = new AtomicReference<>(() -> {});
  private TestIndex index;
  private Path file;
  private int offset;

  @BeforeEach
  void load(@TempDir Path folder) throws IOException {
    index =
        new TestIndex(
            folder,
            changes.collection,
            TestIndex.settings(2, TestIndex.ROOMY),
            () -> atNextWrite.getAndSet(() -> {}).run());
    index.apply(changes.puts(20, "sealed"));
    index.checkpoint();
    assertThat(index.ids(SEALED)).hasSize(20);
    file = index.segmentFiles().getFirst();
    offset = Files.readString(file, ISO_8859_1).indexOf("sealed");
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void aSearchOfABlockThatChangesAfterItsFirstUseIsDeclined() {
    spoilTheTerm();

    TestJob job = index.start(index.measureOf(SEALED), index.all);

    await(job.finding);
    assertThat(job.declined()).isEqualTo(index.all);
  }

  @Test
  void aMergeCopiesNoBlockThatChangesWhileItRuns() {
    index.apply(List.of(changes.takedown("d0")));
    index.checkpoint();
    var lost = new CompletableFuture<ShardSet>();
    index.store().onLoss(lost::complete);
    // The rewrite creates its file after it has verified its source, and before it reads that.
    atNextWrite.set(this::spoilTheTermInARewrite);

    var _ = index.store().erase(index.all, 0);

    await(index.store().create(await(lost)));
    assertThat(index.ids(SEALED)).hasSize(19);
  }

  private void spoilTheTermInARewrite() {
    if (StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("rewrite")))) {
      spoilTheTerm();
    } else {
      atNextWrite.set(this::spoilTheTermInARewrite);
    }
  }

  private void spoilTheTerm() {
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'t'}), offset);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
