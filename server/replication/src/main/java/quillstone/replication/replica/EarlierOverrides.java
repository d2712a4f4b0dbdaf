package quillstone.replication.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

/**
 * Stands in for the controllers' record of overrides, until that covers this node. Below {@link
 * FeatureVersion#REMEMBERED_OVERRIDES} the node cannot know that it missed none. So it keeps every
 * file that it cannot read, and every copy: a handover looks like an override that it slept
 * through. At that version it has those copies recorded as left out, which only {@link
 * HandOverReporter} ends.
 *
 * <p>No disk says which release last wrote it, so this is done at every start. The controllers heed
 * only the first, and the first after an accepted loss, which may have undone moves to this node.
 */
final class EarlierOverrides {
  private final ReplicaContext local;
  private final CompletableFuture<Void> onRecord = new CompletableFuture<>();
  private ShardSet doubtful;

  private boolean heldBack;
  private boolean asking;

  EarlierOverrides(ReplicaContext local) {
    this.local = local;
    // A new folder calls every shard incomplete, but has nothing that could be a last copy.
    boolean hasLog =
        !local.intake.end().equals(LogPosition.START) || !local.keptLogs.gone().isDone();
    ShardSet damaged = hasLog ? local.store.incomplete() : local.store.withDamagedFiles();
    doubtful = local.store.shards().union(damaged);
  }

  /** Call it whenever the groups have changed, before any shard is dropped, and now and then. */
  void review(Runnable onceOnRecord) {
    if (isOnRecord() || asking) {
      return;
    }
    heldBack = local.featureVersion() < FeatureVersion.REMEMBERED_OVERRIDES;
    if (heldBack) {
      doubtful = doubtful.union(where(group -> group.seatOf(local.self) != null));
      return;
    }
    asking = true;
    local.submit(
        new ShardCommand.Predates(local.self, doubtful),
        answered -> {
          asking = false;
          if (answered) {
            onRecord.complete(null);
            doubtful = ShardSet.EMPTY;
            onceOnRecord.run();
          }
        });
  }

  /** The shards that must not be dropped yet, though they may no longer concern this node. */
  ShardSet doubtful() {
    return doubtful;
  }

  /** The groups, as if the controllers had left this node out where that decides what it keeps. */
  Groups assumedGroups() {
    ShardSet unseated = doubtful.minus(where(group -> group.concerns(local.self)));
    return local.placement.groups().leavingOut(local.self, unseated);
  }

  boolean isOnRecord() {
    return onRecord.isDone();
  }

  CompletableFuture<Void> onRecord() {
    return onRecord;
  }

  /** The shards that must be taken for overridden, since nobody can say that they are not. */
  ShardSet presumed() {
    return heldBack ? doubtful : ShardSet.EMPTY;
  }

  /** Whether the controllers are about to say where this node is left out. */
  boolean awaitsAnswer() {
    return !heldBack && !isOnRecord();
  }

  private ShardSet where(Predicate<Group> test) {
    List<Group> groups = local.placement.groups().list().stream().filter(test).toList();
    return ShardSet.unionOf(groups, Group::shards);
  }
}
