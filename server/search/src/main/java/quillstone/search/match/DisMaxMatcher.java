package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.search.match.CandidateChecks.Role;

/**
 * The best of some clauses, plus the others times a tie breaker from 0 to 1. Each document is found
 * through its best clause.
 */
final class DisMaxMatcher extends Matcher {
  private final Matcher[] clauses;
  private final float tieBreaker;
  private final double sumOfMaxScores;

  private DisMaxMatcher(List<Matcher> clauses, float tieBreaker) {
    super(
        maxScore(clauses, tieBreaker),
        Matchers.sumOfEstimates(clauses),
        Matchers.allNarrowExactly(clauses));
    this.clauses = Matchers.toArray(clauses);
    this.tieBreaker = tieBreaker;
    sumOfMaxScores = Matchers.sumOfMaxScores(clauses);
    Matchers.adopt(this, this.clauses);
  }

  static @Nullable Matcher of(List<Matcher> clauses, float tieBreaker) {
    return switch (clauses.size()) {
      case 0 -> null;
      case 1 -> clauses.getFirst();
      default -> new DisMaxMatcher(clauses, tieBreaker);
    };
  }

  boolean takesOnlyBest() {
    return tieBreaker == 0;
  }

  @Override
  void narrow(DocWindow window, double need) {
    DocWindow found = window.emptySpare();
    collect(window, need, found);
    window.retainAll(found);
  }

  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    for (Matcher clause : clauses) {
      if (clause.maxScore >= needOf(clause, need)) {
        clause.collect(among, needOf(clause, need), found);
      }
    }
  }

  @Override
  void prune(DocWindow window, Bar bar, int segmentSize) {
    if (tieBreaker > 0) {
      pruneBySums(window, bar, segmentSize, false);
      retainScoring(window, Precision.IMPACTS, bar.need());
      return;
    }
    DocWindow found = window.emptySpare();
    for (Matcher clause : clauses) {
      if (clause.bound >= bar.need()) {
        DocWindow left = found.spareCopyOf(window);
        clause.prune(left, bar, segmentSize);
        found.addAll(left);
      }
    }
    window.retainAll(found);
  }

  @Override
  void retainMatches(DocWindow window) {
    Matchers.retainMatchesOfAny(clauses, window);
  }

  @Override
  List<Matcher> addends() {
    return Arrays.asList(clauses);
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    clauses[0].scoreUnlessSpent(batch, precision);
    DocBatch others = batch.spare();
    others.setScores(0);
    DocBatch own = others.spare();
    for (int c = 1; c < clauses.length; c++) {
      clauses[c].scoreUnlessSpent(own, precision);
      for (int i = 0; i < batch.size; i++) {
        others.scores[i] += Math.max(0, Math.min(batch.scores[i], own.scores[i]));
        batch.scores[i] = Math.max(batch.scores[i], own.scores[i]);
      }
    }
    for (int i = 0; i < batch.size && tieBreaker > 0; i++) {
      batch.scores[i] = (float) (batch.scores[i] + others.scores[i] * tieBreaker);
    }
  }

  @Override
  float combineBounds(boolean here) {
    double best = NO_MATCH;
    double sum = 0;
    for (Matcher clause : clauses) {
      float own = clause.findBound(here);
      best = own > best ? own : best;
      sum += own > 0 ? own : 0;
    }
    return best == NO_MATCH ? NO_MATCH : (float) (best + (sum - best) * tieBreaker);
  }

  /** With a tie breaker every clause counts, and passes take their scores to add up in full. */
  @Override
  void propose(PassChooser chooser, double need, int repeats) {
    if (tieBreaker > 0) {
      Matchers.proposeAny(clauses, chooser, need, repeats);
      return;
    }
    for (Matcher clause : clauses) {
      // The best one stays, in case rounding has put it below the need: this bound is the same.
      clause.bound = clause.bound < Math.min(need, bound) ? NO_MATCH : clause.bound;
    }
    int each = Math.min(PassChooser.MAX_REPEATS, repeats * Matchers.countUnspent(clauses));
    for (Matcher clause : clauses) {
      if (!clause.isSpent()) {
        clause.propose(chooser, need, each);
      }
    }
  }

  @Override
  void addSiblings(Matcher child, CandidateChecks checks) {
    if (tieBreaker > 0) {
      Matchers.addUnspent(clauses, child, checks, Role.SHOULD);
    }
  }

  @Override
  void addTo(CandidateChecks checks, Role role) {
    if ((role == Role.SHOULD && tieBreaker == 1) || Matchers.countUnspent(clauses) == 1) {
      Matchers.addUnspent(clauses, null, checks, role);
    } else {
      checks.add(this, role);
    }
  }

  private double needOf(Matcher best, double need) {
    return need - tieBreaker * (sumOfMaxScores - best.maxScore);
  }

  private static float maxScore(List<Matcher> clauses, float tieBreaker) {
    double best = 0;
    double others = 0;
    for (Matcher clause : clauses) {
      others += Math.min(best, clause.maxScore);
      best = Math.max(best, clause.maxScore);
    }
    return (float) (best + others * tieBreaker);
  }
}
