package quillstone.replication.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

/**
 * Declares the copies that this node starts with, of which the controllers may have no record: an
 * early release kept none of its overrides, and an accepted loss may have undone moves to this
 * node. They are then left out, which only {@link HandOverReporter} ends. Until the answer has come
 * the node keeps every copy, and every file that it cannot read.
 *
 * <p>No disk says which release last wrote it, so this is done at every start. The controllers heed
 * only the first, and the first after an accepted loss.
 */
final class EarlierOverrides {
  private final ReplicaContext local;
  private final CompletableFuture<Void> onRecord = new CompletableFuture<>();
  private ShardSet doubtful;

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

  private ShardSet where(Predicate<Group> test) {
    List<Group> groups = local.placement.groups().list().stream().filter(test).toList();
    return ShardSet.unionOf(groups, Group::shards);
  }
}
