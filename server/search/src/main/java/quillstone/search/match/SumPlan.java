package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ScoreSums;

/**
 * Chooses which clauses of a sum are <em>summed</em> over whole windows. The others are
 * <em>assumed</em> to give their bounds, and are looked up for the documents that are left. Each
 * summed clause leaves fewer, about exponentially so. Costs are in summed postings of a list.
 */
final class SumPlan {
  /** What a document that the sums leave costs later on. */
  private static final double SURVIVOR_COST = 12.5;

  /** Sums that are too high by this share of the need leave e times as many documents. */
  private static final double SPREAD = 0.08;

  /** About the share of documents that even the closest sums leave. */
  private static final double LEAST_LEFT = 1 / 4000.0;

  /** The same while no hit has beaten the floor, which may be that of a far larger collection. */
  private static final double LEAST_LEFT_BY_FLOOR = 1 / 60000.0;

  /** In a window no longer than this, waiting for the start of each list takes most of the time. */
  private static final int SHORT_WINDOW_WORDS = 512;

  // The highest score, and about the highest that any document gets.
  final double bound;
  final double likelyBest;

  final double maxScale;
  final boolean areConstant;

  /** Those that gain most for their cost first. */
  private final Addend[] addends;

  /** For each place among those, the most that the clauses from there on can score. */
  private final double[] remaining;

  /** What constants give nearly every document. */
  private final double certain;

  private int summed;

  /** An inner conjunction stays whole, since it is in far fewer documents than its clauses. */
  SumPlan(Matcher whole, int segmentSize) {
    var clauses = new ArrayList<Matcher>();
    List<Matcher> own = whole.addends();
    Matchers.flatten(own.isEmpty() ? List.of(whole) : own, clauses);
    double sure = 0;
    addends = new Addend[clauses.size()];
    double heaviest = 0;
    double squares = 0;
    boolean constant = true;
    for (int i = 0; i < addends.length; i++) {
      Addend addend = new Addend(clauses.get(i), whole.requires(clauses.get(i)), segmentSize);
      sure += addend.gain == 0 ? addend.clause.bound : 0;
      addends[i] = addend;
      heaviest = addend.weight() > heaviest ? addend.weight() : heaviest;
      squares += (double) addend.clause.bound * addend.clause.bound;
      constant = constant && addend.clause.isConstant();
    }
    var _ = FewItems.sort(addends, addends.length, each -> each.cost / each.gain);
    remaining = new double[addends.length + 1];
    for (int i = addends.length - 1; i >= 0; i--) {
      remaining[i] = remaining[i + 1] + addends[i].clause.bound;
    }
    bound = remaining[0];
    certain = sure;
    likelyBest = Math.min(bound, Math.sqrt(3 * squares));
    maxScale = ScoreSums.MAX_WEIGHT / heaviest;
    areConstant = constant;
  }

  int clauses() {
    return addends.length;
  }

  int summed() {
    return summed;
  }

  boolean sumsAll() {
    return summed == addends.length;
  }

  double assumed() {
    return remaining[summed];
  }

  /** What summing so many clauses costs for each document of a window's stretch. */
  double cost(int count) {
    double cost = 0;
    for (int i = 0; i < count; i++) {
      cost += addends[i].cost;
    }
    return cost;
  }

  /** How many are likely to pay, before any window has shown what they leave. */
  int guessWorthSumming(double need, boolean isFloor) {
    double left = isFloor ? LEAST_LEFT_BY_FLOOR : LEAST_LEFT;
    int count = addends.length;
    for (; count > 1; count--) {
      double more = left * Math.expm1(addends[count - 1].gain / spread(need));
      if (more * SURVIVOR_COST > addends[count - 1].cost) {
        break;
      }
      left += more;
    }
    return count;
  }

  /** How many pay, if those that are summed leave this share of the documents. */
  int worthSumming(double share, double need) {
    double left = share;
    int count = summed;
    for (; count < addends.length; count++) {
      double fewer = -left * Math.expm1(-addends[count].gain / spread(need));
      if (fewer * SURVIVOR_COST < addends[count].cost) {
        break;
      }
      left -= fewer;
    }
    return count;
  }

  /** Whether summing again with so many clauses costs less than this share of the documents. */
  boolean paysToRepeat(int count, double share) {
    return share * SURVIVOR_COST > cost(count);
  }

  void take(int count) {
    summed = count;
  }

  ScoreSums sum(DocWindow window, double scale) {
    var sums = ScoreSums.over(window);
    if (window.words() <= SHORT_WINDOW_WORDS) {
      var prefetcher = new Prefetcher();
      for (int i = 0; i < summed; i++) {
        addends[i].prefetch(prefetcher, window);
      }
      prefetcher.load();
    }
    for (int i = 0; i < summed; i++) {
      addends[i].addTo(sums, window, scale);
    }
    return sums;
  }

  /** Looks the documents up in the assumed clauses, and drops each once the rest cannot save it. */
  void refine(DocBatch batch, double need) {
    batch.addToScores(-assumed());
    for (int i = summed; i < addends.length && batch.size > 0; i++) {
      addends[i].clause.check(batch, need - remaining[i + 1], false);
    }
  }

  private double spread(double need) {
    return SPREAD * (need > certain ? need - certain : need);
  }
}
