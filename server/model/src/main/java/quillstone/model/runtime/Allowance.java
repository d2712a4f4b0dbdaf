package quillstone.model.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that some calls may hold between them. Anything is let in while they are under the
 * limit, so that it never shuts out a large document for good. Thread-safe.
 */
public final class Allowance {
  private final long limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  public Allowance(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public static Allowance of(HeapShare share) {
    return new Allowance(share.bytes());
  }

  /**
   * Takes the bytes, unless the limit is reached by all but {@code exemptBytes} of what is held.
   */
  public boolean tryTake(long bytes, long exemptBytes) {
    long before = heldBytes.getAndUpdate(b -> b - exemptBytes < limitBytes ? b + bytes : b);
    return before - exemptBytes < limitBytes;
  }

  public void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }

  public long heldBytes() {
    return heldBytes.get();
  }
}
