package quillstone.postings.rank;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Batch;

/** Bounds joined by one operation. */
final class Group extends Bound {
  final Op op;
  final Bound[] children;
  private final int segments;
  private int @Nullable [] maxima;

  Group(Op op, List<? extends Bound> children, int segments) {
    this.op = op;
    this.children = children.toArray(new Bound[0]);
    this.segments = segments;
    for (Bound child : this.children) {
      child.parent = this;
    }
  }

  @Override
  int[] maxima() {
    if (maxima == null) {
      maxima = new int[segments];
      Arrays.fill(maxima, op.start);
      for (Bound child : children) {
        op.joinMaxima(maxima, child);
      }
    }
    return maxima;
  }

  @Override
  long cost() {
    boolean narrowest = !op.ignoresNone();
    long cost = narrowest || op == Op.OPTIONAL || op == Op.WITHOUT ? Integer.MAX_VALUE : 0;
    for (Bound child : children) {
      cost = narrowest ? Math.min(cost, child.cost()) : cost + child.cost();
    }
    return cost;
  }

  @Override
  int touch(int segment, Batch batch) {
    int sum = 0;
    for (Bound child : children) {
      sum += child.touch(segment, batch);
    }
    return sum;
  }

  @Override
  void fill(int segment, Batch batch, int[][] columns, int column) {
    Arrays.fill(columns[column], 0, batch.size, op.start);
    for (Bound child : children) {
      if (child.maxima()[segment] >= 0 || !op.ignoresNone()) {
        child.fill(segment, batch, columns, column + 1);
        op.join(columns[column], columns[column + 1], batch.size);
      }
    }
  }

  /** Forgets the maxima, because a leaf below has been spent. */
  void invalidate() {
    maxima = null;
    if (parent != null) {
      parent.invalidate();
    }
  }
}
