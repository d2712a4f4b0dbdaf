package quillstone.search.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;

/** What the matchers with several clauses have in common. */
final class Matchers {
  /**
   * If more of its average clauses would have to be spent, a disjunction is left to windows. Each
   * candidate would be looked up in all the others, and hardly any could be dropped early.
   */
  private static final int MAX_PASSES = 14;

  /** No list costs more to sum than one that has one document in so many. */
  private static final int SUMMED_ONE_IN = 32;

  private Matchers() {}

  /** As Lucene adds scores: as doubles, rounded at the end. */
  static float sumOfMaxScores(List<Matcher> clauses) {
    double sum = 0;
    for (Matcher clause : clauses) {
      sum += clause.maxScore;
    }
    return (float) sum;
  }

  /** For each place among the clauses, and their end, the most that those from there on score. */
  static double[] remainingScores(Matcher[] clauses) {
    double[] remaining = new double[clauses.length + 1];
    for (int i = clauses.length - 1; i >= 0; i--) {
      remaining[i] = remaining[i + 1] + clauses[i].maxScore;
    }
    return remaining;
  }

  /**
   * Adds the clauses that can still score, each replaced by its addends unless it is a conjunction.
   */
  static void flatten(List<Matcher> clauses, List<Matcher> flat) {
    for (int i = 0; i < clauses.size(); i++) {
      Matcher clause = clauses.get(i);
      if (clause.maxScore > 0 && !clause.isSpent()) {
        List<Matcher> addends = clause instanceof ConjunctionMatcher ? List.of() : clause.addends();
        if (addends.isEmpty()) {
          flat.add(clause);
        } else {
          flatten(addends, flat);
        }
      }
    }
  }

  /** About how many postings it takes to sum the leaves that can still score. */
  static double costOfSumming(Matcher clause, long documents) {
    List<Matcher> addends = clause.addends();
    double cost = addends.isEmpty() ? Math.min(clause.estimate, documents / SUMMED_ONE_IN) : 0;
    for (int i = 0; i < addends.size(); i++) {
      cost += costOfSumming(addends.get(i), documents);
    }
    return cost;
  }

  /** The library's own way takes the slow path that checks each element's type. */
  static Matcher[] toArray(List<Matcher> clauses) {
    var array = new Matcher[clauses.size()];
    for (int i = 0; i < array.length; i++) {
      array[i] = clauses.get(i);
    }
    return array;
  }

  static void adopt(Matcher parent, Matcher[] clauses) {
    for (Matcher clause : clauses) {
      clause.parent = parent;
    }
  }

  static int countUnspent(Matcher[] clauses) {
    int count = 0;
    for (Matcher clause : clauses) {
      count += clause.isSpent() ? 0 : 1;
    }
    return count;
  }

  /** Adds as checks the clauses that are not spent, but for one. */
  static void addUnspent(
      Matcher[] clauses,
      @Nullable Matcher except,
      CandidateChecks checks,
      CandidateChecks.Role role) {
    for (Matcher clause : clauses) {
      if (!clause.equals(except) && !clause.isSpent()) {
        clause.addTo(checks, role);
      }
    }
  }

  /** Proposes the passes of clauses of which any may match, and whose scores add up. */
  static void proposeAny(Matcher[] clauses, PassChooser chooser, double need, int repeats) {
    double sum = 0;
    for (Matcher clause : clauses) {
      sum += Math.max(0, clause.bound);
    }
    int unspent = countUnspent(clauses);
    if ((sum - Math.max(0, need)) * unspent > MAX_PASSES * sum) {
      chooser.decline();
      return;
    }
    int each = Math.min(PassChooser.MAX_REPEATS, repeats * unspent);
    for (Matcher clause : clauses) {
      if (!clause.isSpent()) {
        clause.propose(chooser, need - (sum - clause.bound), each);
      }
    }
  }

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

  /** Finds each document by the first clause that it has, which must score what the rest cannot. */
  static void collectEssential(
      Matcher[] clauses, double[] remaining, DocWindow among, double need, DocWindow found) {
    for (int i = 0; i < clauses.length && remaining[i] >= need; i++) {
      clauses[i].collect(among, need - remaining[i + 1], found);
    }
  }

  static void retainEssential(
      Matcher[] clauses, double[] remaining, DocWindow window, double need) {
    DocWindow found = window.emptySpare();
    collectEssential(clauses, remaining, window, need, found);
    window.retainAll(found);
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
