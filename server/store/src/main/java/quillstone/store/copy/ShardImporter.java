package quillstone.store.copy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.store.ShardImport;
import quillstone.store.state.PreparedChange;
import quillstone.store.state.Preparer;
import quillstone.store.state.SegmentBuilder;
import quillstone.store.upkeep.Committer;
import quillstone.store.upkeep.Workers;

/** Builds segments from a peer's pieces as they arrive. The one importing thread owns its state. */
public final class ShardImporter implements ShardImport {
  /** Far more than a piece that ends with the largest document. */
  private static final int MAX_PIECE_BYTES = 256 << 20;

  private final int shard;
  private final Preparer preparer;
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
      Preparer preparer,
      SegmentBuilder builder,
      Committer committer,
      Workers thread,
      Workers analysts) {
    this.shard = shard;
    this.preparer = preparer;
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
    var batch = new ArrayList<CompletableFuture<PreparedChange>>();
    long batchWeight = 0;
    for (Change change : changes) {
      long weight = preparer.weightOf(change);
      if (batchWeight + weight > Preparer.LARGE_WEIGHT) {
        addAndClear(batch);
        batchWeight = 0;
      }
      if (weight > Preparer.LARGE_WEIGHT) {
        preparer.add(List.of(change), builder::add);
      } else {
        batchWeight += weight;
        batch.add(
            change.action() == Action.PUT
                ? analysts.call(() -> preparer.prepare(change))
                : CompletableFuture.completedFuture(preparer.prepare(change)));
      }
    }
    addAndClear(batch);
  }

  private void addAndClear(List<CompletableFuture<PreparedChange>> batch) throws IOException {
    for (CompletableFuture<PreparedChange> prepared : batch) {
      preparer.addPrepared(List.of(prepared.join()), builder::add);
    }
    batch.clear();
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
