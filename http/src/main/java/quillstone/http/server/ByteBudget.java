package quillstone.http.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that large responses hold at once. Thread-safe. */
final class ByteBudget {
  private final String what;
  private final long capacity;
  private final AtomicLong held = new AtomicLong();

  ByteBudget(String what, long capacity, MeterRegistry meters) {
    this.what = what;
    this.capacity = capacity;
    meters.gauge("quillstone.http.bytes.in.flight", Tags.of("of", what), held);
  }

  long capacity() {
    return capacity;
  }

  /** Takes the bytes, or throws a 429. */
  void take(long bytes) {
    if (held.addAndGet(bytes) > capacity) {
      giveBack(bytes);
      throw ApiException.overloaded(
          "this node holds its limit of " + capacity + " bytes of " + what + ": try again shortly");
    }
  }

  void giveBack(long bytes) {
    held.addAndGet(-bytes);
  }
}
