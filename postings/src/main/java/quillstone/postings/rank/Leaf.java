package quillstone.postings.rank;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Impacts;
import quillstone.postings.segment.Postings;

/** Postings in each segment, and the units that a document earns for its impact there. */
final class Leaf extends Bound {
  private final @Nullable Postings[] postings;
  private final int unitsPerImpact;

  /** For each segment, what any document of the postings earns besides. */
  private final int[] baseUnits;

  private final int[] maxima;
  private long cost;

  Leaf(@Nullable Postings[] postings, int unitsPerImpact, int[] baseUnits) {
    this.postings = postings;
    this.unitsPerImpact = unitsPerImpact;
    this.baseUnits = baseUnits;
    maxima = new int[postings.length];
    for (int segment = 0; segment < postings.length; segment++) {
      Postings found = postings[segment];
      maxima[segment] =
          found == null ? NONE : baseUnits[segment] + unitsPerImpact * found.maxImpact();
      cost += found == null ? 0 : found.cost();
    }
  }

  @Override
  int[] maxima() {
    return maxima;
  }

  @Override
  long cost() {
    return cost;
  }

  @Override
  int touch(int segment, Batch batch) {
    Postings found = postings[segment];
    return found == null ? 0 : found.touch(batch);
  }

  @Override
  void fill(int segment, Batch batch, int[][] columns, int column) {
    Postings found = postings[segment];
    if (found == null) {
      Arrays.fill(columns[column], 0, batch.size, NONE);
    } else {
      found.probe(batch, columns[column]);
      toUnits(segment, columns[column], batch.size);
    }
  }

  @Nullable Postings postings(int segment) {
    return postings[segment];
  }

  /** The least impact that earns these units, which is above {@link Impacts#MAX} if none does. */
  int impactFor(int units, int segment) {
    int missing = units - baseUnits[segment];
    if (missing <= 0) {
      return 1;
    }
    return unitsPerImpact == 0 ? Impacts.MAX + 1 : Math.ceilDiv(missing, unitsPerImpact);
  }

  void toUnits(int segment, int[] impacts, int size) {
    int base = baseUnits[segment];
    for (int i = 0; i < size; i++) {
      impacts[i] = Op.noneIfNegative(base + unitsPerImpact * impacts[i], impacts[i] - 1);
    }
  }

  /** From now on the leaf counts as absent: its documents have all had their chance. */
  void spend() {
    Arrays.fill(postings, null);
    Arrays.fill(maxima, NONE);
    cost = 0;
    if (parent != null) {
      parent.invalidate();
    }
  }
}
