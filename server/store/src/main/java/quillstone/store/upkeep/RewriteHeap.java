package quillstone.store.upkeep;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IORunnable;
import quillstone.store.state.MaskedSource;

/**
 * Lends the heap for large rewrites to a node's merges, erasures and exports, in the order in which
 * they ask. Thread-safe.
 */
final class RewriteHeap {
  private static final long POLL_MILLIS = 100;

  private final ArrayDeque<Thread> waiting = new ArrayDeque<>();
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

  /** Waits until so much is free, or all of it is, and holds that for the work. */
  void lend(long bytes, long ofBytes, BooleanSupplier unwanted, IORunnable work)
      throws IOException {
    take(bytes, ofBytes, unwanted);
    try {
      work.run();
    } finally {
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
        if (unwanted.getAsBoolean()) {
          throw new AlreadyClosedException("the rewrite is not wanted any more");
        }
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

  private synchronized void giveBack(long bytes) {
    lentBytes -= bytes;
    notifyAll();
  }
}
