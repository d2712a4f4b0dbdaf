package quillstone.replication.replica;

import java.util.List;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

/**
 * Tells the controllers once a copy that an override {@linkplain Group#leftOut left out} has no
 * last copies any more: no damaged file is kept for it, and every other member has since taken all
 * that it has. Until then this node gives up neither those shards nor a file that it cannot read.
 */
final class HandOverReporter {
  private final ReplicaContext local;

  /** The shards that are left out, and have had all that their files can give by {@link #since}. */
  private ShardSet ready = ShardSet.EMPTY;

  private long latestView;
  private LogPosition since = LogPosition.START;
  private boolean reporting;

  HandOverReporter(ReplicaContext local) {
    this.local = local;
  }

  void review() {
    ShardSet before = ready;
    boolean mayEnd = local.earlierOverrides.isOnRecord() && local.keptLogs.gone().isDone();
    ready = mayEnd ? local.seating().leftOut() : ShardSet.EMPTY;
    if (ready.isEmpty()) {
      return;
    }
    ready = ready.intersect(local.holdings.held()).minus(local.store.withDamagedFiles());
    List<Group> groups =
        local.placement.groups().list().stream().filter(g -> g.shards().intersects(ready)).toList();
    long view = groups.stream().mapToLong(Group::view).max().orElse(0);
    // A new view may be that of another override, which has left out later writes.
    if (!before.containsAll(ready) || view > latestView) {
      since = local.intake.end();
    }
    latestView = view;
    groups.forEach(this::reportIfTaken);
  }

  private void reportIfTaken(Group group) {
    ShardSet shards = group.shards().intersect(ready);
    if (!reporting && !local.peerPlaces.reachedByAll(group, shards).isBefore(since)) {
      reporting = true;
      local.submit(
          new ShardCommand.Pooled(local.self, group.view(), shards), _ -> reporting = false);
    }
  }
}
