package quillstone.replication.replica;

import quillstone.model.cluster.ShardSet;

/**
 * Chooses the shards of each pull from one peer, so that one that cannot be read, here or there,
 * holds up no other. The shards of a pull that failed are suspects. Each is then tried alone, in
 * turns with a pull of all that are not.
 */
final class PullShardChooser {
  private final ShardSet all;
  private ShardSet suspects = ShardSet.EMPTY;

  /** The suspects that have failed alone. */
  private ShardSet stuck = ShardSet.EMPTY;

  private ShardSet chosen = ShardSet.EMPTY;
  private int lastTried = -1;
  private boolean onTrial;

  PullShardChooser(ShardSet all) {
    this.all = all;
  }

  ShardSet next() {
    onTrial = hasSuspects() && (!onTrial || suspects.equals(all));
    if (onTrial) {
      int later = suspects.next(lastTried + 1);
      lastTried = later < 0 ? suspects.next(0) : later;
    }
    chosen = onTrial ? ShardSet.of(lastTried) : all.minus(suspects);
    return chosen;
  }

  /** Takes the result of the pull of the shards that were chosen last. */
  void pulled(Pull.Result result) {
    ShardSet failed = result.failed() ? chosen.minus(result.caughtUp()) : ShardSet.EMPTY;
    suspects = suspects.minus(chosen).union(failed);
    if (onTrial) {
      stuck = stuck.minus(chosen).union(failed);
    }
  }

  boolean hasSuspects() {
    return !suspects.isEmpty();
  }

  /** Whether these are all the shards that can be had. */
  boolean isAllButStuck(ShardSet caughtUp) {
    return caughtUp.union(stuck).equals(all);
  }
}
