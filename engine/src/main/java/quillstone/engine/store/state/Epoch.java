package quillstone.engine.store.state;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quillstone.engine.store.disk.SegmentFile;

/**
 * The snapshots between two moments when segments left the index. One counter keeps all their
 * segments mapped, so a search does not count a reference on each.
 */
final class Epoch {
  /** Its readers, the ledger while it is current, and the epoch before it until that is over. */
  private final AtomicInteger users;

  private List<SegmentFile> departed = List.of();
  private @Nullable Epoch next;

  Epoch() {
    this(1);
  }

  private Epoch(int users) {
    this.users = new AtomicInteger(users);
  }

  /** Fails if the epoch is over, and then a later snapshot has been published. */
  boolean tryEnter() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void leave() {
    for (Epoch epoch = this; epoch != null && epoch.users.decrementAndGet() == 0; ) {
      epoch.departed.forEach(SegmentFile::release);
      epoch = epoch.next;
    }
  }

  /** Starts the epoch that lacks these segments. The ledger publishes it, then leaves this one. */
  Epoch without(List<SegmentFile> segments) {
    departed = segments;
    next = new Epoch(2);
    return next;
  }
}
