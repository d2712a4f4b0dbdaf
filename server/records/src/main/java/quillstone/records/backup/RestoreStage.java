package quillstone.records.backup;

import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Restoration;
import quillstone.records.legacy.UnboundWrites;

/** How far a collection's restore has come, for whoever reads it. */
enum RestoreStage {
  /** It is bound to no backup, and so merely empty. */
  AWAITED,
  BEGUN,
  ENDED;

  /** The controllers get a quarter of the reader's time. */
  private static final int READ_DIVISOR = 4;

  /** It asks, since the restore may just have ended, through another coordinator. */
  static CompletableFuture<RestoreStage> of(
      int collection, Controllers controllers, long leftNanos) {
    return controllers
        .read(Math.max(0, leftNanos) / READ_DIVISOR)
        .handle((state, failure) -> failure == null ? in(state, collection) : BEGUN);
  }

  private static RestoreStage in(ClusterState state, int collection) {
    Restoration restoration = state.restorationOf(collection);
    if (!restoration.running()) {
      return ENDED;
    }
    return restoration.restore() != null || UnboundWrites.mayBeIn(collection, state)
        ? BEGUN
        : AWAITED;
  }
}
