package quillstone.engine.store.copy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.engine.analysis.DocumentAnalyzer;
import quillstone.engine.store.state.PreparedChange;
import quillstone.engine.store.state.SegmentBuilder;
import quillstone.engine.store.upkeep.Committer;
import quillstone.engine.store.upkeep.Workers;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.store.ShardImport;

/** Builds segments from a peer's pieces as they arrive. The one importing thread owns its state. */
public final class ShardImporter implements ShardImport {
  /** Far more than a piece that ends with the largest document. */
  private static final int MAX_PIECE_BYTES = 256 << 20;

  /** Changes are analyzed this much at a time. */
  private static final int BATCH_BYTES = 1 << 20;

  private final int shard;
  private final DocumentAnalyzer analyzer;
  private final SegmentBuilder builder;
  private final Committer committer;
  private final Workers thread;
  private final Workers analysts;
  private ByteArrayOutputStream arriving = new ByteArrayOutputStream();
  private @Nullable String arrivingName;
  private int pieces;

  /** Why it cannot finish. What else arrives is then ignored. */
  private @Nullable IOException failure;

  public ShardImporter(
      int shard,
      DocumentAnalyzer analyzer,
      SegmentBuilder builder,
      Committer committer,
      Workers thread,
      Workers analysts) {
    this.shard = shard;
    this.analyzer = analyzer;
    this.builder = builder;
    this.committer = committer;
    this.thread = thread;
    this.analysts = analysts;
  }

  @Override
  public CompletableFuture<Void> write(String name, byte[] bytes) {
    return thread.run(
        () -> {
          if (arrivingName != null && !arrivingName.equals(name)) {
            takePiece(false);
          }
          arrivingName = name;
          if (arriving.size() > MAX_PIECE_BYTES) {
            fail(new IOException("a piece of shard " + shard + " is too large"));
          }
          if (failure == null) {
            arriving.writeBytes(bytes);
          }
        });
  }

  @Override
  public CompletableFuture<Void> finish() {
    return thread
        .call(
            () -> {
              try {
                takePiece(true);
                if (failure != null) {
                  throw failure;
                }
                return builder.finish();
              } finally {
                end();
              }
            })
        .thenCompose(built -> committer.replace(shard, built));
  }

  @Override
  public void abort() {
    thread.execute(this::end);
  }

  private void takePiece(boolean last) {
    if (failure != null) {
      return;
    }
    try {
      ShardPiece piece = ShardPiece.decode(shard, pieces++, arriving.toByteArray());
      arriving = new ByteArrayOutputStream();
      if (piece.last() != last) {
        throw new IOException("the pieces of shard " + shard + " did not all arrive in order");
      }
      add(piece.changes());
    } catch (IOException e) {
      fail(e);
    } catch (RuntimeException | Error e) {
      fail(new IOException("the import of shard " + shard + " failed", e));
    }
  }

  private void add(List<Change> changes) throws IOException {
    for (Iterator<Change> rest = changes.iterator(); rest.hasNext(); ) {
      var batch = new ArrayList<CompletableFuture<PreparedChange>>();
      for (long bytes = 0; rest.hasNext() && bytes < BATCH_BYTES; ) {
        Change change = rest.next();
        bytes += change.body().length;
        batch.add(
            change.action() == Action.PUT
                ? analysts.call(() -> PreparedChange.of(change, analyzer))
                : CompletableFuture.completedFuture(PreparedChange.of(change, analyzer)));
      }
      for (CompletableFuture<PreparedChange> prepared : batch) {
        builder.add(List.of(prepared.join()));
      }
    }
  }

  private void end() {
    fail(new IOException("the import of shard " + shard + " is over"));
  }

  private void fail(IOException cause) {
    failure = failure == null ? cause : failure;
    arriving = new ByteArrayOutputStream();
    builder.discard();
  }
}
