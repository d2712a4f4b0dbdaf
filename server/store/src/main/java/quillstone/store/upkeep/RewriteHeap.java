package quillstone.store.upkeep;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IORunnable;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.store.state.MaskedSource;

/**
 * Lends the heap for large rewrites to a node's merges, erasures and exports, in the order in which
 * they ask. Thread-safe.
 */
final class RewriteHeap {
  private static final long POLL_MILLIS = 100;

  /** Only searches with very long timeouts, or slow readers, keep the reserve for longer. */
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ArrayDeque<Thread> waiting = new ArrayDeque<>();
  private final Allowance heap = Allowance.of(HeapShare.MERGES);
  private long lentBytes;

  static long bytesOf(List<MaskedSource> sources) {
    return sources.stream()
        .filter(source -> source.hasIndex() && source.keptVersions() > 0)
        .mapToLong(source -> requireNonNull(source.file().index()).writerBytes())
        .sum();
  }

  /**
   * A cut that keeps at most half of its sources counts half, so two of the largest can run at
   * once. Should each half have all the terms, they take no more than an erasure {@linkplain
   * CutLimit may}.
   */
  static long bytesOfCut(List<MaskedSource> sources) {
    return sources.stream()
        .mapToLong(source -> (long) (bytesOf(List.of(source)) * Math.max(0.5, source.keptShare())))
        .sum();
  }

  /**
   * Waits until so much is free, or all of it is, and until the node's reserve has it too. It holds
   * that for the work.
   */
  void lend(long bytes, long ofBytes, BooleanSupplier unwanted, IORunnable work)
      throws IOException {
    take(bytes, ofBytes, unwanted);
    long endNanos = System.nanoTime() + PATIENCE_NANOS;
    try {
      heap.await(bytes, 0, () -> unwanted.getAsBoolean() || System.nanoTime() - endNanos > 0);
      requireWanted(unwanted);
      work.run();
    } finally {
      heap.release(bytes);
      giveBack(bytes);
    }
  }

  synchronized boolean isAwaited() {
    return !waiting.isEmpty();
  }

  private synchronized void take(long bytes, long ofBytes, BooleanSupplier unwanted) {
    Thread self = Thread.currentThread();
    waiting.add(self);
    try {
      while (!self.equals(waiting.peek()) || (lentBytes > 0 && lentBytes + bytes > ofBytes)) {
        requireWanted(unwanted);
        wait(POLL_MILLIS);
      }
      lentBytes += bytes;
    } catch (InterruptedException e) {
      throw new AlreadyClosedException("the rewrite was interrupted", e);
    } finally {
      waiting.remove(self);
      notifyAll();
    }
  }

  private static void requireWanted(BooleanSupplier unwanted) {
    if (unwanted.getAsBoolean()) {
      throw new AlreadyClosedException("the rewrite is not wanted any more");
    }
  }

  private synchronized void giveBack(long bytes) {
    lentBytes -= bytes;
    notifyAll();
  }
}
