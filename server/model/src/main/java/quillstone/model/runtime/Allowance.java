package quillstone.model.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that some calls may hold between them, as a row of {@link HeapShare} or a part of one.
 * Beyond its own part it borrows from the {@link HeapAccount}'s reserve. Thread-safe.
 *
 * <p>Work that can be refused <em>tries</em> to take its bytes. Work that can be put off looks at
 * {@link #roomBytes} and then {@linkplain #take takes} them. The rest {@linkplain #await waits}.
 */
public final class Allowance {
  private final long limitBytes;
  private final long ownBytes;
  private final @Nullable HeapShare share;
  private final HeapAccount account;
  private final AtomicLong heldBytes = new AtomicLong();

  /** The least that it has held since the reserve last covered a loan. Threads may race on it. */
  private volatile long coveredBytes;

  /** One that never borrows, for bytes that a row counts already or has as its own. */
  public Allowance(long limitBytes) {
    this.limitBytes = limitBytes;
    ownBytes = Long.MAX_VALUE;
    share = null;
    account = HeapAccount.OF_PROCESS;
  }

  /** It has as much of the row's own part as its limit is of the row's most. */
  public Allowance(HeapShare share, long limitBytes, HeapAccount account) {
    this.limitBytes = limitBytes;
    this.ownBytes = share.ownOf(limitBytes);
    this.share = share;
    this.account = account;
  }

  public static Allowance of(HeapShare share) {
    return of(share, share.bytes());
  }

  public static Allowance of(HeapShare share, long limitBytes) {
    return new Allowance(share, limitBytes, HeapAccount.OF_PROCESS);
  }

  /**
   * Takes the bytes, unless the reserve lacks them or the limit is reached already. So the limit
   * never shuts out a large document for good.
   *
   * @param exemptBytes what the caller holds, which does not count against it
   */
  public boolean tryTake(long bytes, long exemptBytes) {
    long before = heldBytes.getAndUpdate(b -> b - exemptBytes < limitBytes ? b + bytes : b);
    return before - exemptBytes < limitBytes && keepIfCovered(before, bytes, exemptBytes);
  }

  /** The same, but only if the bytes themselves are within the limit too. */
  public boolean tryFit(long bytes, long callersBytes) {
    long before = heldBytes.getAndUpdate(b -> b + bytes <= limitBytes ? b + bytes : b);
    return before + bytes <= limitBytes && keepIfCovered(before, bytes, callersBytes);
  }

  /** The same with no regard to the limit, for a caller that keeps that in another way. */
  public boolean tryBorrow(long bytes, long callersBytes) {
    return keepIfCovered(heldBytes.getAndAdd(bytes), bytes, callersBytes);
  }

  /** Takes the bytes for work that can do without, and so only while half of the room is free. */
  public boolean tryTakeSpare(long bytes) {
    return tryTake(bytes, -limitBytes / 2);
  }

  /** Counts bytes that are in the heap already, whatever the room. A negative number releases. */
  public void take(long bytes) {
    var _ = borrow(heldBytes.getAndAdd(bytes), bytes);
  }

  /**
   * Takes the bytes with no regard to the limit, and blocks until others have made room for them in
   * the reserve. It holds them however the wait ends.
   *
   * @param mustEnd is asked every few milliseconds
   */
  public void await(long bytes, long callersBytes, BooleanSupplier mustEnd) {
    long loanBytes = borrow(heldBytes.getAndAdd(bytes), bytes);
    if (loanBytes > 0 && account.freeBytes() < 0) {
      account.awaitCover(loanBytes, callersBytes, mustEnd);
    }
  }

  public void release(long bytes) {
    take(-bytes);
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  public long limitBytes() {
    return limitBytes;
  }

  /**
   * What it may hold at present: its limit, or as little as its own part if others have the rest.
   */
  public long roomBytes() {
    return ownBytes >= limitBytes
        ? limitBytes
        : Math.clamp(Math.max(ownBytes, heldBytes()) + account.freeBytes(), ownBytes, limitBytes);
  }

  private boolean keepIfCovered(long before, long bytes, long callersBytes) {
    long loanBytes = borrow(before, bytes);
    if (loanBytes <= 0) {
      return true;
    }
    if (account.covers(loanBytes, Math.max(0, callersBytes))) {
      coveredBytes = before + bytes;
      return true;
    }
    // Large items that came before the shortage must not leave small ones without any room.
    if (before + bytes <= coveredBytes + ownBytes) {
      return true;
    }
    release(bytes);
    return false;
  }

  /** Every change of what is held passes here, so the loans add up in whatever order they come. */
  private long borrow(long before, long bytes) {
    long loanBytes = Math.max(before + bytes, ownBytes) - Math.max(before, ownBytes);
    if (loanBytes != 0 && share != null) {
      account.lend(share, loanBytes);
      if (before + bytes < coveredBytes) {
        coveredBytes = before + bytes;
      }
    }
    return loanBytes;
  }
}
