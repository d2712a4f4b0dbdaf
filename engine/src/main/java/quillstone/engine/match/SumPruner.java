package quillstone.engine.match;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;

/**
 * Removes the documents whose clauses cannot add up to the need, by MaxScore. It ignores how the
 * clauses are nested and which are required, so that a rare word in the title is not lumped with
 * the same word's long list in the body.
 *
 * <p>The <em>essential</em> clauses are those before the point from which all the rest together
 * fall short of the need. Only their documents can reach it.
 */
final class SumPruner {
  /**
   * With more essential clauses, adding up their postings beats probing each for every document.
   */
  private static final int MAX_PROBED_ESSENTIALS = 4;

  /** Adding up goes on until the rest can give only this share of the need, so that few pass. */
  private static final double UNSUMMED_SHARE = 0.8;

  /**
   * A clause that is not essential is not added up if it is in more than one document of so many.
   */
  private static final int MIN_SUMMED_SPACING = 16;

  /** Probing one document costs about as much as reading so many postings. */
  private static final int PROBE_COST = 4;

  /** Those that can score most for the length of their lists first. */
  private final Matcher[] addends;

  /** For each place among those, the most that the clauses from there on can score. */
  private final double[] remaining;

  SumPruner(List<Matcher> clauses) {
    // An inner conjunction stays whole, since it is in far fewer documents than its clauses.
    List<Matcher> list = Matchers.flatten(clauses, clause -> clause instanceof ConjunctionMatcher);
    list.removeIf(Matcher::isSpentOrWithinSpent);
    addends = list.toArray(new Matcher[0]);
    Arrays.sort(addends, Comparator.comparingDouble(clause -> clause.estimate / clause.maxScore));
    remaining = Matchers.remainingScores(addends);
  }

  void prune(DocWindow window, double need, int segmentSize) {
    int essentials = countUntil(need);
    double share = (window.to() - window.from()) / (double) segmentSize;
    double postings =
        share * Matchers.sumOfEstimates(Arrays.asList(addends).subList(0, essentials));
    if (window.count() * PROBE_COST * Math.max(1, essentials / 2) < postings) {
      probe(window, need, 0, null);
    } else if (essentials <= MAX_PROBED_ESSENTIALS) {
      Matchers.retainEssential(addends, remaining, window, need);
      probe(window, need, 0, null);
    } else {
      int summed = countUntil(need * UNSUMMED_SHARE);
      while (summed > essentials
          && addends[summed - 1].estimate > segmentSize / MIN_SUMMED_SPACING) {
        summed--;
      }
      var sums = ScoreSums.over(window);
      for (int i = 0; i < summed; i++) {
        addends[i].accumulate(window, sums);
      }
      sums.retainFrom((float) (need - remaining[summed]), window);
      probe(window, need, summed, sums);
    }
  }

  /** How many clauses come before the rest fall short of this score. */
  private int countUntil(double score) {
    int count = 0;
    while (count < addends.length && remaining[count] >= score) {
      count++;
    }
    return count;
  }

  /** Adds up each document's bounds, and drops it once the remaining clauses cannot save it. */
  private void probe(DocWindow window, double need, int first, @Nullable ScoreSums sums) {
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(window); ) {
      if (sums == null) {
        batch.setScores(0);
      } else {
        sums.copyTo(batch);
      }
      for (int i = first; i < addends.length && batch.size > 0; i++) {
        DocBatch own = batch.spare();
        addends[i].score(own, Precision.IMPACTS);
        batch.addScores(own, 0);
        if (need > remaining[i + 1]) {
          batch.retainFrom(need - remaining[i + 1]);
        }
      }
      batch.addTo(window);
    }
  }
}
