package quillstone.engine.store.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.store.disk.IndexFolder;
import quillstone.engine.store.disk.Manifest;
import quillstone.engine.store.disk.SegmentFile;
import quillstone.engine.store.disk.SegmentFiles;
import quillstone.engine.store.state.Catalog;
import quillstone.engine.store.state.FieldTotals;
import quillstone.engine.store.state.FrozenBuffer;
import quillstone.engine.store.state.IndexSnapshot;
import quillstone.engine.store.state.IndexState;
import quillstone.engine.store.state.MaskedSource;
import quillstone.engine.store.state.Rewrite;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;

/**
 * Changes the set of shards, and writes the manifest. Its one thread owns its state.
 *
 * <p>Invariant: the manifest is one snapshot, with its buffers flushed, plus any shards that came
 * and went since. If it masked a document whose successor is only in a buffer, a crash would leave
 * the id without a version that was acknowledged long ago.
 */
public final class Committer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Committer.class);

  private static final long WORTH_A_SEGMENT_BYTES = 16 << 20;

  private final Archive archive;
  private final IndexState state;
  private final SegmentFiles files;
  private final Workers thread = new Workers("index-commit", 1);

  /** The segments that the manifest on disk may name. Each is retained. */
  private final Set<SegmentFile> durable = new HashSet<>();

  /** What the next manifest says. Coming and going shards edit it, and so need no flush. */
  private Catalog committed;

  private boolean written;
  private long changesAtSweep;
  private volatile Consumer<ShardSet> onLoss = _ -> {};

  /** The state must hold what the manifest names, and nothing else. */
  Committer(Archive archive, IndexState state, SegmentFiles files, Duration sweepPause) {
    this.archive = archive;
    this.state = state;
    this.files = files;
    committed = state.peek().keeping(MaskedSource::isFile);
    retainForManifest(committed);
    thread.repeat(sweepPause, this::sweepNow);
  }

  public void onLoss(Consumer<ShardSet> listener) {
    onLoss = listener;
  }

  public CompletableFuture<Void> create(ShardSet shards) {
    return thread.run(
        () -> {
          edit(ShardSet.EMPTY, new Catalog(shards.minus(committed.held()), List.of()));
          write();
        });
  }

  public CompletableFuture<Void> drop(ShardSet shards) {
    return thread.run(
        () -> {
          edit(shards, Catalog.EMPTY);
          write();
        });
  }

  /** Durably holds the shard in place of whatever was held of it. It takes over the files. */
  public CompletableFuture<Void> replace(int shard, List<MaskedSource> built) {
    var added = new Catalog(ShardSet.of(shard), built);
    return thread.run(
        () -> {
          try {
            retainForManifest(added);
            edit(added.held(), added);
          } catch (RuntimeException | InternalError e) {
            added.files().forEach(SegmentFile::retire);
            added.files().forEach(SegmentFile::release);
            throw e;
          }
          try {
            write();
          } catch (IOException e) {
            // It now shows versions that are in no log and that a crash may take back.
            giveUp(added.held());
            throw e;
          }
        });
  }

  /** Makes durable all that had been applied. */
  public CompletableFuture<Void> checkpoint() {
    return thread.run(this::commitLatest);
  }

  /** Commits if that gains enough, as it does by itself after each pause. */
  CompletableFuture<Void> sweep() {
    return thread.run(this::sweepNow);
  }

  /** Stops holding the shards of a damaged file, and reports them. Any thread may call it. */
  void lose(SegmentFile damaged, Exception cause) {
    thread.start(() -> loseNow(damaged, cause));
  }

  @Override
  public void close() {
    thread.close();
  }

  /**
   * The sources of a merge stay on the disk until a commit, and an idle node is asked for none. A
   * flush that a commit has named need not be made again from the log after a crash. But while
   * writes come, a commit makes a small segment, whose merge would call for the next commit. So
   * small gains then wait for the log's checkpoint.
   */
  private void sweepNow() throws IOException {
    long changes = state.changeCount();
    boolean idle = changes == changesAtSweep;
    changesAtSweep = changes;
    Catalog latest = state.peek();
    long gainedBytes =
        bytesFreedBy(latest)
            + latest.files().stream()
                .filter(file -> !durable.contains(file))
                .mapToLong(SegmentFile::bytes)
                .sum();
    if (gainedBytes > (idle ? 0 : WORTH_A_SEGMENT_BYTES)) {
      commitLatest();
    }
  }

  private void commitLatest() throws IOException {
    IndexState.CommitPoint point = state.freezeAndPin();
    // The pin also keeps the files of later flushes, even if they are merged away meanwhile.
    try (IndexSnapshot snapshot = point.snapshot()) {
      Catalog latest = snapshot.catalog();
      // Only a commit lets the sources of merges go, so a full disk must not keep it from flushing.
      boolean gainsRoom = bytesFreedBy(latest) > state.bufferedBytes();
      for (FrozenBuffer buffer : point.frozen()) {
        IOSupplier<Rewrite> flush = () -> buffer.flush(files, state);
        latest = (gainsRoom ? IndexFolder.borrowingFloor(flush) : flush.get()).applyTo(latest);
      }
      latest = latest.keeping(MaskedSource::isFile);
      retainForManifest(latest);
      written &= latest.equals(committed);
      committed = latest;
    }
    write();
  }

  private long bytesFreedBy(Catalog next) {
    return durable.stream()
        .filter(file -> next.maskOf(file) == null)
        .mapToLong(SegmentFile::bytes)
        .sum();
  }

  private void edit(ShardSet dropped, Catalog added) {
    state.replace(dropped, added, FieldTotals.of(archive, added.sources()));
    committed =
        committed.without(dropped, System.currentTimeMillis()).with(added.held(), added.sources());
    written = false;
  }

  private void write() throws IOException {
    if (!written) {
      var entries = committed.sources().stream().map(MaskedSource::entry).toList();
      new Manifest(archive, committed.held(), entries).write(files.folder());
      written = true;
    }
    Set<SegmentFile> named = Set.copyOf(committed.files());
    durable.stream().filter(file -> !named.contains(file)).forEach(SegmentFile::release);
    durable.retainAll(named);
  }

  private void loseNow(SegmentFile damaged, Exception cause) throws IOException {
    MaskedSource masked = state.peek().maskOf(damaged);
    if (masked != null) {
      LOG.error(
          "{} is damaged, and this node no longer holds shards {}",
          damaged.name(),
          masked.shards(),
          cause);
      giveUp(masked.shards());
      write();
    }
  }

  private void giveUp(ShardSet shards) {
    edit(shards, Catalog.EMPTY);
    onLoss.accept(shards);
  }

  private void retainForManifest(Catalog catalog) {
    catalog.files().stream().filter(durable::add).forEach(SegmentFile::retain);
  }
}
