package quillstone.postings.rank;

import static quillstone.postings.rank.Bound.NONE;

/** How one more bound joins those before it. A pass applies them in the order declared here. */
enum Op {
  /** The words of a phrase: it occurs no more often than any of them. */
  LEAST(Integer.MAX_VALUE),
  /** Required clauses. */
  ALL(0),
  /** Optional clauses. */
  OPTIONAL(0),
  /** Excluded terms. */
  WITHOUT(0),
  /** Optional clauses of which one at least must match. */
  ANY(NONE),
  /** Clauses of which only the best counts. */
  BEST(NONE);

  /** The bound of a group with no children. */
  final int start;

  Op(int start) {
    this.start = start;
  }

  /** Each case is a loop of its own with no branch, which the compiler can vectorize. */
  void join(int[] into, int[] next, int size) {
    switch (this) {
      case LEAST -> {
        for (int i = 0; i < size; i++) {
          into[i] = Math.min(into[i], next[i]);
        }
      }
      case ALL -> {
        for (int i = 0; i < size; i++) {
          into[i] = noneIfNegative(into[i] + next[i], into[i] | next[i]);
        }
      }
      case OPTIONAL -> {
        for (int i = 0; i < size; i++) {
          into[i] = noneIfNegative(into[i] + Math.max(0, next[i]), into[i]);
        }
      }
      case WITHOUT -> {
        for (int i = 0; i < size; i++) {
          into[i] = noneIfNegative(into[i], ~next[i]);
        }
      }
      case ANY -> {
        for (int i = 0; i < size; i++) {
          into[i] = noneIfNegative(Math.max(0, into[i]) + Math.max(0, next[i]), into[i] & next[i]);
        }
      }
      case BEST -> {
        for (int i = 0; i < size; i++) {
          into[i] = Math.max(into[i], next[i]);
        }
      }
    }
  }

  /** Like {@link #join}, for whole segments. An excluded term rules out no whole segment. */
  void joinMaxima(int[] into, Bound next) {
    if (this != WITHOUT) {
      join(into, next.maxima(), into.length);
    }
  }

  /** Whether a child that matches nothing leaves the bound as it is. */
  boolean ignoresNone() {
    return this != LEAST && this != ALL;
  }

  static int noneIfNegative(int value, int test) {
    int negative = test >> 31;
    return (value & ~negative) | (NONE & negative);
  }
}
