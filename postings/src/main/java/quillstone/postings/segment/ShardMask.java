package quillstone.postings.segment;

import java.util.Arrays;
import quillstone.model.cluster.ShardSet;

/** Which documents of one segment belong to the shards that a search wants. */
public sealed interface ShardMask {
  /** No wanted document comes before this one. */
  int from();

  /** No wanted document comes at or after this one. */
  int to();

  /** Drops the other shards' documents from a batch that lies between those two. */
  void restrict(Batch batch);

  /** Whether it is plain that all the documents of a segment of this size are wanted. */
  default boolean isWhole(int size) {
    return false;
  }

  /** For documents in any order. */
  record Unordered(Keys keys, int to, ShardSet shards) implements ShardMask {
    @Override
    public int from() {
      return 0;
    }

    @Override
    public void restrict(Batch batch) {
      for (int i = 0; i < batch.size; i++) {
        batch.values[i] |= shards.contains(keys.shard(batch.documents[i])) ? 0 : -1;
      }
      batch.keepAtLeast(0);
    }
  }

  /**
   * For documents in order of shard.
   *
   * @param edges where runs of wanted documents start and end, by turns
   */
  record Ordered(int[] edges) implements ShardMask {
    /** Takes the first document of each shard from {@code firstShard} on, and then the size. */
    static Ordered of(ShardSet shards, int firstShard, int[] shardStarts) {
      int[] edges = new int[8];
      int size = 0;
      int last = shardStarts.length - 1;
      for (int start = shards.next(firstShard); start >= 0 && start - firstShard < last; ) {
        int end = shards.nextAbsent(start);
        int from = shardStarts[start - firstShard];
        int to = shardStarts[Math.min(last, end - firstShard)];
        if (from < to) {
          edges = size == edges.length ? Arrays.copyOf(edges, 2 * size) : edges;
          edges[size++] = from;
          edges[size++] = to;
        }
        start = shards.next(end);
      }
      return new Ordered(Arrays.copyOf(edges, size));
    }

    @Override
    public int from() {
      return edges.length == 0 ? 0 : edges[0];
    }

    @Override
    public int to() {
      return edges.length == 0 ? 0 : edges[edges.length - 1];
    }

    @Override
    public boolean isWhole(int size) {
      return edges.length == 2 && to() - from() == size;
    }

    @Override
    public void restrict(Batch batch) {
      if (edges.length == 2) {
        return;
      }
      int passed = 0;
      for (int i = 0; i < batch.size; i++) {
        while (edges[passed] <= batch.documents[i]) {
          passed++;
        }
        batch.values[i] |= (passed & 1) - 1;
      }
      batch.keepAtLeast(0);
    }
  }
}
