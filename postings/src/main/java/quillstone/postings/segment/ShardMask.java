package quillstone.postings.segment;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import quillstone.model.cluster.ShardSet;

/**
 * Which documents of one segment belong to the shards that a search wants. One search owns it, and
 * scans one list at a time.
 */
public sealed interface ShardMask {
  /** No more documents than this are wanted. */
  int atMost();

  /** Whether it is plain that all the segment's documents are wanted. */
  boolean isWhole();

  /** Starts a scan of the wanted documents. */
  void rewind(Postings postings);

  /** Like {@link Postings#scan}, for the wanted documents. */
  boolean scan(Postings postings, int minImpact, Batch batch);

  /** Adds the documents that are not wanted to the set. */
  void addOthersTo(FixedBitSet documents);

  /** For documents in any order. */
  record Unordered(Keys keys, int size, ShardSet shards) implements ShardMask {
    @Override
    public int atMost() {
      return size;
    }

    @Override
    public boolean isWhole() {
      return false;
    }

    @Override
    public void rewind(Postings postings) {
      postings.rewind(0);
    }

    @Override
    public boolean scan(Postings postings, int minImpact, Batch batch) {
      boolean more = postings.scan(size, minImpact, batch);
      for (int i = 0; i < batch.size; i++) {
        batch.values[i] |= shards.contains(keys.shard(batch.documents[i])) ? 0 : -1;
      }
      batch.keepAtLeast(0);
      return more;
    }

    @Override
    public void addOthersTo(FixedBitSet documents) {
      long[] words = documents.getBits();
      for (int document = 0; document < size; document++) {
        words[document >>> 6] |= (shards.contains(keys.shard(document)) ? 0L : 1L) << document;
      }
    }
  }

  /** For documents in order of shard. */
  final class Ordered implements ShardMask {
    /** Starting again after a gap costs about as much as reading and dropping this many entries. */
    private static final int ENTRIES_PER_LEAP = 32;

    /** Where runs of wanted documents start and end, by turns. */
    private final int[] edges;

    private final int size;
    private final int wanted;
    private boolean leaping;

    /** The index of the edge at which the scan next stops. */
    private int stop;

    private Ordered(int[] edges, int size, int wanted) {
      this.edges = edges;
      this.size = size;
      this.wanted = wanted;
    }

    /** Takes the first document of each shard from {@code firstShard} on, and then the size. */
    static Ordered of(ShardSet shards, int firstShard, int[] shardStarts) {
      int[] edges = new int[8];
      int count = 0;
      int wanted = 0;
      int last = shardStarts.length - 1;
      for (int start = shards.next(firstShard); start >= 0 && start - firstShard < last; ) {
        int end = shards.nextAbsent(start);
        int from = shardStarts[start - firstShard];
        int to = shardStarts[Math.min(last, end - firstShard)];
        if (from < to) {
          edges = count == edges.length ? Arrays.copyOf(edges, 2 * count) : edges;
          edges[count++] = from;
          edges[count++] = to;
          wanted += to - from;
        }
        start = shards.next(end);
      }
      return new Ordered(Arrays.copyOf(edges, count), shardStarts[last], wanted);
    }

    @Override
    public int atMost() {
      return wanted;
    }

    @Override
    public boolean isWhole() {
      return wanted == size;
    }

    /** A long list leaps over the gaps between runs. A short one is read through. */
    @Override
    public void rewind(Postings postings) {
      int inGaps = edges[edges.length - 1] - edges[0] - wanted;
      int gaps = edges.length / 2 - 1;
      leaping = (long) postings.cost() * inGaps >= (long) ENTRIES_PER_LEAP * gaps * size;
      stop = leaping ? 1 : edges.length - 1;
      postings.rewind(edges[0]);
    }

    @Override
    public boolean scan(Postings postings, int minImpact, Batch batch) {
      boolean more = postings.scan(edges[stop], minImpact, batch);
      if (!leaping) {
        dropGaps(batch);
      } else if (!more && stop + 1 < edges.length) {
        postings.rewind(edges[stop + 1]);
        stop += 2;
        return true;
      }
      return more;
    }

    @Override
    public void addOthersTo(FixedBitSet documents) {
      for (int edge = 0; edge <= edges.length; edge += 2) {
        int from = edge == 0 ? 0 : edges[edge - 1];
        int to = edge == edges.length ? size : edges[edge];
        if (from < to) {
          documents.set(from, to);
        }
      }
    }

    private void dropGaps(Batch batch) {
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
