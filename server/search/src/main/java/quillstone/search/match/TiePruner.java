package quillstone.search.match;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import quillstone.index.segment.DocWindow;

/**
 * Removes, without scoring them, documents that can at best tie with the bar and would lose the
 * tie, or that tie with one another just below it. It learns of them from the batches that are
 * scored.
 */
final class TiePruner {
  /** Fewer candidates are scored sooner than they are compared with a model. */
  static final int MIN_CANDIDATES = 40;

  /** So many equal scores in a batch, and a share of it, make one of them a model. */
  private static final int MIN_TIES = 8;

  private static final int MIN_TIES_ONE_IN = 8;

  private static final int MAX_MODELS = 4;

  /** A model is given up when it removes less than one in so many of a window's candidates. */
  private static final int MIN_REMOVED_ONE_IN = 16;

  /** After so many models that never helped, the ties are of a kind that impacts cannot tell. */
  private static final int MAX_FAILURES = 6;

  private final Matcher root;
  private final List<TieModel> models = new ArrayList<>();
  private int failures;

  /** A document of the last batch whose score many others had, or -1. */
  private int typical = -1;

  TiePruner(Matcher root) {
    this.root = root;
  }

  boolean hasModels() {
    return !models.isEmpty();
  }

  /** Looks for a common score in a batch. */
  void study(DocBatch batch) {
    int doc = failures < MAX_FAILURES ? batch.typical(MIN_TIES, MIN_TIES_ONE_IN) : -1;
    typical = doc < 0 ? typical : doc;
  }

  /** Prunes by all the models that it knows. It uses the thread's batch. */
  void prune(DocWindow window, TieBar bar) {
    if (root.maxScore == bar.score()) {
      bar.retainWinners(window);
      return;
    }
    for (Iterator<TieModel> each = models.iterator(); each.hasNext(); ) {
      if (!pays(each.next(), window, bar)) {
        each.remove();
      }
    }
    pruneByLatest(window, bar);
  }

  /** Prunes by the model that the last batch suggests, if any. It uses the thread's batch. */
  void pruneByLatest(DocWindow window, TieBar bar) {
    if (typical < 0 || window.count() < MIN_CANDIDATES) {
      return;
    }
    var model = new TieModel(root, typical);
    typical = -1;
    if (model.bound > bar.score() || !pays(model, window, bar)) {
      failures++;
    } else if (models.size() < MAX_MODELS) {
      models.add(model);
    }
  }

  /** False if the model has proved to be of little use. */
  private boolean pays(TieModel model, DocWindow window, TieBar bar) {
    int candidates = window.count();
    if (candidates < MIN_CANDIDATES) {
      return true;
    }
    DocWindow losers = window.spareCopyOf(window);
    model.retainNoBetter(losers);
    int alike = losers.count();
    if (model.bound == bar.score()) {
      DocWindow winners = losers.spareCopyOf(losers);
      bar.retainWinners(winners);
      losers.removeAll(winners);
    }
    window.removeAll(losers);
    return alike >= Math.min(MIN_CANDIDATES, candidates / MIN_REMOVED_ONE_IN);
  }
}
