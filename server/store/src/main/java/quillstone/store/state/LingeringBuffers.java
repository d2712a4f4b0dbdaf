package quillstone.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import quillstone.model.runtime.Allowance;

/**
 * Accounts for write buffers that have been flushed, but that open snapshots keep in the heap. In a
 * load, each slow reader would otherwise hold a whole set of buffers of its own. Thread-safe.
 */
final class LingeringBuffers {
  /** Puts wait this long for a reader, so that no search with an ordinary deadline is recalled. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A buffer that the snapshots of these epochs, and of those between, may show. */
  private record Flushed(IndexState store, long heapBytes, long firstEpoch, long lastEpoch) {
    boolean isShownIn(Ended ended) {
      return store.equals(ended.store)
          && firstEpoch <= ended.epoch.number()
          && ended.epoch.number() <= lastEpoch;
    }
  }

  private record Ended(IndexState store, Epoch epoch, long nanos) {}

  private final Allowance heap;
  private final List<Flushed> buffers = new ArrayList<>();

  /** Those that have ended and may still have readers, oldest first. */
  private final List<Ended> epochs = new ArrayList<>();

  LingeringBuffers(Allowance heap) {
    this.heap = heap;
  }

  synchronized void noteEnded(IndexState store, Epoch epoch) {
    epochs.add(new Ended(store, epoch, System.nanoTime()));
    forgetUnread();
  }

  synchronized void add(IndexState store, FrozenBuffer buffer, long lastEpoch) {
    buffers.add(new Flushed(store, buffer.heapBytes(), buffer.firstEpoch(), lastEpoch));
  }

  synchronized long heapBytes() {
    forgetUnread();
    return heap.heldBytes();
  }

  /** Asks the readers that have held buffers the longest to give up. */
  synchronized void recallOldest() {
    epochs.stream()
        .filter(ended -> buffers.stream().anyMatch(buffer -> buffer.isShownIn(ended)))
        .findFirst()
        .filter(ended -> System.nanoTime() - ended.nanos > GRACE_NANOS)
        .ifPresent(ended -> ended.epoch.recall());
  }

  private void forgetUnread() {
    epochs.removeIf(ended -> !ended.epoch.hasReaders());
    buffers.removeIf(buffer -> epochs.stream().noneMatch(buffer::isShownIn));
    heap.take(buffers.stream().mapToLong(Flushed::heapBytes).sum() - heap.heldBytes());
  }
}
