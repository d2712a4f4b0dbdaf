package quillstone.replication.log;

import java.util.concurrent.CompletableFuture;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;

/**
 * The position in the log at which a shard was last created empty. The cursors of a log that ends
 * before it would vouch for files that are gone. Those of any other log hold, whatever it has lost
 * at its end.
 */
public final class Fence {
  private final Disk disk;

  public Fence(Disk disk) {
    this.disk = disk;
  }

  /** Durably moves the fence on to a position that is durable itself. */
  public CompletableFuture<Void> moveTo(LogPosition position) {
    return NamedPosition.FENCE.moveTo(disk, position);
  }
}
