package quillstone.store.state;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quillstone.store.disk.SegmentFile;

/**
 * The snapshots between two moments when segments or buffers left the index. One counter keeps all
 * their segments open, so a search does not count a reference on each.
 */
final class Epoch {
  private final long number;

  /** Its open snapshots, and the ledger while it is current. */
  private final AtomicInteger readers = new AtomicInteger(1);

  /** One for all its readers, and one for the epoch before it until that is over. */
  private final AtomicInteger holds;

  private List<SegmentFile> departed = List.of();
  private @Nullable Epoch next;
  private volatile boolean recalled;

  Epoch() {
    this(0, 1);
  }

  private Epoch(long number, int holds) {
    this.number = number;
    this.holds = new AtomicInteger(holds);
  }

  long number() {
    return number;
  }

  /** Fails if its last reader has left, and then a later snapshot has been published. */
  boolean tryEnter() {
    return readers.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void leave() {
    if (readers.decrementAndGet() > 0) {
      return;
    }
    for (Epoch epoch = this; epoch != null && epoch.holds.decrementAndGet() == 0; ) {
      epoch.departed.forEach(SegmentFile::yieldMemory);
      epoch.departed.forEach(SegmentFile::release);
      epoch = epoch.next;
    }
  }

  boolean hasReaders() {
    return readers.get() > 0;
  }

  void recall() {
    recalled = true;
  }

  boolean isRecalled() {
    return recalled;
  }

  /** Starts the epoch that lacks these segments. The ledger publishes it, then leaves this one. */
  Epoch without(List<SegmentFile> segments) {
    departed = segments;
    next = new Epoch(number + 1, 2);
    return next;
  }
}
