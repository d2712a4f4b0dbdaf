package quillstone.search.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.search.match.CandidateChecks.Role;

/** All of some clauses and none of others. A filter is a required clause that scores 0. */
final class ConjunctionMatcher extends Matcher {
  /** The rarest first. They include the should clauses, as one, if some of those must match. */
  private final Matcher[] required;

  /** Lucene rounds the sum of the should clauses apart from that of the others. */
  private final @Nullable Matcher should;

  private final boolean shouldIsOptional;
  private final List<Matcher> excluded;

  ConjunctionMatcher(
      List<Matcher> must,
      @Nullable Matcher should,
      boolean shouldIsRequired,
      List<Matcher> excluded) {
    float maxScore = Matchers.sumOfMaxScores(must) + (should == null ? 0 : should.maxScore);
    var all = new ArrayList<>(must);
    if (should != null && shouldIsRequired) {
      all.add(should);
    }
    Matcher[] rarestFirst = FewItems.sort(Matchers.toArray(all), all.size(), each -> each.estimate);
    super(
        maxScore,
        rarestFirst[0].estimate,
        Matchers.allNarrowExactly(all) && Matchers.allNarrowExactly(excluded));
    required = rarestFirst;
    this.should = should;
    this.excluded = excluded;
    shouldIsOptional = should != null && !shouldIsRequired;
    Matchers.adopt(this, required);
    if (should != null) {
      should.parent = this;
    }
  }

  @Override
  boolean isConstant() {
    return !shouldIsOptional
        && Arrays.stream(required).allMatch(each -> each.maxScore == 0 || each.isConstant());
  }

  @Override
  boolean requires(Matcher clause) {
    return equals(clause.parent) && !(shouldIsOptional && clause.equals(should));
  }

  @Override
  void narrow(DocWindow window, double need) {
    if (narrowByRequired(window, need, null)) {
      if (should != null && shouldIsOptional && needOf(should, need) > 0) {
        should.narrow(window, needOf(should, need));
      }
      exclude(window, true);
    }
  }

  @Override
  void prune(DocWindow window, Bar bar, int segmentSize) {
    for (Matcher only : required) {
      if (only.maxScore == maxScore && isAloneInScoring(only)) {
        if (narrowByRequired(window, 0, only)) {
          exclude(window, true);
          only.prune(window, bar, segmentSize);
        }
        return;
      }
    }
    narrow(window, bar.need());
    pruneBySums(window, bar, segmentSize, true);
  }

  @Override
  void retainMatches(DocWindow window) {
    narrow(window, 0);
    for (Matcher clause : required) {
      if (!clause.narrowsExactly && !window.isEmpty()) {
        clause.retainMatches(window);
      }
    }
    exclude(window, false);
  }

  @Override
  List<Matcher> addends() {
    var clauses = new ArrayList<>(Arrays.asList(required));
    if (should != null && shouldIsOptional) {
      clauses.add(should);
    }
    return clauses;
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    batch.setScores(0);
    DocBatch own = batch.spare();
    for (Matcher clause : required) {
      if (!clause.equals(should)) {
        clause.score(own, precision);
        batch.addScores(own, NO_MATCH);
      }
    }
    batch.roundScores();
    if (should != null) {
      should.scoreUnlessSpent(own, precision);
      batch.addScores(own, shouldIsOptional ? 0 : NO_MATCH);
      batch.roundScores();
    }
    for (int c = 0; c < excluded.size() && precision.isExact(); c++) {
      excluded.get(c).score(own, Precision.MATCHES);
      batch.ruleOut(own);
    }
  }

  @Override
  float combineBounds(boolean here) {
    double sum = should != null && shouldIsOptional ? Math.max(0, should.findBound(here)) : 0;
    for (Matcher clause : required) {
      sum += clause.findBound(here);
    }
    return (float) sum;
  }

  @Override
  void propose(PassChooser chooser, double need, int repeats) {
    for (Matcher clause : required) {
      clause.propose(chooser, need - ((double) bound - clause.bound), repeats);
    }
    if (should != null && shouldIsOptional && should.bound > 0) {
      should.propose(chooser, need - ((double) bound - should.bound), PassChooser.MAX_REPEATS);
    }
  }

  @Override
  void addSiblings(Matcher child, CandidateChecks checks) {
    Matchers.addUnspent(required, child, checks, Role.MUST);
    if (should != null && shouldIsOptional && !should.equals(child) && !should.isSpent()) {
      should.addTo(checks, Role.SHOULD);
    }
    for (Matcher clause : excluded) {
      if (clause.narrowsExactly) {
        checks.add(clause, Role.MUST_NOT);
      }
    }
  }

  @Override
  void addTo(CandidateChecks checks, Role role) {
    if (role == Role.MUST) {
      addSiblings(this, checks);
    } else {
      checks.add(this, role);
    }
  }

  private boolean isAloneInScoring(Matcher only) {
    for (Matcher clause : addends()) {
      if (clause.maxScore > 0 && !clause.equals(only)) {
        return false;
      }
    }
    return true;
  }

  /** What the clause must score if the sum is to meet the need. */
  private double needOf(Matcher clause, double need) {
    return need - ((double) maxScore - clause.maxScore);
  }

  /** False if nothing is left. */
  private boolean narrowByRequired(DocWindow window, double need, @Nullable Matcher except) {
    for (Matcher clause : required) {
      if (!clause.equals(except)) {
        clause.narrow(window, needOf(clause, need));
        if (window.isEmpty()) {
          return false;
        }
      }
    }
    return true;
  }

  private void exclude(DocWindow window, boolean cheapOnes) {
    for (Matcher clause : excluded) {
      if (clause.narrowsExactly == cheapOnes && !window.isEmpty()) {
        DocWindow unwanted = window.spareCopyOf(window);
        clause.retainMatches(unwanted);
        window.removeAll(unwanted);
      }
    }
  }
}
