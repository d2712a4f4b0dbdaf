package quillstone.store.upkeep;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import quillstone.store.disk.SegmentFiles;

/**
 * The heap that the open segments of all a node's stores take. Writes to a thousand collections can
 * fill it while none has many. Thread-safe.
 */
final class SegmentHeap {
  private static final long STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Set<SegmentFiles> stores = ConcurrentHashMap.newKeySet();
  private volatile long countedNanos = System.nanoTime();
  private volatile long bytes;

  void add(SegmentFiles store) {
    stores.add(store);
  }

  void remove(SegmentFiles store) {
    stores.remove(store);
  }

  /** As of a moment ago. */
  long bytes() {
    long nowNanos = System.nanoTime();
    if (nowNanos - countedNanos > STALE_NANOS) {
      countedNanos = nowNanos;
      bytes = stores.stream().mapToLong(SegmentFiles::heapBytes).sum();
    }
    return bytes;
  }
}
