package quillstone.engine.match;

import java.util.List;
import quillstone.engine.segment.DocWindow;

/** At least so many of some clauses, which is one or more. */
final class DisjunctionMatcher extends SumMatcher {
  private final int minimum;

  DisjunctionMatcher(List<Matcher> clauses, int minimum) {
    super(
        clauses,
        sumOfMaxScores(clauses),
        Matchers.sumOfEstimates(clauses),
        Matchers.allNarrowExactly(clauses));
    this.minimum = minimum;
  }

  @Override
  boolean requires(Matcher clause) {
    return false;
  }

  /**
   * MaxScore. A clause without which the rest fall short of the need is as good as required. If
   * there is none, each document is found through the first clause that it matches, which must
   * score what the later ones cannot.
   */
  @Override
  void narrow(DocWindow window, double need) {
    int required = 0;
    while (required < scoring.length && needOf(scoring[required], need) > 0) {
      scoring[required].narrow(window, needOf(scoring[required], need));
      required++;
      if (window.isEmpty()) {
        return;
      }
    }
    if (required == 0 && (need > 0 || minimum == 1)) {
      DocWindow found = window.emptySpare();
      for (int i = 0; i < scoring.length && !(remaining[i] < need); i++) {
        scoring[i].collect(window, need - remaining[i + 1], found);
      }
      window.retainAll(found);
    }
    if (minimum > 1) {
      narrowByCount(window);
    }
    narrowByBounds(window, need);
  }

  @Override
  void retainMatches(DocWindow window) {
    if (minimum == 1) {
      Matchers.retainMatchesOfAny(scoring, window);
    } else {
      super.retainMatches(window);
    }
  }

  @Override
  float score(int doc) {
    double sum = 0;
    int matched = 0;
    for (Matcher clause : scoring) {
      float score = clause.score(doc);
      if (score != NO_MATCH) {
        sum += score;
        matched++;
      }
    }
    return matched >= minimum ? (float) sum : NO_MATCH;
  }

  @Override
  boolean matches(int doc) {
    int matched = 0;
    for (int i = 0; i < scoring.length && matched < minimum; i++) {
      matched += scoring[i].matches(doc) ? 1 : 0;
    }
    return matched == minimum;
  }

  /**
   * Counts each document's clauses in binary, with a window for each bit. The count starts where
   * the minimum makes it overflow.
   */
  private void narrowByCount(DocWindow window) {
    var digits = new DocWindow[Integer.SIZE - Integer.numberOfLeadingZeros(minimum - 1)];
    DocWindow enough = window.emptySpare();
    DocWindow last = enough;
    for (int i = 0; i < digits.length; i++) {
      last = (-minimum >> i & 1) == 0 ? last.emptySpare() : last.spareCopyOf(window);
      digits[i] = last;
    }
    for (Matcher clause : scoring) {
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
