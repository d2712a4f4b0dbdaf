package quillstone.index.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.RowsFiles;
import quillstone.index.state.Derived;
import quillstone.index.state.Ledger;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.RedactedFailure;
import quillstone.postings.LiveRows;

/**
 * Keeps a file of rows for each packed segment of the derived index, so that the next start need
 * not analyze its documents. One thread does it all, holds no lock, and is waited for only by
 * erasures.
 */
public final class Saver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Saver.class);
  private static final Duration PAUSE = Duration.ofSeconds(10);

  /** A node that gains this many in one pause is being loaded, and its segments will not last. */
  private static final int BULK_DOCUMENTS = 50_000;

  private final Ledger ledger;
  private final Derived derived;
  private final RowsFiles files;
  private final IOSupplier<Disk.Space> space;
  private final Pace pace;
  private final long largeNode;
  private final Workers thread = new Workers("index-save", 1);

  /** Until then, a file may be on its way to a segment. */
  private final CompletableFuture<Void> read;

  private long documents;

  public Saver(
      Ledger ledger,
      Derived derived,
      RowsFiles files,
      IOSupplier<Disk.Space> space,
      Pace pace,
      long largeNode) {
    this.largeNode = largeNode;
    this.ledger = ledger;
    this.derived = derived;
    this.files = files;
    this.space = space;
    this.pace = pace;
    read = derived.loaded();
    thread.repeat(PAUSE, this::round);
  }

  /** Completes once no file has anything of a document that was dead at the call. */
  public CompletableFuture<Void> purge() {
    return read.thenCompose(_ -> thread.run(() -> save(derived.packed(), true)));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void round() throws IOException {
    if (!read.isDone()) {
      return;
    }
    List<LiveRows> segments = derived.packed();
    long before = documents;
    documents = documentsIn(segments);
    if (documents - before < BULK_DOCUMENTS) {
      save(segments, false);
    } else {
      makeWay();
    }
  }

  private void makeWay() throws IOException {
    if (spareBytes() < 0 && !files.names().isEmpty()) {
      LOG.warn("The disk is nearly full. Saved rows make way, and the next start will be slow.");
      files.keepOnly(List.of());
    }
  }

  /** Leaves each segment with a file that is good enough, or with none. */
  private void save(List<LiveRows> segments, boolean onlyLive) throws IOException {
    makeWay();
    boolean withPostings = documentsIn(segments) >= largeNode;
    for (LiveRows rows : segments) {
      // A file is smaller than its segment. The rest keeps it from being removed again at once.
      if (!isSaved(rows, onlyLive, withPostings) && spareBytes() > rows.segment().bytesUsed()) {
        tryToWrite(rows, withPostings);
      }
    }
    files.keepOnly(segments.stream().filter(rows -> isSaved(rows, onlyLive, false)).toList());
  }

  private static long documentsIn(List<LiveRows> segments) {
    return segments.stream().mapToLong(LiveRows::count).sum();
  }

  private boolean isSaved(LiveRows rows, boolean onlyLive, boolean withPostings) {
    RowsFiles.Saved file = files.of(rows.segment());
    // Documents never come back to life, so it is enough to count them.
    return file != null
        && (!onlyLive || file.documents() == rows.count())
        && (!withPostings || file.hasPostings());
  }

  private void tryToWrite(LiveRows rows, boolean withPostings) {
    try {
      var _ =
          pace.run(
              () -> 0,
              () -> {
                files.write(rows, withPostings);
                return rows;
              });
    } catch (AlreadyClosedException e) {
      throw e;
    } catch (IOException | IllegalStateException e) {
      // A segment that has been merged away is closed, and its successor will be saved instead.
      if (rows.segment().isOpen()) {
        LOG.warn(
            "Could not save rows, which will slow the next start: {}", RedactedFailure.describe(e));
      }
    }
  }

  /**
   * What is free beyond twice the reserve and a merge of the largest shard. So these files are gone
   * before the node would refuse a put or put off a merge.
   */
  private long spareBytes() throws IOException {
    long merging =
        ledger.peek().shards().stream()
            .mapToLong(shard -> MergeRoom.neededBytes(shard.segments()))
            .max()
            .orElse(0);
    Disk.Space now = space.get();
    return now.freeBytes() - 2 * now.reserveBytes() - merging;
  }
}
