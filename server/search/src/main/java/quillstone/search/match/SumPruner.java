package quillstone.search.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ScoreSums;

/**
 * Removes the documents whose clauses cannot add up to the need, by MaxScore. It ignores how the
 * clauses are nested and which are required, so that a rare word in the title is not lumped with
 * the same word's long list in the body.
 *
 * <p>The <em>essential</em> clauses are those before the point from which all the rest together
 * fall short of the need. Only their documents can reach it. A clause is either <em>summed</em>,
 * with all its postings in the window, or <em>probed</em> for each document that is still left.
 * Costs are in summed postings.
 */
final class SumPruner {
  /** With more essential clauses, their documents are too many to be worth listing. */
  private static final int MAX_LISTED_ESSENTIALS = 4;

  /** Probing one document for one clause. */
  private static final int PROBE_COST = 8;

  /** Marking the documents of so many postings in a window costs as much as one probe. */
  private static final int LISTED_PER_PROBE = 4;

  /** Setting up and reading the sums of so many documents costs as much as one posting. */
  private static final int DOCS_PER_POSTING = 16;

  /** Between two counts of the documents that are left, the unsummed score falls to this share. */
  private static final double STEP = 0.8;

  /** With no bar, the clauses that are summed first leave this share of the highest score. */
  private static final double UNSUMMED_AT_FIRST = 0.1;

  /** With more documents left, the clauses that are still unsummed are why few drop out. */
  private static final int MAX_COPIES_PER_WORD = 4;

  private static final int PREFETCHED_CLAUSES = 16;

  /** Those that can score most for the length of their lists first. */
  private final Matcher[] addends;

  /** For each place among those, the most that the clauses from there on can score. */
  private final double[] remaining;

  /** The units of {@link ScoreSums} in a score of 1. Each clause may round up by a few. */
  private final double scale;

  /** The scale is then a power of two, so that a whole sum bounds a score to the last bit. */
  private final boolean areConstant;

  private final Prefetcher prefetcher = new Prefetcher();

  /** How many clauses the last window took. The next one will take about as many. */
  private int lastSummed;

  /** The words of the longest window so far. A window that is no longer adds few hits. */
  private int longest;

  SumPruner(List<Matcher> clauses) {
    // An inner conjunction stays whole, since it is in far fewer documents than its clauses.
    var list = new ArrayList<Matcher>();
    Matchers.flatten(clauses, list);
    addends =
        FewItems.sort(Matchers.toArray(list), list.size(), each -> each.estimate / each.maxScore);
    remaining = Matchers.remainingScores(addends);
    double most = 0;
    boolean constant = true;
    for (Matcher addend : addends) {
      most += addend.maxAccumulated();
      constant &= addend.isConstant();
    }
    double finest = (0.99 * ScoreSums.MAX - 2 * addends.length) / most;
    scale = constant && finest > 0 ? Math.scalb(1.0, Math.getExponent(finest)) : finest;
    areConstant = constant;
  }

  void prune(DocWindow window, Bar bar, int segmentSize) {
    double need = bar.need();
    int essentials = countUntil(need);
    if (need > 0
        && essentials <= MAX_LISTED_ESSENTIALS
        && isDenserThanLists(window, essentials, segmentSize)) {
      Matchers.retainEssential(addends, remaining, window, need);
    }
    if (essentials <= MAX_LISTED_ESSENTIALS) {
      bar.removeTies(window);
    }
    double probing = (double) window.count() * PROBE_COST * Math.max(1, essentials / 2);
    double summing = window.words() * (Long.SIZE / DOCS_PER_POSTING);
    for (int i = 0; i < essentials; i++) {
      summing += costOfSumming(i, window, segmentSize);
    }
    if (probing > summing && scale > 0 && addends.length > 0) {
      sum(window, bar, segmentSize);
    } else if (need > 0) {
      probe(window, need, 0, null);
    }
  }

  private boolean isDenserThanLists(DocWindow window, int essentials, int segmentSize) {
    double share = (window.to() - window.from()) / (double) segmentSize;
    double postings =
        share * Matchers.sumOfEstimates(Arrays.asList(addends).subList(0, essentials));
    return window.count() * LISTED_PER_PROBE * Math.max(1, essentials / 2) >= postings;
  }

  /** Sums clauses until so few documents are left that probing the next one costs less. */
  private void sum(DocWindow window, Bar bar, int segmentSize) {
    var sums = ScoreSums.over(window);
    int summed = 0;
    boolean isFirst = window.words() > longest;
    longest = Math.max(longest, window.words());
    int goal =
        lastSummed > 0
            ? lastSummed - 1
            : countUntil(bar.need() > 0 ? bar.need() : UNSUMMED_AT_FIRST * remaining[0]);
    for (int before = Integer.MAX_VALUE; ; ) {
      accumulate(summed, goal, window, sums, segmentSize);
      summed = goal;
      if (isFirst) {
        raiseBar(sums, window, bar);
      }
      int left = sums.retainFrom(unitsOf(bar.need() - remaining[summed]), window);
      // Copies of a form stay, however many clauses are summed.
      boolean areCopies =
          !areConstant && left > STEP * before && left < MAX_COPIES_PER_WORD * window.words();
      before = left;
      if (summed == addends.length
          || areCopies
          || (double) left * PROBE_COST <= costOfSumming(summed, window, segmentSize)) {
        break;
      }
      goal = Math.max(summed + 1, countUntil(STEP * remaining[summed]));
    }
    lastSummed = summed;
    TieBar ties = bar.ties();
    if (areConstant && summed == addends.length && ties != null) {
      removeLosingSums(sums, window, ties);
    }
    bar.removeTies(window);
    probe(window, bar.need(), summed, sums);
  }

  private void removeLosingSums(ScoreSums sums, DocWindow window, TieBar ties) {
    DocWindow kept = window.spareCopyOf(window);
    var _ = sums.retainFrom(unitsOf(ties.score()) + 1, kept);
    DocWindow tied = kept.spareCopyOf(window);
    tied.removeAll(kept);
    ties.retainWinners(tied);
    kept.addAll(tied);
    window.retainAll(kept);
  }

  /** A list's part of a window is short, so waiting for its start would take most of the time. */
  private void accumulate(int from, int to, DocWindow window, ScoreSums sums, int segmentSize) {
    for (int first = from; first < to; first += PREFETCHED_CLAUSES) {
      int end = Math.min(to, first + PREFETCHED_CLAUSES);
      for (int i = first; i < end; i++) {
        addends[i].prefetch(prefetcher, window);
      }
      prefetcher.load();
      for (int i = first; i < end; i++) {
        addends[i].accumulate(window, sums, scale, densityOf(i, segmentSize));
      }
    }
  }

  /**
   * If many documents reach the need by their sums alone, the bar is far too low. The best of them
   * are then scored first, and leave the window.
   */
  private void raiseBar(ScoreSums sums, DocWindow window, Bar bar) {
    if (bar.limit() == 0) {
      return;
    }
    DocWindow best = window.spareCopyOf(window);
    int low = Math.max(1, unitsOf(bar.need()));
    int count = sums.retainFrom(low, best);
    if (count <= 2L * bar.limit()) {
      return;
    }
    for (int high = unitsOf(remaining[0]) + 1; count > 1.25 * bar.limit() && high - low > 1; ) {
      // The best sums are far below the highest that there could be.
      int middle = low + Math.max(1, (high - low) / 4);
      DocWindow better = best.spareCopyOf(best);
      int reached = sums.retainFrom(middle, better);
      if (reached < bar.limit()) {
        high = middle;
      } else {
        low = middle;
        count = reached;
        best.retainAll(better);
      }
    }
    DocWindow taken = best.spareCopyOf(best);
    DocBatch batch = DocBatch.ofThread();
    batch.start();
    for (int left = 2 * bar.limit(); left > 0 && batch.takeNext(best, left); ) {
      left -= batch.size;
      bar.offerEarly(batch);
    }
    taken.removeAll(best);
    window.removeAll(taken);
  }

  private double costOfSumming(int addend, DocWindow window, int segmentSize) {
    double density = densityOf(addend, segmentSize);
    return addends[addend].costOfAccumulating(density) * (window.to() - window.from());
  }

  private double densityOf(int addend, int segmentSize) {
    return Math.min(1, addends[addend].estimate / (double) segmentSize);
  }

  /** No document with this score has a lower sum. */
  private int unitsOf(double score) {
    return (int) Math.min(ScoreSums.MAX + 1, score * scale);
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
      for (int i = 0; i < batch.size; i++) {
        batch.scores[i] = sums == null ? 0 : sums.get(batch.docs[i]) / scale;
      }
      for (int i = first; i < addends.length && batch.size > 0; i++) {
        addends[i].check(batch, need - remaining[i + 1], false);
      }
      batch.addTo(window);
    }
  }
}
