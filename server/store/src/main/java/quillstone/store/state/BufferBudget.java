package quillstone.store.state;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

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

  /** The log waits behind a heavy put, and a node's peers take 30 s for a stall. */
  private static final long HEAVY_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Allowance heap;
  private final Allowance heavyHeap =
      Allowance.of(HeapShare.HEAVY_PUT, HeapAccount.OF_PROCESS.plan().heaviestPutBytes());
  private final Set<IndexState> stores = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Buffered> sum = new AtomicReference<>(Buffered.NONE);
  private final LingeringBuffers lingering;
  private final Allowance importedBytes;
  private final ReentrantLock heavy = new ReentrantLock(/* fair= */ true);

  /** The right to analyze and index the node's one heavy put. */
  final class HeavyTurn implements AutoCloseable {
    private final List<Object> earlier = frozenNow();
    private final long endNanos = System.nanoTime() + HEAVY_PATIENCE_NANOS;

    /**
     * Waits until the buffers have room for more than so much, or else until those that were frozen
     * before the turn, as the last heavy put's was, have been flushed. Later puts cannot keep it
     * waiting. It also waits for the node's reserve, which large searches and merges may have.
     */
    long grant(long bytes) {
      long granted = bytes + analysisBytes();
      // The meter takes every word for a new one, and the coordinator has checked the real figure.
      long earlierBytes = heavyHeap.heldBytes();
      long moreBytes = Math.min(granted, heavyHeap.limitBytes()) - earlierBytes;
      heavyHeap.await(moreBytes, earlierBytes, () -> System.nanoTime() - endNanos > 0);
      while (held().bytes() + granted > totalBytes()
          && !stores.isEmpty()
          && (!Collections.disjoint(earlier, frozenNow()) || isHeldUpByReaders())) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      }
      return granted;
    }

    @Override
    public void close() {
      heavyHeap.release(heavyHeap.heldBytes());
      heavy.unlock();
    }
  }

  /**
   * @param totalBytes tombstones may take a quarter as much again, and {@link LingeringBuffers}
   *     half
   */
  public BufferBudget(long totalBytes) {
    heap = Allowance.of(HeapShare.WRITE_BUFFERS, totalBytes);
    lingering = new LingeringBuffers(Allowance.of(HeapShare.WRITE_BUFFERS, totalBytes / 2));
    importedBytes = Allowance.of(HeapShare.IMPORTS, totalBytes / 2);
  }

  /** For the node's {@link SegmentBuilder}s. */
  public Allowance importedBytes() {
    return importedBytes;
  }

  /**
   * What the buffers may hold at present. When the node's reserve runs short, it falls no faster
   * than the open ones are frozen, which keeps the invariant.
   */
  long totalBytes() {
    return Math.min(heap.limitBytes(), Math.max(heap.roomBytes(), held().openBytes() / 3 * 4));
  }

  /** What one thread's analysis may be charged for a put. A node has up to 16 such threads. */
  long analysisBytes() {
    return Math.clamp(totalBytes() / 16, 1 << 20, 32 << 20);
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
    heap.take(now.bytes() - before.bytes());
  }

  /** Freezes the largest open buffers until the rest are small enough. Call it under no lock. */
  void freezeExcess() {
    while (held().openBytes() > heap.roomBytes() / 4 * 3) {
      stores.stream()
          .max(Comparator.comparingLong(IndexState::openBytes))
          .ifPresent(IndexState::freezeNow);
    }
  }

  /** Gives back what others need of the node's reserve, though no write comes. */
  void tidy() {
    freezeExcess();
    var _ = lingering.heapBytes();
  }

  /** Tombstones have room of their own, so that a takedown waits for no flush of puts. */
  boolean isFullOfTombstones() {
    Buffered all = held();
    return all.bytes() >= heap.limitBytes() && all.tombstoneBytes() >= heap.limitBytes() / 4;
  }

  /** Whether puts must wait for readers to let go of flushed buffers. It then asks them to. */
  boolean isHeldUpByReaders() {
    long lingeringBytes = lingering.heapBytes();
    boolean heldUp =
        lingeringBytes > NEGLIGIBLE_BYTES
            && held().bytes() + lingeringBytes >= totalBytes() / 2 * 3;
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
