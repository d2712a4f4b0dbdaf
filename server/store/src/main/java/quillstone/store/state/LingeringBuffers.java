package quillstone.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Accounts for write buffers that have been flushed, but that open snapshots keep in the heap. In a
 * load, each slow reader would otherwise hold a whole set of buffers of its own. Guarded by the
 * {@link IndexState}.
 */
final class LingeringBuffers {
  /** Puts wait this long for a reader, so that no search with an ordinary deadline is recalled. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A buffer that the snapshots of these epochs, and of those between, may show. */
  private record Flushed(long heapBytes, long firstEpoch, long lastEpoch) {
    boolean isShownIn(Ended ended) {
      return firstEpoch <= ended.epoch.number() && ended.epoch.number() <= lastEpoch;
    }
  }

  private record Ended(Epoch epoch, long nanos) {}

  private final List<Flushed> buffers = new ArrayList<>();

  /** Those that have ended and may still have readers, oldest first. */
  private final List<Ended> epochs = new ArrayList<>();

  void noteEnded(Epoch epoch) {
    epochs.add(new Ended(epoch, System.nanoTime()));
    forgetUnread();
  }

  void add(FrozenBuffer buffer, long lastEpoch) {
    buffers.add(new Flushed(buffer.heapBytes(), buffer.firstEpoch(), lastEpoch));
  }

  long heapBytes() {
    forgetUnread();
    return buffers.stream().mapToLong(Flushed::heapBytes).sum();
  }

  /** Asks the readers that have held buffers the longest to give up. */
  void recallOldest() {
    epochs.stream()
        .filter(ended -> buffers.stream().anyMatch(buffer -> buffer.isShownIn(ended)))
        .findFirst()
        .filter(ended -> System.nanoTime() - ended.nanos > GRACE_NANOS)
        .ifPresent(ended -> ended.epoch.recall());
  }

  private void forgetUnread() {
    epochs.removeIf(ended -> !ended.epoch.hasReaders());
    buffers.removeIf(buffer -> epochs.stream().noneMatch(buffer::isShownIn));
  }
}
