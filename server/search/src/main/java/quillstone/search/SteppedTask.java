package quillstone.search;

import org.jspecify.annotations.Nullable;
import quillstone.model.search.Finding;

/** A task that is done in steps of about a millisecond or less. One thread runs it at a time. */
interface SteppedTask {
  /** Takes the next step. Returns the finding once there is no more to do. */
  @Nullable Finding step();

  /** Whether so much is left that threads which each took some of its shards would gain. */
  default boolean isWorthSplitting() {
    return false;
  }
}
