package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import quillstone.index.segment.DocWindow;
import quillstone.search.match.CandidateChecks.Role;

/** At least so many of some clauses, which is one or more. */
final class DisjunctionMatcher extends Matcher {
  /** With more clauses, dropping a candidate after a few gains more than that one has to match. */
  private static final int MAX_CHECKED_AS_ONE = 8;

  /** Those that can score most first. */
  private final Matcher[] clauses;

  /** For each place among those, the most that the clauses from there on can score. */
  private final double[] remaining;

  private final int minimum;

  DisjunctionMatcher(List<Matcher> clauses, int minimum) {
    super(
        Matchers.sumOfMaxScores(clauses),
        Matchers.sumOfEstimates(clauses),
        Matchers.allNarrowExactly(clauses));
    this.minimum = minimum;
    this.clauses = FewItems.sort(Matchers.toArray(clauses), clauses.size(), each -> -each.maxScore);
    remaining = Matchers.remainingScores(this.clauses);
    Matchers.adopt(this, this.clauses);
  }

  @Override
  void narrow(DocWindow window, double need) {
    if (!narrowByIndispensable(window, need) && (need > 0 || minimum == 1)) {
      Matchers.retainEssential(clauses, remaining, window, need);
    }
    narrowByCount(window);
  }

  @Override
  void collect(DocWindow among, double need, DocWindow found) {
    if (minimum > 1 || need > remaining[1]) {
      super.collect(among, need, found);
    } else {
      Matchers.collectEssential(clauses, remaining, among, need, found);
    }
  }

  @Override
  void prune(DocWindow window, Bar bar, int segmentSize) {
    narrowByCount(window);
    pruneBySums(window, bar, segmentSize, minimum > 1);
  }

  @Override
  void retainMatches(DocWindow window) {
    if (minimum == 1) {
      Matchers.retainMatchesOfAny(clauses, window);
    } else {
      super.retainMatches(window);
    }
  }

  @Override
  List<Matcher> addends() {
    return Arrays.asList(clauses);
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    batch.setScores(0);
    Arrays.fill(batch.counts, 0, batch.size, 0);
    for (Matcher clause : clauses) {
      if (!clause.isSpent()) {
        clause.addScoresTo(batch, precision);
      }
    }
    for (int i = 0; i < batch.size; i++) {
      batch.scores[i] = batch.counts[i] < minimum ? NO_MATCH : (float) batch.scores[i];
    }
  }

  @Override
  float combineBounds(boolean here) {
    double sum = 0;
    int unspent = 0;
    for (Matcher clause : clauses) {
      float own = clause.findBound(here);
      sum += own > 0 ? own : 0;
      unspent += own == NO_MATCH ? 0 : 1;
    }
    return unspent < minimum ? NO_MATCH : (float) sum;
  }

  @Override
  void propose(PassChooser chooser, double need, int repeats) {
    Matchers.proposeAny(clauses, chooser, need, repeats);
  }

  @Override
  void addSiblings(Matcher child, CandidateChecks checks) {
    Matchers.addUnspent(clauses, child, checks, Role.SHOULD);
  }

  @Override
  void addTo(CandidateChecks checks, Role role) {
    if (role == Role.SHOULD || Matchers.countUnspent(clauses) == 1) {
      Matchers.addUnspent(clauses, null, checks, role);
    } else if (clauses.length > MAX_CHECKED_AS_ONE) {
      Matchers.addUnspent(clauses, null, checks, Role.SHOULD);
    } else {
      checks.add(this, role);
    }
  }

  /** Narrows by each clause without which the others fall short. False if there is none. */
  private boolean narrowByIndispensable(DocWindow window, double need) {
    int done = 0;
    while (done < clauses.length && need > remaining[0] - clauses[done].maxScore) {
      Matcher clause = clauses[done++];
      clause.narrow(window, need - (remaining[0] - clause.maxScore));
      if (window.isEmpty()) {
        break;
      }
    }
    return done > 0;
  }

  /**
   * Counts each document's clauses in binary, with a window for each bit. The count starts where
   * the minimum makes it overflow.
   */
  private void narrowByCount(DocWindow window) {
    if (minimum == 1) {
      return;
    }
    var digits = new DocWindow[Integer.SIZE - Integer.numberOfLeadingZeros(minimum - 1)];
    DocWindow enough = window.emptySpare();
    DocWindow last = enough;
    for (int i = 0; i < digits.length; i++) {
      last = (-minimum >> i & 1) == 0 ? last.emptySpare() : last.spareCopyOf(window);
      digits[i] = last;
    }
    for (Matcher clause : clauses) {
      DocWindow carries = last.emptySpare();
      clause.collect(window, 0, carries);
      for (DocWindow digit : digits) {
        for (int i = 0; i < window.words(); i++) {
          long before = digit.bits()[i];
          digit.bits()[i] ^= carries.bits()[i];
          carries.bits()[i] &= before;
        }
      }
      enough.addAll(carries);
    }
    window.retainAll(enough);
  }
}
