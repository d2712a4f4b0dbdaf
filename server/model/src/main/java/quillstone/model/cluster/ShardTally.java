package quillstone.model.cluster;

import java.util.BitSet;

/**
 * The shards of one set that have not been ticked off yet. A query ticks off hundreds of parts, and
 * each costs a word or two here, where a new {@link ShardSet} would cost all of its runs. Not
 * thread-safe.
 */
public final class ShardTally {
  private final ShardSet all;
  private final int first;
  private final int end;

  /** A bit for each number from {@link #first} on. */
  private final long[] words;

  private int left;

  /** The set must {@link #fits fit}. */
  public ShardTally(ShardSet all) {
    if (!fits(all)) {
      throw new IllegalArgumentException("shards " + all + " are not of one collection");
    }
    int[] edges = all.edges();
    this.all = all;
    first = all.isEmpty() ? 0 : edges[0];
    end = all.isEmpty() ? 0 : edges[edges.length - 1];
    words = new long[Math.ceilDiv(end - first, Long.SIZE)];
    left = all.size();
    flip(edges);
  }

  /** Whether the shards are as close together as those of one collection. */
  public static boolean fits(ShardSet shards) {
    int[] edges = shards.edges();
    return shards.isEmpty() || edges[edges.length - 1] - edges[0] <= ShardSet.MAX_SHARDS;
  }

  public int leftCount() {
    return left;
  }

  public int doneCount() {
    return all.size() - left;
  }

  boolean isLeft(int shard) {
    int bit = shard - first;
    return Integer.compareUnsigned(bit, end - first) < 0 && (words[bit >>> 6] >>> bit & 1) != 0;
  }

  /** How many of these are left. */
  public int countLeftOf(ShardSet shards) {
    int[] edges = shards.edges();
    int count = 0;
    for (int i = 0; i < edges.length; i += 2) {
      int to = Math.min(edges[i + 1], end) - first;
      for (int from = Math.max(edges[i], first) - first; from < to; from = nextWord(from)) {
        count += Long.bitCount(words[from / Long.SIZE] & mask(from, to));
      }
    }
    return count;
  }

  /** Those of these that are left. */
  public ShardSet leftOf(ShardSet shards) {
    int count = countLeftOf(shards);
    if (count == 0) {
      return ShardSet.EMPTY;
    }
    return count == shards.size() ? shards : shards.intersect(left());
  }

  /** Ticks off all of them, or none if one is not left. */
  public boolean tryTickOff(ShardSet shards) {
    if (countLeftOf(shards) != shards.size()) {
      return false;
    }
    flip(shards.edges());
    left -= shards.size();
    return true;
  }

  public ShardSet left() {
    if (left == 0) {
      return ShardSet.EMPTY;
    }
    return left == all.size() ? all : ShardSet.copyOf(BitSet.valueOf(words)).shifted(first);
  }

  public ShardSet done() {
    return all.minus(left());
  }

  private void flip(int[] edges) {
    for (int i = 0; i < edges.length; i += 2) {
      int to = edges[i + 1] - first;
      for (int from = edges[i] - first; from < to; from = nextWord(from)) {
        words[from / Long.SIZE] ^= mask(from, to);
      }
    }
  }

  private static int nextWord(int bit) {
    return (bit | (Long.SIZE - 1)) + 1;
  }

  /** The bits of the range that are in the word of its first. */
  private static long mask(int from, int to) {
    return (-1L << from) & (-1L >>> -Math.min(to, nextWord(from)));
  }
}
