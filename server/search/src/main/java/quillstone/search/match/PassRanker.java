package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;

/**
 * Ranks segments by MaxScore, in {@link Pass passes}, until the query's bound is below the bar. So
 * the cost follows the shortest lists, and not the number of documents. Each pass covers a whole
 * group of segments, which is mostly all of them, so a small segment costs little more than finding
 * the words in it. Where passes would be too dear, it leaves the largest segment to windows and
 * goes on with the others. Owned by one thread at a time.
 */
public final class PassRanker {
  /** Looking up one candidate costs about as much as taking so many documents through windows. */
  private static final int DOCS_PER_LOOKUP = 250;

  /**
   * Or as so many that a filter has left out between its ranges. Each list is then entered in
   * hundreds of places, which a pass mostly avoids.
   */
  private static final int FILTERED_OUT_PER_LOOKUP = 50;

  /** Or as summing so many postings. */
  private static final double POSTINGS_PER_LOOKUP = 7;

  /** The same for starting on windows at all. */
  private static final int WINDOWS_COST = 1500;

  /** And for starting on those of each segment. */
  private static final int SEGMENT_WINDOWS_COST = 450;

  private static final int MAX_OVERRUN = 3;

  /** A step ends after so many batches, or sooner if they have a full one's candidates. */
  private static final int BATCHES_PER_STEP = 8;

  private final QueryPlan plan;
  private final ShardSet shards;
  private final TopScores top;
  private final List<Scope> scopes;
  private final PassChooser chooser = new PassChooser();

  /** The first scope that is in no group yet. */
  private int nextScope;

  // The group at hand. There is none if the root is null.
  private @Nullable SegmentGroup group;
  private @Nullable Matcher root;
  private @Nullable Pass pass;

  /** The work that passes may still take before windows would have been cheaper. */
  private double budget;

  private boolean budgetHasSums;

  /** How many more candidates the pass may read before it is weighed again. */
  private double allowed;

  public PassRanker(QueryPlan plan, List<SegmentView> views, ShardSet shards, TopScores top) {
    this(plan, shards, top, scopes(plan, views, shards));
    plan.prefetch(scopes);
  }

  PassRanker(QueryPlan plan, ShardSet shards, TopScores top, List<Scope> scopes) {
    this.plan = plan;
    this.shards = shards;
    this.top = top;
    this.scopes = scopes;
  }

  /** Offers all the hits. */
  public void rankAll() {
    while (true) {
      if (!rankSome()) {
        SegmentSearch windows = takeForWindows();
        if (windows == null) {
          return;
        }
        while (windows.nextWindow()) {
          windows.rankWindow(top);
        }
      }
    }
  }

  /**
   * Offers some hits. False if it cannot go on before {@link #takeForWindows}. It may be called
   * again after a {@link java.util.concurrent.CancellationException}.
   */
  public boolean rankSome() {
    if (root == null && !bindNextGroup()) {
      return false;
    }
    DocBatch batch = DocBatch.ofThread();
    for (int left = DocBatch.CAPACITY; left > 0 && root != null; ) {
      if (pass != null) {
        left -= Math.max(goOn(pass, batch), DocBatch.CAPACITY / BATCHES_PER_STEP);
      } else if (root.findBound(false) < root.needOf(top.barScore())) {
        root = null;
      } else if (!startPass(root)) {
        return false;
      }
    }
    return root != null || nextScope < scopes.size();
  }

  /** A search whose windows must be ranked before passes go on. Null if all hits are found. */
  public @Nullable SegmentSearch takeForWindows() {
    if (root == null) {
      return null;
    }
    SegmentGroup segments = requireNonNull(group);
    int scope = segments.largest();
    Binding rest = segments.leave(scope);
    root = segments.open == 0 ? null : root;
    if (budget >= 0 || segments.openDocs() < segments.scopes[scope].docs) {
      // Otherwise passes have met ties, as they would in other segments of that size.
      renewBudget(segments);
    }
    return new SegmentSearch(plan, segments.scopes[scope], rest, shards, top.barScore());
  }

  private boolean bindNextGroup() {
    if (nextScope == scopes.size()) {
      return false;
    }
    int end = nextScope + 1;
    long docs = scopes.get(nextScope).segment().size();
    while (end < scopes.size()
        && plan.bindsAtOnce(end + 1 - nextScope, docs += scopes.get(end).segment().size())) {
      end++;
    }
    group = new SegmentGroup(scopes.subList(nextScope, end));
    root = plan.bind(group, top.barScore());
    nextScope = end;
    renewBudget(group);

    return true;
  }

  private void renewBudget(SegmentGroup segments) {
    budget =
        WINDOWS_COST
            + SEGMENT_WINDOWS_COST * segments.open
            + (double) segments.openDocs() / DOCS_PER_LOOKUP;
    for (int i = 0; i < segments.scopes.length; i++) {
      Scope scope = segments.scopes[i];
      if (scope.isFiltered && segments.isOpen(i)) {
        budget += (scope.to() - scope.from() - scope.docs) / (double) FILTERED_OUT_PER_LOOKUP;
      }
    }
    budgetHasSums = false;
  }

  /** Most searches never need to know what summing their words would cost. */
  private boolean affords(double work, Matcher query, SegmentGroup segments) {
    if (work > budget && budget >= 0 && !budgetHasSums) {
      budget += Matchers.costOfSumming(query, segments.openDocs()) / POSTINGS_PER_LOOKUP;
      budgetHasSums = true;
    }
    return work <= budget;
  }

  private boolean startPass(Matcher query) {
    SegmentGroup segments = requireNonNull(group);
    double need = query.needOf(top.barScore());
    chooser.reset(segments.scopes[segments.largest()].ranges.length / 2);
    query.propose(chooser, need, 1);
    if (chooser.driver == null || !affords(chooser.work, query, segments) || !top.wantsFew()) {
      return false;
    }
    budget -= chooser.work / 2;
    pass = new Pass(plan.space, query, segments, shards, chooser.driver, chooser.tier, need);
    pass.prefetch(plan.prefetcher);
    allowed =
        chooser.tier == null && !chooser.driver.isCrowded
            ? MAX_OVERRUN * (chooser.ownWork + DocBatch.CAPACITY)
            : Double.POSITIVE_INFINITY;
    return true;
  }

  /** Returns how many candidates it read. */
  private int goOn(Pass current, DocBatch batch) {
    int candidates = current.rankBatch(batch, top);
    budget = current.isTied ? -1 : budget;
    allowed -= current.dropsTies() ? 0 : candidates;
    if (allowed < 0) {
      requireNonNull(chooser.driver).isCrowded = true;
    }
    pass = candidates > 0 && budget >= 0 && allowed >= 0 ? current : null;
    return candidates;
  }

  private static List<Scope> scopes(QueryPlan plan, List<SegmentView> views, ShardSet shards) {
    var scopes = new ArrayList<Scope>(views.size());
    for (int i = 0; i < views.size(); i++) {
      Scope scope = plan.zones.scopeOf(views.get(i), shards);
      if (scope.docs > 0) {
        scopes.add(scope);
      }
    }
    return scopes;
  }
}
