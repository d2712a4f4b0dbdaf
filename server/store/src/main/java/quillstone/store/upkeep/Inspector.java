package quillstone.store.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.runtime.RedactedFailure;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.SegmentFile;
import quillstone.store.state.IndexState;

/**
 * Decides which of a running index's segments are damaged. Bytes that were read and are wrong are
 * damage. A read that fails is made again until it works or proves a bad sector. Thread-safe.
 */
public final class Inspector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Inspector.class);

  /** A read that has failed is made again for so many blocks. */
  private static final int STEP_BLOCKS = 256;

  private record Spot(int fromBlock, int toBlock, ReadFailure failure) {}

  private final IndexState state;
  private final IndexFolder folder;
  private final Committer committer;
  private final Duration patience;
  private final Workers thread = new Workers("index-inspect", 1);
  private final Runnable beginRetries;

  /** The first place in each file that could not be read. The files are not retained. */
  private final Map<SegmentFile, Spot> unreadable = new ConcurrentHashMap<>();

  Inspector(IndexState state, IndexFolder folder, Committer committer, Duration patience) {
    this.state = state;
    this.folder = folder;
    this.committer = committer;
    this.patience = patience;
    beginRetries =
        thread.repeatOnceNeeded(
            ReadFailure.pause(patience), () -> unreadable.forEach(this::readAgain));
  }

  /** The names of the segments that cannot be read at present. */
  public List<String> unreadable() {
    return unreadable.keySet().stream().map(SegmentFile::name).sorted().toList();
  }

  /** Like {@link SegmentFile#verify}, and acts on what it finds. The caller retains the file. */
  void verify(SegmentFile file, int fromBlock, int toBlock) throws IOException {
    for (int from = fromBlock; from < toBlock; from += STEP_BLOCKS) {
      int to = Math.min(toBlock, from + STEP_BLOCKS);
      try {
        file.verify(from, to);
      } catch (CorruptSectionException e) {
        committer.lose(file, e);
        throw e;
      } catch (IOException e) {
        var spot = new Spot(from, to, new ReadFailure(folder, file.name(), patience));
        if (unreadable.putIfAbsent(file, spot) == null) {
          LOG.warn("{} is unreadable for now: {}", file.name(), RedactedFailure.describe(e));
          beginRetries.run();
        }
        throw e;
      }
    }
  }

  /** Takes a reference to the file if the index still has it, and says whether it did. */
  boolean tryRetain(SegmentFile file) {
    try (var snapshot = state.pin()) {
      boolean present = snapshot.catalog().maskOf(file) != null;
      if (present) {
        file.retain();
      }
      return present;
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void readAgain(SegmentFile file, Spot spot) {
    if (!tryRetain(file)) {
      unreadable.remove(file);
      return;
    }
    try {
      verify(file, spot.fromBlock, spot.toBlock);
      unreadable.remove(file);
      LOG.info("{} can be read again", file.name());
    } catch (IOException e) {
      if (spot.failure.again(e) == ReadFailure.Verdict.BAD_SECTOR) {
        committer.lose(file, e);
      }
    } catch (CorruptSectionException _) {
      // It has been reported.
    } finally {
      file.release();
    }
  }
}
