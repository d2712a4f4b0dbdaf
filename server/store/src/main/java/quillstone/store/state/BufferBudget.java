package quillstone.store.state;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The heap for the write buffers of all a node's stores. Thread-safe.
 *
 * <p>Invariant: once a write has returned, the open buffers are well within it. So whoever waits
 * for room waits for frozen ones, whose flushes have been asked for.
 */
public final class BufferBudget {
  /** Neither readers nor other stores' flushes wake a writer, since that would take its lock. */
  static final long POLL_MILLIS = 5;

  private static final long NEGLIGIBLE_BYTES = 8 << 20;

  private final long totalBytes;
  private final Set<IndexState> stores = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Buffered> sum = new AtomicReference<>(Buffered.NONE);
  private final LingeringBuffers lingering = new LingeringBuffers();
  private final AtomicLong importedBytes = new AtomicLong();
  private final ReentrantLock heavy = new ReentrantLock(/* fair= */ true);

  /** The right to analyze and index the node's one heavy put. */
  final class HeavyTurn implements AutoCloseable {
    private final List<Object> earlier = frozenNow();

    /**
     * Waits until the buffers have room for more than so much, or else until those that were frozen
     * before the turn, as the last heavy put's was, have been flushed. Later puts cannot keep it
     * waiting.
     */
    long grant(long bytes) {
      long granted = bytes + analysisBytes();
      while (held().bytes() + granted > totalBytes) {
        if (stores.isEmpty()
            || (Collections.disjoint(earlier, frozenNow()) && !isHeldUpByReaders())) {
          return Long.MAX_VALUE;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      }
      return granted;
    }

    @Override
    public void close() {
      heavy.unlock();
    }
  }

  /**
   * @param totalBytes tombstones may take a quarter as much again, and {@link LingeringBuffers}
   *     half
   */
  public BufferBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** For the node's {@link SegmentBuilder}s. */
  public AtomicLong importedBytes() {
    return importedBytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  /** What one thread's analysis may be charged for a put. A node has up to 16 such threads. */
  long analysisBytes() {
    return Math.clamp(totalBytes / 16, 1 << 20, 32 << 20);
  }

  Buffered held() {
    return requireNonNull(sum.get());
  }

  LingeringBuffers lingering() {
    return lingering;
  }

  void join(IndexState store) {
    stores.add(store);
  }

  void leave(IndexState store) {
    stores.remove(store);
  }

  /** Notes a change in one store's buffers. */
  void replace(Buffered before, Buffered now) {
    sum.updateAndGet(all -> all.replacing(before, now));
  }

  /** Freezes the largest open buffers until the rest are small enough. Call it under no lock. */
  void freezeExcess() {
    while (held().openBytes() > totalBytes / 4 * 3) {
      stores.stream()
          .max(Comparator.comparingLong(IndexState::openBytes))
          .ifPresent(IndexState::freezeNow);
    }
  }

  /** Tombstones have room of their own, so that a takedown waits for no flush of puts. */
  boolean isFullOfTombstones() {
    Buffered all = held();
    return all.bytes() >= totalBytes && all.tombstoneBytes() >= totalBytes / 4;
  }

  /** Whether puts must wait for readers to let go of flushed buffers. It then asks them to. */
  boolean isHeldUpByReaders() {
    long lingeringBytes = lingering.heapBytes();
    boolean heldUp =
        lingeringBytes > NEGLIGIBLE_BYTES
            && held().bytes() + lingeringBytes >= totalBytes + totalBytes / 2;
    if (heldUp) {
      lingering.recallOldest();
    }
    return heldUp;
  }

  HeavyTurn awaitHeavyTurn() {
    heavy.lock();
    return new HeavyTurn();
  }

  private List<Object> frozenNow() {
    return stores.stream()
        .flatMap(store -> store.frozen().stream())
        .map(FrozenBuffer::name)
        .toList();
  }
}
