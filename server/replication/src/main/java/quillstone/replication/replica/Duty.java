package quillstone.replication.replica;

import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.ShardSet;

/** What this node does for some shards of one group, in one view. */
sealed interface Duty permits Following, Recovery, MovingIn {
  /** Gives the group's latest state. The first call starts the work. */
  void update(Group group);

  /**
   * Its view has ended. If it is copying from a peer, it goes on with that alone, runs {@code
   * onEnd} afterwards, and returns true. It must still be closed. See {@link CarriedCopies}.
   *
   * @param deleted those of its shards whose collections are gone
   */
  default boolean finishCopy(ShardSet deleted, Runnable onEnd) {
    return false;
  }

  /** Ends the work. Nothing that it began has any effect afterwards. */
  void close();

  /** What it is waiting for, for an operator, or null if nothing. */
  @Nullable String waitsFor();
}
