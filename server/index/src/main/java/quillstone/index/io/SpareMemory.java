package quillstone.index.io;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lends the part of a {@link BlockPool}'s budget that no segment needs, for whatever only makes
 * searches faster. A miss costs more than any such thing gains, so segments come first.
 * Thread-safe.
 */
public final class SpareMemory {
  private final BlockPool pool;
  private final AtomicLong lentBytes = new AtomicLong();

  SpareMemory(BlockPool pool) {
    this.pool = pool;
  }

  /**
   * Charges the budget, if that leaves room for all the segments and for a merge's result. It looks
   * at each of them, so take a MB or more at a time.
   */
  public synchronized boolean tryTake(long bytes) {
    boolean spare = pool.hasRoomFor(bytes + pool.lackingBytes() + pool.budgetBytes() / 4);
    if (spare) {
      charge(bytes);
    }
    return spare;
  }

  public void giveBack(long bytes) {
    charge(-bytes);
  }

  /** Whether segments need what has been lent. Borrowers must ask about once a second. */
  public boolean isWantedBack() {
    return !pool.hasRoomFor(pool.lackingBytes());
  }

  public long lentBytes() {
    return lentBytes.get();
  }

  private void charge(long bytes) {
    lentBytes.addAndGet(bytes);
    pool.charge(bytes);
  }
}
