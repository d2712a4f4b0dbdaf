package quillstone.postings.rank;

import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Batch;

/**
 * A part of a query as an upper bound on its score, in whole units, or {@link #NONE} where it
 * cannot match. Bounds are worked out a column at a time: for a batch's documents, or for all the
 * segments.
 */
abstract sealed class Bound permits Leaf, Group {
  /** Stays negative if all the units of a query are added, and adding two does not overflow. */
  static final int NONE = -(1 << 29);

  @Nullable Group parent;

  /** For each segment, the bound on all its documents. The caller must not change the array. */
  abstract int[] maxima();

  /** About how many documents match in all segments, for putting the most selective part first. */
  abstract long cost();

  /** Loads what {@link #fill} is likely to read, and returns some of it. */
  abstract int touch(int segment, Batch batch);

  /** Writes the bound of each document of the batch to one column, and may spoil those after it. */
  abstract void fill(int segment, Batch batch, int[][] columns, int column);
}
