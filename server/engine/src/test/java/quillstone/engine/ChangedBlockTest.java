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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/** What is read of the searchable index, when its file has changed on the disk. */
class ChangedBlockTest {
  private static final Query SEALED = new Query.Term("body", "sealed");

  /** Of 5,000 documents of 100 words. Unlike a dictionary, they are read only when needed. */
  private static final int IN_POSITIONS = 40_000;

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
  void aSearchOfABlockThatChangesAfterItsFirstUseAnswersFromItsVerifiedCopy() {
    TestJob before = index.start(index.measureOf(SEALED), index.all);
    await(before.finding);
    var lost = new CompletableFuture<ShardSet>();
    index.store().onLoss(lost::complete);
    spoilTheTerm();

    TestJob job = index.start(index.measureOf(SEALED), index.all);

    // The scrubber may have been quicker.
    assertThat(await(job.finding).equals(await(before.finding)) || job.declined().equals(index.all))
        .isTrue();
    assertThat(await(lost)).isEqualTo(index.all);
  }

  @Test
  void aSearchOfABlockThatComesBackChangedIsDeclined() throws IOException {
    index.apply(changes.puts(5000, "sealed ".repeat(100)));
    index.checkpoint();
    // A slow machine flushes two segments of a size. Their merge would hold the sound block in
    // memory, and the search would rightly answer from that.
    await(index.node.tidy());
    assertThat(index.ids(SEALED)).hasSize(5000);
    while (!ChurningPool.SHARED.shrink()) {}
    for (Path each : index.segmentFiles()) {
      if (Files.size(each) > IN_POSITIONS) {
        spoil(each, IN_POSITIONS);
      }
    }

    var phrase = new Query.Phrase("body", List.of("sealed", "sealed"), List.of(0, 1), 1);
    TestJob job =
        index.start(
            new Task.Rank(Search.top(phrase, 5000, Fetch.NOTHING), Statistics.NONE, 0), index.all);

    await(job.finding);
    assertThat(job.declined()).isEqualTo(index.all);
  }

  @Test
  void aMergeCopiesNoBlockThatChangesWhileItRuns() throws IOException {
    index.apply(changes.puts(5000, "sealed ".repeat(100)));
    index.checkpoint();
    await(index.node.tidy());
    file =
        Collections.max(
            index.segmentFiles(), Comparator.comparingLong(each -> each.toFile().length()));
    offset = IN_POSITIONS;
    index.apply(List.of(changes.takedown("d0")));
    index.checkpoint();
    var lost = new CompletableFuture<ShardSet>();
    index.store().onLoss(lost::complete);
    // The rewrite creates its file after it has verified its source, and before it reads that.
    atNextWrite.set(this::spoilTheTermInARewrite);

    var _ = index.store().erase(index.all, 0);

    await(index.store().create(await(lost)));
    assertThat(index.ids(SEALED)).hasSize(4999);
    var everyPosition =
        new Query.Phrase(
            "body",
            Collections.nCopies(100, "sealed"),
            IntStream.range(0, 100).boxed().toList(),
            0);
    assertThat(index.ids(everyPosition)).hasSize(4999);
  }

  @Test
  void aMergeThatHasReadABlockBeforeItChangesWritesItAsItWas() throws IOException {
    index.apply(List.of(changes.takedown("d0")));
    index.checkpoint();
    atNextWrite.set(this::spoilTheTermInARewrite);

    await(index.store().erase(index.all, 0).exceptionally(_ -> index.all));
    index.restart();

    // The scrubber may have set the file aside meanwhile.
    await(index.store().create(index.all));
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
    spoil(file, offset);
  }

  private static void spoil(Path file, int offset) {
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'t'}), offset);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
