package quillstone.store.copy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.store.ShardExport.Piece;

/** Hands an export's pieces from the thread that makes them to its one reader. Thread-safe. */
final class PieceQueue {
  /** A segment's positions come in bursts of 4 MB, between which the reader would have nothing. */
  private static final int AHEAD_BYTES = 4 << 20;

  private static final long POLL_MILLIS = 100;

  private final BooleanSupplier stopping;
  private final ArrayDeque<Piece> ready = new ArrayDeque<>();
  private long readyBytes;
  private @Nullable CompletableFuture<Piece> awaited;
  private @Nullable Throwable failure;

  PieceQueue(BooleanSupplier stopping) {
    this.stopping = stopping;
  }

  /** Blocks while the reader is behind, and fails once the queue has. */
  synchronized void put(Piece piece) throws IOException {
    while (!hasFailed() && readyBytes >= AHEAD_BYTES) {
      try {
        wait(POLL_MILLIS);
      } catch (InterruptedException e) {
        fail(e);
      }
    }
    if (hasFailed()) {
      throw new IOException("the export is over", failure);
    }
    CompletableFuture<Piece> reader = awaited;
    awaited = null;
    if (reader == null) {
      ready.add(piece);
      readyBytes += piece.bytes().length;
    } else {
      reader.complete(piece);
    }
  }

  synchronized CompletableFuture<Piece> take() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (ready.isEmpty()) {
      awaited = new CompletableFuture<>();
      return awaited;
    }
    readyBytes -= ready.element().bytes().length;
    notifyAll();
    return CompletableFuture.completedFuture(ready.remove());
  }

  synchronized void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
    ready.clear();
    notifyAll();
    if (awaited != null) {
      awaited.completeExceptionally(failure);
    }
  }

  synchronized boolean hasFailed() {
    return failure != null || stopping.getAsBoolean();
  }
}
