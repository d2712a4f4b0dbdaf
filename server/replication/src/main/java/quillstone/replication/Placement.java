package quillstone.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.List;
import quillstone.control.Controllers;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;

/** The groups as this node last heard of them. Owned by the loop. */
public final class Placement {
  private static final long READ_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final Controllers controllers;
  private final int[] indexByShard;
  private Groups groups = new Groups(0, List.of());
  private Runnable onChange = () -> {};
  private boolean reading;

  public Placement(Loop loop, Controllers controllers) {
    this.loop = loop;
    this.controllers = controllers;
    CollectionSpec collection = controllers.state().collection();
    this.indexByShard = new int[collection.firstShard() + collection.shardCount()];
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

  /** The place of the shard's group in {@link #groups}. A coordinator knows every shard's. */
  public int indexOf(int shard) {
    return indexByShard[shard];
  }

  /** Whether every one of the shards is in this view. */
  public boolean isCurrent(long view, ShardSet shards) {
    for (int shard = shards.next(0); shard >= 0; ) {
      if (shard >= indexByShard.length || indexByShard[shard] < 0) {
        return false;
      }
      Group group = groups.list().get(indexByShard[shard]);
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
    Groups latest = controllers.state().groups();
    if (latest.equals(groups)) {
      return;
    }
    groups = latest;
    Arrays.fill(indexByShard, -1);
    for (int i = 0; i < groups.list().size(); i++) {
      ShardSet shards = groups.list().get(i).shards();
      for (int start = shards.next(0); start >= 0; start = shards.next(shards.nextAbsent(start))) {
        Arrays.fill(indexByShard, start, shards.nextAbsent(start), i);
      }
    }
    onChange.run();
  }

  private void readEnded() {
    reading = false;
    refresh();
  }
}
