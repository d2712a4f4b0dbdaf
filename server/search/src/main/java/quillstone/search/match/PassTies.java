package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import quillstone.index.segment.ImpactScale;

/**
 * Drops from a pass in one segment the postings that can at best tie with the bar and would lose,
 * or that tie just below it. A {@link TieModel} tells them by a look at their lengths and one in
 * each list, where checking and then scoring them would take three in each.
 */
final class PassTies {
  private static final int MAX_MODELS = 3;

  /** After so many models of no use in a segment, its ties are of a kind that none can tell. */
  private static final int MAX_FAILURES = 3;

  /** A model is given up once it has dropped less than one in so many of a pass's postings. */
  private static final int MIN_DROPPED_ONE_IN = 12;

  /** So many equal scores, and a share of their batch, are more than chance gives one word. */
  private static final int MIN_TIES = 16;

  private static final int MIN_TIES_ONE_IN = 2;

  private static final class Tried {
    final TieModel model;

    /** What it has spared, less what it has cost. It gets a few batches to start with. */
    int credit = 3 * DocBatch.CAPACITY;

    Tried(TieModel model) {
      this.model = model;
    }
  }

  private final Matcher root;
  private final GroupMatcher driver;
  private final Scope scope;
  private final Workspace space;
  private final List<Tried> models = new ArrayList<>();

  /** A document of the last batch whose score many others had, or -1. */
  private int typical = -1;

  /** The scope must be its group's current one. It uses the thread's batch. */
  PassTies(Matcher root, GroupMatcher driver, Scope scope, Workspace space, TopScores top) {
    this.root = root;
    this.driver = driver;
    this.scope = scope;
    this.space = space;
    for (int doc : scope.typical) {
      var _ = add(doc, top);
    }
  }

  boolean hasModels() {
    return !models.isEmpty();
  }

  boolean mayLearn() {
    return scope.failedModels < MAX_FAILURES && scope.typical.length < MAX_MODELS;
  }

  /** Looks for a common score in a batch. */
  void study(DocBatch scored) {
    typical = typical < 0 && mayLearn() ? scored.typical(MIN_TIES, MIN_TIES_ONE_IN) : typical;
  }

  /**
   * Makes a model of what it has studied, if it can. It uses the thread's batch.
   *
   * @param isNeeded whether it is a failure to have seen no common score
   */
  void learn(TopScores top, boolean isNeeded) {
    if (typical >= 0 && add(typical, top)) {
      scope.addTypical(typical);
    } else if (typical >= 0 || isNeeded) {
      scope.failedModels++;
    }
    typical = -1;
  }

  /** Takes the driver's postings. About so many such batches are left to read. */
  void dropLosers(DocBatch postings, TopScores top, double batches) {
    for (int m = models.size() - 1; m >= 0 && postings.size > 0; m--) {
      Tried tried = models.get(m);
      DocBatch losers = postings.aside();
      tried.model.findNoBetter(postings, losers);
      tried.credit += MIN_DROPPED_ONE_IN * losers.size - postings.size;
      if (tried.credit < 0) {
        models.remove(m);
      }
      if (tried.model.bound == top.barScore() && losers.size > 0) {
        top.retainTieLosers(scope, losers, space, losers.size * batches);
      }
      for (int i = 0; i < losers.size; i++) {
        postings.impacts[(int) losers.scores[i]] = ImpactScale.MAX + 1;
      }
      postings.retainImpactsBelow(ImpactScale.MAX + 1);
    }
  }

  private boolean add(int doc, TopScores top) {
    var model = new TieModel(root, doc, driver);
    return model.bound >= 0
        && model.bound <= top.barScore()
        && model.tellsTies()
        && models.add(new Tried(model));
  }
}
