package quillstone.engine.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;

/** All of some clauses and none of others. A filter is a required clause that scores 0. */
final class ConjunctionMatcher extends SumMatcher {
  /**
   * The should clauses as one. Lucene rounds their sum apart from that of the others.
   *
   * @param required whether some of them must match
   */
  record Should(Matcher matcher, boolean required) {}

  /** The rarest first. */
  private final Matcher[] required;

  private final @Nullable Matcher should;
  private final @Nullable Matcher optional;
  private final Matcher[] excluded;

  ConjunctionMatcher(List<Matcher> must, @Nullable Should should, List<Matcher> excluded) {
    this(must, should, Matchers.rarestFirst(join(must, should, false)), excluded);
  }

  private ConjunctionMatcher(
      List<Matcher> must, @Nullable Should should, Matcher[] required, List<Matcher> excluded) {
    super(
        join(must, should, true),
        sumOfMaxScores(must) + (should == null ? 0 : should.matcher.maxScore),
        required[0].estimate,
        Matchers.allNarrowExactly(List.of(required)) && Matchers.allNarrowExactly(excluded));
    this.required = required;
    this.should = should == null ? null : should.matcher;
    optional = should == null || should.required ? null : should.matcher;
    this.excluded = excluded.toArray(new Matcher[0]);
  }

  @Override
  boolean requires(Matcher clause) {
    return clause != optional;
  }

  @Override
  void narrow(DocWindow window, double need) {
    // Filters go first, because a clause with a need may go on to look at single documents.
    for (int pass = 0; pass < 2; pass++) {
      for (Matcher clause : required) {
        if ((need > 0 && clause.maxScore > 0) == (pass == 1)) {
          clause.narrow(window, needOf(clause, need));
          if (window.isEmpty()) {
            return;
          }
        }
      }
    }
    if (optional != null && needOf(optional, need) > 0) {
      optional.narrow(window, needOf(optional, need));
    }
    narrowByBounds(window, need);
    exclude(window, true);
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
  float score(int doc) {
    double sum = 0;
    float shouldScore = 0;
    for (Matcher clause : required) {
      float score = clause.score(doc);
      if (score == NO_MATCH) {
        return NO_MATCH;
      } else if (clause == should) {
        shouldScore = score;
      } else {
        sum += score;
      }
    }
    if (isExcluded(doc)) {
      return NO_MATCH;
    }
    return (float) sum + (optional == null ? shouldScore : Math.max(0, optional.score(doc)));
  }

  @Override
  boolean matches(int doc) {
    for (Matcher clause : required) {
      if (!clause.matches(doc)) {
        return false;
      }
    }
    return !isExcluded(doc);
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

  private boolean isExcluded(int doc) {
    for (Matcher clause : excluded) {
      if (clause.matches(doc)) {
        return true;
      }
    }
    return false;
  }

  private static List<Matcher> join(List<Matcher> must, @Nullable Should should, boolean always) {
    if (should == null || !(always || should.required)) {
      return must;
    }
    var all = new ArrayList<>(must);
    all.add(should.matcher);
    return all;
  }
}
