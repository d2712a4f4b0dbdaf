package quillstone.store.upkeep;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.store.state.BufferBudget;

/**
 * What the stores of one node share: a pool of threads for each kind of work, the heap for write
 * buffers, and word of searches. So a further store costs no thread, and merges need no more heap
 * or disk than for one. Thread-safe.
 *
 * <p>No task waits for a pool whose tasks wait for its own, so sharing them cannot deadlock.
 */
public final class StoreCommons implements AutoCloseable {
  private static final ScopedValue<Share> OPENING = ScopedValue.newInstance();
  private static final long IDLE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Together the idle stores do as many rounds of upkeep as about this many busy ones. */
  private static final int IDLE_STORES_AT_FULL_PACE = 4;

  private final Map<String, ScheduledThreadPoolExecutor> pools = new ConcurrentHashMap<>();
  private final AtomicLong lastSearchNanos = Pace.noSearchYet();
  private final RewriteHeap rewriteHeap = new RewriteHeap();
  private final SegmentHeap segmentHeap = new SegmentHeap();
  private final AtomicInteger stores = new AtomicInteger();
  private final BufferBudget buffers;

  public StoreCommons(long bufferBytes) {
    buffers = new BufferBudget(bufferBytes);
  }

  /** One store's part. */
  final class Share {
    private final AtomicInteger workers = new AtomicInteger();
    private volatile long usedNanos = System.nanoTime();

    /** Call {@link #giveBack} once for each. */
    ScheduledThreadPoolExecutor borrow(String name, int threads) {
      if (workers.getAndIncrement() == 0) {
        stores.incrementAndGet();
      }
      return pools.computeIfAbsent(name, _ -> Workers.newPool(name, threads));
    }

    void giveBack() {
      if (workers.decrementAndGet() == 0) {
        stores.decrementAndGet();
      }
    }

    BufferBudget buffers() {
      return buffers;
    }

    SegmentHeap segmentHeap() {
      return segmentHeap;
    }

    RewriteHeap rewriteHeap() {
      return rewriteHeap;
    }

    AtomicLong lastSearchNanos() {
      return lastSearchNanos;
    }

    void noteUse(long nowNanos) {
      // Many threads call it, and would otherwise fight over the line.
      if (nowNanos - usedNanos > IDLE_AFTER_NANOS / 10) {
        usedNanos = nowNanos;
      }
    }

    /** How many times as long its repeated chores may pause now. */
    int slowdown() {
      return System.nanoTime() - usedNanos < IDLE_AFTER_NANOS
          ? 1
          : Math.max(1, stores.get() / IDLE_STORES_AT_FULL_PACE);
    }
  }

  /** Opens a store, whose {@link Workers} and {@link Pace} then draw on these commons. */
  public <T> T open(IOSupplier<T> store) throws IOException {
    return ScopedValue.where(OPENING, new Share()).call(store::get);
  }

  /** For the store that this thread is opening. One that stands alone has so much to itself. */
  public static BufferBudget bufferBudget(long ownBytes) {
    Share share = current();
    return share == null ? new BufferBudget(ownBytes) : share.buffers();
  }

  /** That of the store which this thread is opening, or null for a store that stands alone. */
  static @Nullable Share current() {
    return OPENING.isBound() ? OPENING.get() : null;
  }

  /** Call it once the stores are closed. */
  @Override
  public void close() {
    pools.values().forEach(ScheduledThreadPoolExecutor::shutdown);
  }
}
