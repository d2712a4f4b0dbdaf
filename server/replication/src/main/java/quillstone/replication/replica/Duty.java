package quillstone.replication.replica;

import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;

/** What this node does for some shards of one group, in one view. */
sealed interface Duty permits Following, Recovery, MovingIn {
  /** Gives the group's latest state. The first call starts the work. */
  void update(Group group);

  /** Ends the work. Nothing that it began has any effect afterwards. */
  void close();

  /** What it is waiting for, for an operator, or null if nothing. */
  @Nullable String waitsFor();
}
