package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ScoreSums;

/**
 * Removes the documents whose clauses cannot add up to the need. It ignores how the clauses are
 * nested and which are required, so that a rare word in the title is not lumped with the same
 * word's long list in the body.
 *
 * <p>It adds up whole windows as its {@link SumPlan} says. Where hits are wanted, the documents
 * that this leaves wait as {@link Survivors} until they are many or the segment ends. The best of
 * them then raise the bar, so most are never looked up. Costs are in summed postings of a list.
 */
final class SumPruner {
  /** Looking up one document in one clause. */
  private static final double PROBE_COST = 10;

  /** Setting up and reading the sum of one document. */
  private static final double SUM_COST = 1 / 50.0;

  /** Sums have room for this many times the need. */
  private static final double HEADROOM = 1.4;

  /** With no bar yet, it is taken to become this share of the likely best score. */
  private static final double LIKELY_NEED = 0.5;

  /**
   * If the first window leaves more documents, its best are scored before the others are listed.
   */
  private static final int MANY_AT_FIRST = 384;

  private static final int MAX_SURVIVORS = 3000;

  /** So many scores show what ties look like, and the others need none. */
  private static final int MAX_AMONG_TIES = 24;

  /** So many survivors for each hit are looked up first. */
  private static final int FIRST_PER_HIT = 4;

  /** If more of a batch are left, their scores are too close for bytes to tell apart. */
  private static final int TOO_CLOSE = 200;

  private final Matcher whole;
  private final SumPlan plan;
  private final Survivors survivors = new Survivors();

  /** How many clauses a window sums if it sums any, or -1 before the first. */
  private int toSum = -1;

  /** The units of {@link ScoreSums} in a score of 1, in the latest window. */
  private double scale = 1;

  /** The words of the longest window so far. A window that is no longer adds few hits. */
  private int longest;

  SumPruner(Matcher whole, int segmentSize) {
    this.whole = whole;
    plan = new SumPlan(whole, segmentSize);
  }

  /**
   * See {@link Matcher#prune}.
   *
   * @param isNarrowed whether the whole clause has narrowed the window already
   */
  void prune(DocWindow window, Bar bar, boolean isNarrowed) {
    // Ties are sooner removed than phrases are summed, and may be all that is left to sum.
    boolean tiesFirst = isNarrowed && (!whole.narrowsExactly || bar.meetsTies());
    if (tiesFirst) {
      bar.removeTies(window);
    }
    int count = window.count();
    if (plan.bound < bar.need()) {
      window.clear();
      return;
    }
    if (count == 0 || plan.bound <= 0 || !Double.isFinite(plan.bound)) {
      return;
    }
    toSum = toSum < 0 ? plan.guessWorthSumming(likelyNeed(bar), bar.isFloor()) : toSum;
    // Each change between summing and not ends the wait of the survivors, so it leans to the last.
    double probing = PROBE_COST * count * (1 + plan.clauses()) / (plan.summed() > 0 ? 1 : 2);
    ScoreSums sums = null;
    if (probing > (SUM_COST + plan.cost(toSum)) * (window.to() - window.from())) {
      sums = sum(window, bar);
    } else {
      take(0, bar);
    }
    if (sums != null && !isNarrowed && bar.need() <= plan.assumed()) {
      whole.narrow(window, 0);
    }
    if (!tiesFirst) {
      bar.removeTies(window);
    }
    refineOrKeep(window, sums, bar);
  }

  /** Takes the documents that the sums have left, or all if there are no sums. */
  private void refineOrKeep(DocWindow window, @Nullable ScoreSums sums, Bar bar) {
    boolean waits = !plan.areConstant && bar.awaits(this);
    DocBatch batch = DocBatch.ofThread();
    batch.start();
    while (batch.takeNext(
        window, waits && bar.meetsTies() ? mostAmongTies(bar) : DocBatch.CAPACITY)) {
      setBounds(batch, sums);
      if (!waits) {
        plan.refine(batch, bar.need());
        batch.addTo(window);
        continue;
      }
      survivors.addAll(batch);
      int most = bar.meetsTies() ? mostAmongTies(bar) : MAX_SURVIVORS;
      if (survivors.size() > most) {
        offerUntil(most / 2, bar);
        bar.removeTies(window);
        batch.start();
      }
    }
  }

  /** Offers all the documents that wait. */
  void finish(Bar bar) {
    offerUntil(0, bar);
  }

  private void offerUntil(int left, Bar bar) {
    DocBatch batch = DocBatch.ofThread();
    survivors.retainFrom(bar.need());
    for (int count = firstBatch(bar); survivors.size() > left; count = DocBatch.CAPACITY * 2 / 3) {
      survivors.takeBest(count, bar.need(), plan.assumed() + ScoreSums.MAX / scale, batch);
      offer(batch, bar);
      survivors.retainFrom(bar.need());
    }
  }

  /** Removing ties takes a look at the whole window, so more hits come in larger batches. */
  private static int mostAmongTies(Bar bar) {
    return bar.limit() <= MAX_AMONG_TIES ? MAX_AMONG_TIES : firstBatch(bar);
  }

  private static int firstBatch(Bar bar) {
    return Math.clamp((long) FIRST_PER_HIT * bar.limit(), Long.SIZE, DocBatch.CAPACITY / 2);
  }

  private void offer(DocBatch batch, Bar bar) {
    plan.refine(batch, bar.need());
    if (batch.size > TOO_CLOSE && !bar.meetsTies()) {
      whole.score(batch, Precision.IMPACTS);
      batch.retainFrom(Math.max(0, bar.need()));
    }
    bar.offer(batch);
  }

  /** The survivors' bounds hold only for the clauses that they were summed with. */
  private void take(int count, Bar bar) {
    if (count != plan.summed()) {
      finish(bar);
      plan.take(count);
    }
  }

  private double likelyNeed(Bar bar) {
    return bar.need() > 0 ? bar.need() : LIKELY_NEED * plan.likelyBest;
  }

  private ScoreSums sum(DocWindow window, Bar bar) {
    boolean isFirst = window.words() > 2 * longest;
    longest = Math.max(longest, window.words());
    while (true) {
      take(toSum, bar);
      chooseScale(bar, isFirst);
      ScoreSums sums = plan.sum(window, scale);
      int left = sums.retainFrom(unitsOf(bar.need() - plan.assumed()), window);
      if (left > (isFirst ? MANY_AT_FIRST : MAX_SURVIVORS) && bar.limit() > 0) {
        raiseBar(sums, window, bar, left);
        var _ = sums.retainFrom(unitsOf(bar.need() - plan.assumed()), window);
        if (plan.clauses() == 1) {
          whole.narrow(window, bar.need());
        }
        bar.removeTies(window);
        left = window.count();
      }
      double share = left / (double) (window.to() - window.from());
      toSum = plan.worthSumming(share, likelyNeed(bar));
      if (toSum == plan.summed() || !plan.paysToRepeat(toSum, share)) {
        TieBar ties = bar.ties();
        if (plan.areConstant && plan.sumsAll() && ties != null) {
          removeLosingSums(sums, window, ties);
        }
        return sums;
      }
    }
  }

  /** For constants it is a power of two, so that a whole sum bounds a score to the last bit. */
  private void chooseScale(Bar bar, boolean isFirst) {
    double most = Math.max(HEADROOM * bar.need(), isFirst || bar.need() <= 0 ? plan.likelyBest : 0);
    most = bar.need() > 0 ? Math.min(most, 2 * HEADROOM * bar.need()) : most;
    // The sums span only what the summed clauses give, which may be nothing.
    double span = Math.max(most - plan.assumed(), most / 2);
    span = Math.min(span, plan.bound - plan.assumed() + most / ScoreSums.MAX_WEIGHT);
    scale = Math.min(plan.maxScale, (ScoreSums.MAX - 1) / span);
    scale = plan.areConstant ? Math.scalb(1.0, Math.getExponent(scale)) : scale;
  }

  private void removeLosingSums(ScoreSums sums, DocWindow window, TieBar ties) {
    DocWindow kept = window.spareCopyOf(window);
    var _ = sums.retainFrom((int) Math.min(ScoreSums.MAX, ties.score() * scale) + 1, kept);
    DocWindow tied = kept.spareCopyOf(window);
    tied.removeAll(kept);
    ties.retainWinners(tied);
    kept.addAll(tied);
    window.retainAll(kept);
  }

  /** Offers the best of a window's many documents, which then leave it. */
  private void raiseBar(ScoreSums sums, DocWindow window, Bar bar, int left) {
    int wanted = firstBatch(bar);
    DocWindow best = window.spareCopyOf(window);
    int low = Math.max(0, unitsOf(bar.need() - plan.assumed()));
    for (int high = ScoreSums.MAX + 1, count = left; count > wanted && high - low > 1; ) {
      int middle = (low + high) / 2;
      DocWindow better = best.spareCopyOf(best);
      int reached = sums.retainFrom(middle, better);
      if (reached < wanted / 3) {
        high = middle;
      } else {
        low = middle;
        count = reached;
        best.retainAll(better);
      }
    }
    DocBatch batch = DocBatch.ofThread();
    batch.start();
    if (low > 0 && batch.takeNext(best, wanted)) {
      batch.removeFrom(window);
      setBounds(batch, sums);
      offer(batch, bar);
    }
  }

  private void setBounds(DocBatch batch, @Nullable ScoreSums sums) {
    double unit = 1 / scale;
    for (int i = 0; i < batch.size; i++) {
      int sum = sums == null ? ScoreSums.MAX : sums.get(batch.docs[i]);
      batch.scores[i] = sum == ScoreSums.MAX ? plan.bound : plan.assumed() + sum * unit;
    }
  }

  /** No document with this score has a lower sum. */
  private int unitsOf(double score) {
    return (int) Math.min(ScoreSums.MAX, Math.ceil(score * scale));
  }
}
