package quillstone.model.runtime;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory that some calls may hold between them. Anything is let in while they are under the
 * limit, so that it never shuts out a large document for good. Thread-safe.
 */
public final class Allowance {
  private final long limitBytes;
  private final @Nullable HeapAccount account;
  private final AtomicLong heldBytes = new AtomicLong();

  /** One that keeps its room however crowded the heap is. */
  public Allowance(long limitBytes) {
    this(limitBytes, null);
  }

  /** One that has less while the account is crowded, and then lets in nothing that passes that. */
  public Allowance(long limitBytes, @Nullable HeapAccount account) {
    this.limitBytes = limitBytes;
    this.account = account;
  }

  public static Allowance of(HeapShare share) {
    return new Allowance(share.bytes(), HeapAccount.OF_PROCESS);
  }

  /**
   * Takes the bytes, unless the limit is reached by all but {@code exemptBytes} of what is held.
   */
  public boolean tryTake(long bytes, long exemptBytes) {
    if (account != null
        && account.isCrowded()
        && heldBytes() + bytes > account.roomOf(limitBytes)) {
      return false;
    }
    long before = heldBytes.getAndUpdate(b -> b - exemptBytes < limitBytes ? b + bytes : b);
    return before - exemptBytes < limitBytes;
  }

  /** Takes the bytes for work that can do without, and so only while half of the room is free. */
  public boolean tryTakeSpare(long bytes) {
    return tryTake(bytes, -limitBytes / 2);
  }

  public void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }

  public long heldBytes() {
    return heldBytes.get();
  }
}
