package quillstone.postings.rank;

import quillstone.postings.segment.Batch;

/**
 * Batches of several segments that take each step of a pass together. A search is bound by the
 * latency of memory: a miss that waits for the one before costs fifteen times one that overlaps
 * with others. So each step first touches what it will read for every batch, and only then reads.
 */
final class Wave {
  static final int MAX_BATCHES = 16;

  /** More would not overlap better, and the bar rises only between waves. */
  private static final int MAX_DOCUMENTS = 768;

  private final Batch[] batches = new Batch[MAX_BATCHES];
  private final int[] segments = new int[MAX_BATCHES];

  /** For each batch, the most that the steps to come can add. */
  private final int[] remaining = new int[MAX_BATCHES];

  /** One column for each level of a bound, whose groups nest up to twice as deep as the query. */
  private final int[][] columns = new int[2 * QueryOutline.MAX_DEPTH + 4][Batch.CAPACITY];

  private final Workspace workspace;
  private int size;
  private int documents;

  Wave(Workspace workspace) {
    this.workspace = workspace;
    for (int i = 0; i < batches.length; i++) {
      batches[i] = new Batch();
    }
  }

  /** The batch to fill and then {@link #add}. */
  Batch next() {
    return batches[size];
  }

  void add(int segment, int addition) {
    if (batches[size].size > 0) {
      documents += batches[size].size;
      segments[size] = segment;
      remaining[size++] = addition;
    }
  }

  boolean isFull() {
    return size == MAX_BATCHES || documents >= MAX_DOCUMENTS;
  }

  boolean isEmpty() {
    return documents == 0;
  }

  /** Joins the bound to every document's, and drops those that can no longer reach the bar. */
  void narrow(Op op, Bound bound, int bar) {
    int[] maxima = bound.maxima();
    int touched = 0;
    for (int i = 0; i < size; i++) {
      touched += batches[i].size == 0 ? 0 : bound.touch(segments[i], batches[i]);
    }
    workspace.touched += touched;
    documents = 0;
    for (int i = 0; i < size; i++) {
      Batch batch = batches[i];
      // A segment where a required step matches nothing never gets into a wave.
      if (batch.size > 0 && maxima[segments[i]] >= 0) {
        bound.fill(segments[i], batch, columns, 0);
        op.join(batch.values, columns[0], batch.size);
        remaining[i] -= op == Op.ALL || op == Op.OPTIONAL ? maxima[segments[i]] : 0;
        batch.keepAtLeast(Math.max(0, bar - remaining[i]));
      }
      documents += batch.size;
    }
  }

  void drainTo(Verifier verifier) {
    for (int i = 0; i < size; i++) {
      verifier.nominate(segments[i], batches[i]);
    }
    clear();
  }

  void clear() {
    size = 0;
    documents = 0;
  }
}
