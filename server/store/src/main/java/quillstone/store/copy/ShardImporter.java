package quillstone.store.copy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.store.ShardImport;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.PreparedChange;
import quillstone.store.state.Preparer;
import quillstone.store.state.SegmentBuilder;
import quillstone.store.upkeep.Committer;
import quillstone.store.upkeep.Workers;

/** Makes segments of a peer's pieces as they arrive. The one importing thread owns its state. */
public final class ShardImporter implements ShardImport {
  /**
   * The threads of a store's imports.
   *
   * @param checkers read a received segment back, which must not hold up the next one
   */
  public record Threads(Workers importer, Workers analysts, Workers checkers)
      implements AutoCloseable {
    public static Threads start(int analysts) {
      return new Threads(
          new Workers("index-import", 1),
          new Workers("index-apply-import", analysts),
          new Workers("index-import-check", 1));
    }

    /** Completes once every import that was aborted has let go of its files. */
    public CompletableFuture<Void> settled() {
      return importer.run(() -> {});
    }

    @Override
    public void close() {
      importer.close();
      analysts.close();
      checkers.close();
    }
  }

  private final ShardSet shards;
  private final Preparer preparer;
  private final SegmentFiles files;
  private final SegmentBuilder builder;
  private final Committer committer;
  private final Threads threads;
  private final List<CompletableFuture<SegmentFile>> received = new ArrayList<>();
  private SegmentFiles.@Nullable Draft arriving;
  private int pieces;
  private boolean whole;

  /** Why it cannot finish. What else arrives is then ignored. */
  private @Nullable IOException failure;

  public ShardImporter(
      ShardSet shards,
      Preparer preparer,
      SegmentFiles files,
      SegmentBuilder builder,
      Committer committer,
      Threads threads) {
    this.shards = shards;
    this.preparer = preparer;
    this.files = files;
    this.builder = builder;
    this.committer = committer;
    this.threads = threads;
  }

  @Override
  public CompletableFuture<Void> write(byte[] piece) {
    return step(() -> take(ShardPiece.decode(shards, pieces++, piece))).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> finish() {
    // The importing thread must not wait for the checks, since other imports need it.
    return step(() -> received.toArray(CompletableFuture<?>[]::new))
        .thenCompose(checks -> CompletableFuture.allOf(checks).exceptionally(_ -> null))
        .thenCompose(_ -> step(this::collect))
        .thenCompose(built -> committer.replace(shards, built));
  }

  @Override
  public void abort() {
    threads.importer.execute(this::end);
  }

  /** No merge may follow on a small disk, so even small segments are packed. */
  private <T> CompletableFuture<T> step(IOSupplier<T> work) {
    return threads.importer.call(
        () -> {
          try {
            if (failure == null) {
              return IndexFolder.packingTightly(work);
            }
          } catch (IOException e) {
            fail(e);
          } catch (RuntimeException | Error e) {
            fail(new IOException("the import of shards " + shards + " failed", e));
          }
          throw requireNonNull(failure);
        });
  }

  /** Says whether it was the last. */
  private boolean take(ShardPiece piece) throws IOException {
    received.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    switch (piece.kind()) {
      case LOOSE_VERSIONS -> add(piece.changes());
      case PART_OF_SEGMENT -> append(piece);
      case END_OF_SEGMENT -> {
        append(piece);
        received.add(threads.checkers.call(requireNonNull(arriving)::finish));
        arriving = null;
      }
      case END_OF_EXPORT -> whole = true;
    }
    return whole;
  }

  private void append(ShardPiece piece) throws IOException {
    if (arriving == null) {
      arriving = files.draft();
    }
    arriving.stream().write(piece.bytes(), 0, piece.length());
  }

  private List<MaskedSource> collect() throws IOException {
    var built = new ArrayList<MaskedSource>();
    received.forEach(file -> built.add(MaskedSource.of(file.join())));
    if (!whole || !shards.containsAll(ShardSet.unionOf(built, MaskedSource::shards))) {
      throw new IOException("what has arrived is not all of shards " + shards + " and no other");
    }
    built.addAll(builder.finish());
    received.clear();
    end();
    return built;
  }

  private void add(List<Change> changes) throws IOException {
    var heavy = new ConcurrentLinkedQueue<Change>();
    CompletableFuture.allOf(
            Preparer.piecesOf(changes).stream()
                .map(
                    piece ->
                        threads.analysts.run(
                            () -> heavy.addAll(preparer.addLight(piece, this::build))))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    for (Change put : heavy) {
      preparer.add(put, this::build);
    }
  }

  /** The analysts take turns at the builder, while the importing thread waits for them all. */
  private synchronized void build(List<PreparedChange> changes) throws IOException {
    var _ =
        IndexFolder.packingTightly(
            () -> {
              builder.add(changes);
              return changes;
            });
  }

  private void end() {
    fail(new IOException("the import of shards " + shards + " is over"));
  }

  /** Nothing of the import is in the folder once this returns. */
  private void fail(IOException cause) {
    failure = failure == null ? cause : failure;
    builder.discard();
    for (CompletableFuture<SegmentFile> file : received) {
      // One that could not be read back has been released already.
      var _ = file.thenCompose(ShardImporter::remove).exceptionally(_ -> null).join();
    }
    received.clear();
    if (arriving != null) {
      arriving.abandon();
      arriving = null;
    }
  }

  private static CompletableFuture<Void> remove(SegmentFile file) {
    file.release();
    return file.removed();
  }
}
