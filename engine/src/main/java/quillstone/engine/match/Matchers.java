package quillstone.engine.match;

import java.util.Arrays;
import java.util.List;
import quillstone.engine.segment.DocWindow;

/** What the matchers with several clauses have in common. */
final class Matchers {
  private Matchers() {}

  static long sumOfEstimates(List<Matcher> clauses) {
    long sum = 0;
    for (Matcher clause : clauses) {
      sum += clause.estimate;
    }
    return sum;
  }

  static boolean allNarrowExactly(List<Matcher> clauses) {
    for (Matcher clause : clauses) {
      if (!clause.narrowsExactly) {
        return false;
      }
    }
    return true;
  }

  static Matcher[] rarestFirst(List<Matcher> clauses) {
    Matcher[] sorted = clauses.toArray(new Matcher[0]);
    Arrays.sort(sorted, (a, b) -> Long.compare(a.estimate, b.estimate));
    return sorted;
  }

  /** Keeps the documents that some clause matches. Dear clauses see only what cheap ones leave. */
  static void retainMatchesOfAny(Matcher[] clauses, DocWindow window) {
    DocWindow found = window.emptySpare();
    for (Matcher clause : clauses) {
      if (clause.narrowsExactly) {
        clause.collect(window, 0, found);
      }
    }
    for (Matcher clause : clauses) {
      if (!clause.narrowsExactly) {
        DocWindow undecided = found.spareCopyOf(window);
        undecided.removeAll(found);
        clause.retainMatches(undecided);
        found.addAll(undecided);
      }
    }
    window.retainAll(found);
  }
}
