package quillstone.index.search;

import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Recent;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;

/** Walks the leaves of some shards: each shard's segments, and then the recent changes of all. */
final class Leaves {
  private final Snapshot snapshot;
  private final Queue<Leaf> queued = new ArrayDeque<>(0);
  private int nextShard;
  private boolean recentQueued;

  Leaves(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  boolean hasBegun(int shard) {
    return shard < nextShard;
  }

  /** Null at the end. Between calls, the set may lose shards that have not begun. */
  @Nullable Leaf next(ShardSet shards) {
    while (queued.isEmpty() && !recentQueued) {
      int shard = shards.next(nextShard);
      if (shard >= 0) {
        queueSegments(shard);
        nextShard = shard + 1;
      } else {
        queueRecent(snapshot.frozen(), shards);
        queueRecent(snapshot.recent(), shards);
        recentQueued = true;
      }
    }
    return queued.poll();
  }

  private void queueSegments(int shard) {
    for (MaskedSegment masked : snapshot.shard(shard).segments()) {
      LeafReader reader = masked.segment().reader();
      if (reader != null) {
        queued.add(new Leaf.OnDisk(shard, reader, masked.segment(), masked.current()));
      }
    }
  }

  private void queueRecent(Recent.@Nullable View view, ShardSet shards) {
    if (view != null && view.reader().maxDoc() > 0) {
      queued.add(new Leaf.InMemory(snapshot, view, shards));
    }
  }
}
