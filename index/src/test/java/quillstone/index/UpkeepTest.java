package quillstone.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.index.TestIndex.ROOMY;
import static quillstone.index.TestIndex.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.NoLockFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.disk.IndexFolder;
import quillstone.index.disk.Manifest;
import quillstone.index.disk.Segments;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.Archive;
import quillstone.model.search.Query;
import quillstone.testkit.search.RandomCorpus;

class UpkeepTest {
  private static final Query SEALED = new Query.Term("body", "sealed");

  @TempDir Path folder;
  private final Changes changes = new Changes(3);

  @Test
  void foldedAndMergedSegmentsPassLucenesOwnCheck() throws IOException {
    var archive = new Archive("a", 2, RandomCorpus.RICH_MAPPING);
    var corpus = new RandomCorpus(new SplittableRandom(1), archive.mapping(), 2);
    try (var index = new TestIndex(folder, archive, 400 << 10)) {
      index.apply(corpus.churn(3000));
      await(index.node.tidy());
      index.apply(corpus.churn(200));
      index.checkpoint();
    }
    try (var files = new IndexFolder(folder, DiskGate.OPEN);
        var segments = new Segments(files, Runnable::run)) {
      List<Manifest.Entry> entries = Manifest.read(files).shards().get(0);
      assertThat(entries).isNotEmpty();
      for (Manifest.Entry entry : entries) {
        var lucene =
            ((SegmentReader) segments.open(0, entry.file(), entry.checksum()).reader()).directory();
        try (var check = new CheckIndex(lucene, NoLockFactory.INSTANCE.obtainLock(lucene, ""))) {
          check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
          check.setFailFast(true);
          assertThat(check.checkIndex().clean).isTrue();
        }
      }
    }
  }

  @Test
  void endlessUpdatesLeaveTheDiskBounded() throws IOException {
    try (var index = new TestIndex(folder, changes.archive, 100 << 10)) {
      long first = 0;
      for (int round = 0; round < 30; round++) {
        index.apply(changes.puts(600, "sealed in round " + round));
        index.checkpoint();
        first = round == 0 ? bytesOnDisk(index) : first;
      }
      await(index.node.tidy());
      await(index.store().erase(index.all, 0));

      assertThat(bytesOnDisk(index)).isLessThan(2 * first);
      assertThat(index.ids(SEALED)).hasSize(600);
    }
  }

  @Test
  void aFoldThatFailsHalfWayLosesNothingAndIsTriedAgain() throws IOException {
    var writesLeft = new AtomicInteger(Integer.MAX_VALUE);
    DiskGate filling =
        () -> {
          if (writesLeft.decrementAndGet() < 0) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
        };
    try (var index =
        new TestIndex(folder, changes.archive, TestIndex.settings(1, ROOMY), filling)) {
      index.apply(changes.puts(60, "sealed"));
      writesLeft.set(3);
      assertThatThrownBy(index::checkpoint).hasMessageContaining("No space left");
      index.apply(List.of(changes.takedown("d0")));
      assertThat(index.ids(SEALED)).hasSize(59);

      writesLeft.set(Integer.MAX_VALUE);
      index.checkpoint();
      index.restart();
      assertThat(index.ids(SEALED)).hasSize(59);
    }
  }

  private static long bytesOnDisk(TestIndex index) throws IOException {
    return index.segmentFiles().stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
