package quillstone.search.match;

import java.util.List;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.T;
import quillstone.index.segment.ScoreSums;
import java.util.ArrayList;
import quillstone.index.segment.DocWindow;
import quillstone.search.match.Addend.Level;

/**
 * Chooses how closely each clause of a sum is added up. Closer sums leave fewer documents to be
 * looked up, about exponentially so. Costs are in summed postings of a list.
 */
final class SumPlan {
  /** Takes a clause to a level. */
  private record Step(Addend addend, Level level, double cost, double gain) {}

  /** What a document that the sums leave costs later on. */
  private static final double SURVIVOR_COST = T.d("sc", 25);

  /** Sums that are too high by this share of the need leave e times as many documents. */
  private static final double SPREAD = T.d("sp", 0.08);

  /** About the share of documents that even the closest sums leave. */
  private static final double LEAST_LEFT = 1 / T.d("ll", 4000);

  private static final int PREFETCHED_CLAUSES = T.i("pf", 16);

  /** The highest score, and about the highest that any document gets. */
  final double bound;

  final double likelyBest;

  final double maxScale;
  final boolean areConstant;

  /** Those that can score most first. */
  private final Addend[] addends;

  /** Those that gain most for their cost first. */
  private final Step[] steps;

  static final boolean SPF=T.i("spf",0)>0;
private int taken;

  /** What the clauses that are not summed may add. */
  private double assumed;

  SumPlan(List<Matcher> clauses, int segmentSize) {
    addends = new Addend[clauses.size()];
    var all = new ArrayList<Step>();
    double heaviest = 0;
    boolean constant = true;
    for (int i = 0; i < addends.length; i++) {
      Addend addend = new Addend(clauses.get(i), segmentSize);
      addends[i] = addend;
      heaviest = Math.max(heaviest, addend.weight());
      constant &= addend.clause.isConstant();
      addSteps(addend, all);
    }
    var _ = FewItems.sort(addends, addends.length, each -> -each.clause.bound);
    steps = FewItems.sort(all.toArray(new Step[0]), all.size(), step -> step.cost / step.gain);
    double likely = 0;
    for (int i = 0; i < addends.length; i++) {
      assumed += addends[i].clause.bound;
      likely = i < 3 + addends.length / 8 ? assumed : likely;
    }
    bound = assumed;
    likelyBest = likely;
    maxScale = ScoreSums.MAX_WEIGHT / heaviest;
    areConstant = constant;
  }

  private static void addSteps(Addend addend, List<Step> steps) {
    var last = new Step(addend, Level.IMPACTS, addend.cost(Level.IMPACTS), addend.gain(Level.IMPACTS));
    if (addend.hasPresence()) {
      // It must sort before the last.
      double gain = Math.max(addend.gain(Level.PRESENCE), last.gain);
      steps.add(new Step(addend, Level.PRESENCE, Math.min(last.cost / 2, addend.cost(Level.PRESENCE)), gain));
    }
    steps.add(last);
  }

  int clauses() {
    return addends.length;
  }

  int taken() {
    return taken;
  }

  boolean isClosest() {
    return taken == steps.length;
  }

  double assumed() {
    return assumed;
  }

  /** What so many steps cost for each document of a window's stretch. */
  double cost(int count) {
    double cost = 0;
    for (int i = 0; i < count; i++) {
      cost += steps[i].cost;
    }
    return cost;
  }

  /** How many steps are likely to pay, before any window has shown what they leave. */
  int guessSteps(double need) {
    double left = LEAST_LEFT;
    int count = steps.length;
    for (; count > 0; count--) {
      double more = left * Math.expm1(steps[count - 1].gain / (SPREAD * need));
      if (more * SURVIVOR_COST > steps[count - 1].cost) {
        break;
      }
      left += more;
    }
    return count;
  }

  /** How many pay, if those that are taken leave this share of the documents. */
  int stepsFor(double share, double need) {
    double left = share;
    int count = taken;
    for (; count < steps.length; count++) {
      double fewer = -left * Math.expm1(-steps[count].gain / (SPREAD * need));
      if (fewer * SURVIVOR_COST < steps[count].cost) {
        break;
      }
      left -= fewer;
    }
    return count;
  }

  /** Whether summing again with so many steps costs less than this share of the documents. */
  boolean paysToRepeat(int count, double share) {
    return share * SURVIVOR_COST > 2 * cost(count);
  }

  void take(int count) {
    taken = count;
    for (Addend addend : addends) {
      addend.level = Level.ASSUMED;
    }
    for (int i = 0; i < count; i++) {
      steps[i].addend.level = steps[i].level;
    }
    assumed = 0;
    for (Addend addend : addends) {
      assumed += addend.level == Level.ASSUMED ? addend.clause.bound : 0;
    }
  }

  /** A list's part of a window is short, so waiting for its start would take most of the time. */
  ScoreSums sum(DocWindow window, double scale, Prefetcher prefetcher) {
    var sums = ScoreSums.over(window);
    for (int first = 0; first < addends.length; first += PREFETCHED_CLAUSES) {
      int end = Math.min(addends.length, first + PREFETCHED_CLAUSES);
      for (int i = first; i < end && SPF; i++) { addends[i].prefetch(prefetcher, window);
      }
      prefetcher.load();
      for (int i = first; i < end; i++) {
        addends[i].addTo(sums, window, scale);
      }
    }
    return sums;
  }

  /** Looks the documents up wherever their sums are loose, and keeps those with the need. */
  void refine(DocBatch batch, double need) {
    for (Level level : List.of(Level.ASSUMED, Level.PRESENCE)) {
      for (int i = 0; i < addends.length && batch.size > 0; i++) {
        if (addends[i].level == level) {
          addends[i].refine(batch, need);
        }
      }
    }
  }
}
