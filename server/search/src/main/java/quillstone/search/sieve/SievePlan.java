package quillstone.search.sieve;

import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.MAX_NODES;
import static quillstone.search.program.QueryProgram.MAY;
import static quillstone.search.program.QueryProgram.NOT;
import static quillstone.search.program.QueryProgram.PHRASE;
import static quillstone.search.program.QueryProgram.RANGE;

import java.util.Arrays;
import quillstone.search.program.QueryProgram;

/**
 * The <em>steps</em> of one sifting, each a list, shortest first. It works out from the top down
 * what each node needs, and then keeps track of what each can still add.
 */
final class SievePlan {
  private final BoundProgram lists;
  private final QueryProgram program;

  /** Each step's node, beneath its list's length. */
  private final long[] steps = new long[MAX_NODES];

  int stepCount;

  /** For each step, the bits of the required clauses whose last list it is. */
  final int[] closing = new int[MAX_NODES];

  /** A node that scores less is of no use to any hit. */
  final int[] need = new int[MAX_NODES];

  /** The most that a node's lists can add, of those that have not been spent. */
  final int[] left = new int[MAX_NODES];

  /** The bits of the required clauses that a node's match meets. */
  final int[] clauses = new int[MAX_NODES];

  /** Nodes that no hit matches. */
  final int[] excluded = new int[MAX_NODES];

  int excludedCount;
  private final boolean[] required = new boolean[MAX_NODES];

  SievePlan(BoundProgram lists) {
    this.lists = lists;
    program = lists.program;
  }

  int node(int step) {
    return (int) steps[step];
  }

  /**
   * Plans for the documents that reach a need, which the root's bound must allow.
   *
   * @param only the one child of a BEST that is to count, or 0. That BEST is the root or its child.
   */
  void plan(int rootNeed, int only) {
    stepCount = 0;
    excludedCount = 0;
    int best = program.parent[only];
    int shortfall = only == 0 ? 0 : lists.bound[best] - lists.bound[only];
    int bit = 1 << Candidates.UNIT_BITS;
    for (int n = 0; n < program.nodes; ) {
      int parent = program.parent[n];
      left[n] = lists.bound[n] - (n == 0 || n == best ? shortfall : 0);
      if (n == 0) {
        need[n] = rootNeed;
        required[n] = true;
        clauses[n] = 0;
      } else if ((parent == best && n != only) || !inherit(n, parent, parent == best)) {
        left[n] = 0;
        n = program.end[n];
        continue;
      }
      int kind = program.kind[n];
      boolean isGroup = (kind == ANY || kind == BEST) && n != best;
      if (required[n] && bit > 0 && (kind >= RANGE || isGroup)) {
        clauses[n] |= bit;
        bit <<= 1;
      }
      if (kind >= RANGE) {
        steps[stepCount++] = ((long) lists.count[n] << Integer.SIZE) | n;
      }
      n++;
    }
    sortSteps();
    findClosing();
  }

  /** Takes a list out of what is left to add. */
  void spend(int node) {
    int less = left[node];
    left[node] = 0;
    for (int p = program.parent[node]; p >= 0 && less > 0; p = program.parent[p]) {
      if (lists.takesBestOnly(p)) {
        int most = 0;
        for (int child = p + 1; child < program.end[p]; child = program.end[child]) {
          most = Math.max(most, left[child]);
        }
        less = left[p] - most;
      }
      left[p] -= less;
    }
  }

  /** Moves a step to an earlier place. The caller then calls {@link #keepSteps}. */
  void moveStep(int from, int to) {
    steps[to] = steps[from];
  }

  void keepSteps(int count) {
    stepCount = count;
    findClosing();
  }

  /** False if the node is of no use. */
  private boolean inherit(int n, int parent, boolean isOnly) {
    int role = program.role[n];
    if (role == NOT) {
      if (required[parent] && left[n] >= 0) {
        excluded[excludedCount++] = n;
      }
      return false;
    }
    int above = program.kind[parent];
    boolean rivals = lists.takesBestOnly(parent);
    need[n] = rivals ? need[parent] : need[parent] - (left[parent] - left[n]);
    required[n] =
        required[parent]
            && (rivals ? isOnly : need[n] > 0 || (above != ANY && above != BEST && role != MAY));
    clauses[n] = clauses[parent];
    return left[n] >= Math.max(0, need[n])
        && (above != PHRASE
            || (required[n] && !lists.isRedundant(n))
            || lists.carrier[parent] == n);
  }

  private void sortSteps() {
    if (stepCount > Integer.SIZE) {
      Arrays.sort(steps, 0, stepCount);
      return;
    }
    for (int i = 1; i < stepCount; i++) {
      long step = steps[i];
      int at = i;
      for (; at > 0 && steps[at - 1] > step; at--) {
        steps[at] = steps[at - 1];
      }
      steps[at] = step;
    }
  }

  private void findClosing() {
    for (int step = stepCount - 1, later = 0; step >= 0; step--) {
      closing[step] = clauses[node(step)] & ~later;
      later |= closing[step];
    }
  }
}
