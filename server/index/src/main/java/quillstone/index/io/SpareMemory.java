package quillstone.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * Memory of a {@link BlockPool}'s budget that no section needs, lent for something that can be made
 * again. One thread fills it and then {@linkplain #publish publishes} it, after which any reader
 * with a {@link Lease} may use it until the pool takes it back. Thread-safe.
 */
public final class SpareMemory implements AutoCloseable {
  private static final long RESERVED_BYTES = (long) Integer.MAX_VALUE * Integer.BYTES;
  private static final long FIRST_BYTES = 64 << 10;
  private static final int SUMMED_BYTES = 1 << 20;

  private final BlockPool pool;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment bytes;

  private volatile long size;
  private Runnable withdraw = () -> {};
  private long checksum;

  public SpareMemory(BlockPool pool) {
    this.pool = pool;
    bytes = pool.pages().reserve(RESERVED_BYTES, arena);
  }

  /** Only as much of it may be used as it has {@linkplain #growTo grown to}. It starts as zeros. */
  public MemorySegment bytes() {
    return bytes;
  }

  /** False if the pool cannot spare that much. */
  public boolean growTo(long wanted) {
    return wanted <= size || grow(wanted);
  }

  /** Offers it to the pool, which runs the action once it wants no new reader to begin. */
  public synchronized void publish(Runnable onWithdrawal) {
    withdraw = onWithdrawal;
    checksum = sum();
    pool.lent().add(this);
  }

  /** No reader may be left. */
  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      pool.lent().remove(this);
      arena.close();
      pool.chargeSpare(-size);
    }
  }

  long size() {
    return size;
  }

  synchronized boolean isClosed() {
    return !arena.scope().isAlive();
  }

  synchronized void withdraw() {
    withdraw.run();
  }

  /** Has the pool take it back if it has changed since it was published. */
  void verify() {
    if (hasChanged()) {
      pool.takeBack(this);
    }
  }

  private synchronized boolean hasChanged() {
    return pool.lent().contains(this) && sum() != checksum;
  }

  private long sum() {
    var sum = new CRC32C();
    for (long at = 0; at < size; at += SUMMED_BYTES) {
      sum.update(bytes.asSlice(at, Math.min(SUMMED_BYTES, size - at)).asByteBuffer());
    }
    return sum.getValue();
  }

  /** A small one gets no huge page, most of which it would waste. */
  private synchronized boolean grow(long wanted) {
    long step = wanted <= Pages.HUGE_BYTES / 2 ? FIRST_BYTES : Pages.HUGE_BYTES;
    long end = Math.ceilDiv(wanted, step) * step;
    if (end > RESERVED_BYTES || !pool.canSpare(end - size)) {
      return false;
    }
    pool.chargeSpare(end - size);
    MemorySegment added = bytes.asSlice(size, end - size);
    pool.pages().preferHuge(added, step == Pages.HUGE_BYTES);
    pool.pages().take(added);
    size = end;
    return true;
  }
}
