package quillstone.replication.coordinator;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a coordinator's calls may hold between them. Anything is let in while they are
 * under the limit, so that it never shuts out a large document for good. Thread-safe.
 */
final class Allowance {
  private final long limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  Allowance(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Takes the bytes, unless the limit is reached by all but {@code exemptBytes} of what is held.
   */
  boolean tryTake(long bytes, long exemptBytes) {
    long before = heldBytes.getAndUpdate(b -> b - exemptBytes < limitBytes ? b + bytes : b);
    return before - exemptBytes < limitBytes;
  }

  void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }

  long heldBytes() {
    return heldBytes.get();
  }
}
