package quillstone.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.store.state.Rewrite;

/** When a sweep commits. Each test begins with a small merge of two committed segments. */
class CommitterTest {
  @TempDir Path folder;
  private ManualIndex index;

  @BeforeEach
  void mergeTwoCommittedSegments() throws IOException, InterruptedException {
    index = new ManualIndex(folder);
    index.put(0, 20, 100);
    index.committer.checkpoint().join();
    index.put(20, 30, 100);
    index.committer.checkpoint().join();
    index.mergeAll();
  }

  @AfterEach
  void close() {
    index.close();
  }

  @Test
  void whileWritesComeASmallMergeWaitsForTheCheckpoint() throws IOException, InterruptedException {
    for (int id = 30; id < 33; id++) {
      index.put(id, id + 1, 100);
      index.committer.sweep().join();
    }
    assertThat(index.committedSizes()).containsExactly(20, 10);
    assertThat(index.segments()).as("no sweep made a segment of one write").hasSize(1);

    index.committer.checkpoint().join();

    assertThat(index.committedSizes()).containsExactly(30, 3);
    assertThat(index.filesOnDisk()).isEqualTo(2);
  }

  @Test
  void aMergeThatADamagedSourceHasLeftTakesNothingFromTheOthers() throws Exception {
    index.put(30, 35, 100);
    index.flush();
    Rewrite merge = index.writeMerge();
    index.committer.lose(index.segments().getFirst().file(), new IOException("a bad sector"));
    index.committer.checkpoint().join();

    assertThat(index.state.installIfCurrent(merge)).isFalse();

    index.committer.checkpoint().join();
    assertThat(index.committedSizes()).containsExactly(5);
    assertThat(index.filesOnDisk()).as("with the damaged one").isEqualTo(2);
  }

  @Test
  void onceWritesHaveStoppedASweepFreesTheSources() throws IOException {
    index.committer.sweep().join();
    assertThat(index.filesOnDisk()).as("writes came since the sweep before").isEqualTo(3);

    index.committer.sweep().join();

    assertThat(index.committedSizes()).containsExactly(30);
    assertThat(index.filesOnDisk()).isEqualTo(1);
  }

  @Test
  void anIdleSweepWithNothingToGainFlushesNothing() throws IOException, InterruptedException {
    index.committer.checkpoint().join();
    index.put(30, 31, 100);

    index.committer.sweep().join();
    index.committer.sweep().join();

    assertThat(index.committedSizes()).containsExactly(30);
  }

  @Test
  void aLargeFlushIsCommittedThoughWritesGoOn() throws IOException, InterruptedException {
    index.put(30, 47, 1 << 20);
    index.flush();
    index.put(47, 48, 100);

    index.committer.sweep().join();

    assertThat(index.committedSizes()).containsExactly(30, 17, 1);
  }

  @Test
  void underSearchesItWaitsForABufferThatIsNearlyDue() throws IOException, InterruptedException {
    index.committer.checkpoint().join();
    index.searched = true;
    index.put(30, 47, 1 << 20);
    index.flush();
    index.put(47, 48, 100);

    index.committer.sweep().join();
    assertThat(index.committedSizes()).containsExactly(30);
    index.put(48, 7_047, 0);
    index.committer.sweep().join();

    assertThat(index.committedSizes()).containsExactly(7_000, 30, 17);
  }

  @Test
  void butNotIfItFreesMuchOfTheDisk() throws IOException, InterruptedException {
    index.searched = true;
    index.put(30, 47, 1 << 20);
    index.committer.checkpoint().join();
    index.mergeAll();
    index.put(47, 48, 100);

    index.committer.sweep().join();

    assertThat(index.committedSizes()).containsExactly(47, 1);
  }
}
