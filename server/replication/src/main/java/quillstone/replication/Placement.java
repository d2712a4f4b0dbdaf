package quillstone.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import quillstone.control.Controllers;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.ShardIndex;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;

/** The groups as this node last heard of them. Owned by the loop. */
public final class Placement {
  private static final long READ_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final Controllers controllers;

  private Groups groups = new Groups(0, List.of());
  private ShardIndex index = new ShardIndex(groups.list(), Group::shards);
  private CollectionCatalog catalog;
  private Runnable onChange = () -> {};
  private boolean reading;

  public Placement(Loop loop, Controllers controllers) {
    this.loop = loop;
    this.controllers = controllers;
    this.catalog = controllers.state().catalog();

    refresh();
  }

  /** Names the one listener, which runs after each change. */
  public void watch(Runnable listener) {
    onChange = listener;
    controllers.watch(loop, _ -> refresh());
  }

  public Groups groups() {
    return groups;
  }

  /** Of the same moment as the {@link #groups}. */
  public CollectionCatalog catalog() {
    return catalog;
  }

  /** The place of the shard's group in {@link #groups}, or -1 if its collection is gone. */
  public int indexOf(int shard) {
    return index.placeOf(shard);
  }

  /** Whether every one of the shards is in this view. */
  public boolean isCurrent(long view, ShardSet shards) {
    for (int shard = shards.next(0); shard >= 0; ) {
      int place = indexOf(shard);
      if (place < 0) {
        return false;
      }
      Group group = groups.list().get(place);
      if (group.view() != view) {
        return false;
      }
      shards = shards.minus(group.shards());
      shard = shards.next(0);
    }
    return true;
  }

  /** Asks the controllers at once if another node knows a later revision. */
  public void catchUpWith(long revision) {
    if (revision > groups.revision() && !reading) {
      reading = true;
      loop.when(controllers.read(READ_NANOS), _ -> readEnded(), _ -> readEnded());
    }
  }

  /** Adopts the latest state that has reached this node. */
  public void refresh() {
    ClusterState state = controllers.state();
    catalog = state.catalog();
    Groups latest = state.groups();
    if (latest.equals(groups)) {
      return;
    }
    groups = latest;
    index = new ShardIndex(groups.list(), Group::shards);
    onChange.run();
  }

  private void readEnded() {
    reading = false;
    refresh();
  }
}
