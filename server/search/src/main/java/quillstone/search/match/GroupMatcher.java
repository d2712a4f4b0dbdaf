package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;

/**
 * A leaf of a query in all the segments of a group. A pass that a term or a phrase drives is
 * weighed by its <em>lead</em>: the segment in which it has the most searched postings.
 */
final class GroupMatcher extends Matcher {
  /** A deferred clause is bound at once in so many documents, since its estimate matters there. */
  private static final int MANY_DOCS = 1 << 15;

  /** A list that is shorter than the lead's by this factor is scanned if its tier does not fit. */
  private static final int MINOR_LIST = 4;

  /** Stands for a deferred clause that has not been bound yet. */
  private static final Matcher UNBOUND = new DocSetMatcher.All(0, 0);

  /** Listing it is taken to give one document in so many. */
  private static final int UNBOUND_ONE_IN = 4;

  private final SegmentGroup group;
  private final LeafClause leaf;
  private final @Nullable Matcher[] matchers;
  private final long checkOrder;

  /** Whether a pass has found far more good postings than expected, as it does among ties. */
  boolean isCrowded;

  // These hold while so many scopes are open.
  private int weighedOpen;
  private @Nullable PostingsMatcher lead;
  private int present;
  private double searchedPerLeadPosting;
  private double costOfListing;

  private GroupMatcher(
      SegmentGroup group,
      LeafClause leaf,
      @Nullable Matcher[] matchers,
      float maxScore,
      long estimate,
      long checkOrder,
      boolean narrowsExactly) {
    super(maxScore, estimate, narrowsExactly);
    this.group = group;
    this.leaf = leaf;
    this.matchers = matchers;
    this.checkOrder = checkOrder;
  }

  /** Null if it meets the need in no segment. */
  static @Nullable GroupMatcher of(SegmentGroup group, LeafClause leaf, double need) {
    @Nullable Matcher[] matchers = new Matcher[group.scopes.length];
    boolean deferred = leaf.isDeferred();
    float maxScore = NO_MATCH;
    long estimate = 0;
    long order = 0;
    boolean exact = true;
    for (int i = 0; i < matchers.length; i++) {
      Scope scope = group.scopes[i];
      if (deferred && scope.docs < MANY_DOCS) {
        matchers[i] = UNBOUND;
        maxScore = (float) leaf.ceiling;
        estimate += scope.segment().size() / 4;
        order += scope.segment().size() / 4;
        continue;
      }
      Matcher matcher = leaf.bindIn(scope);
      if (matcher != null && matcher.maxScore >= need) {
        matchers[i] = matcher;
        maxScore = matcher.maxScore > maxScore ? matcher.maxScore : maxScore;
        estimate += matcher.estimate;
        order += matcher.checkOrder();
        exact &= matcher.narrowsExactly || matcher instanceof DocSetMatcher;
      }
    }
    return maxScore == NO_MATCH
        ? null
        : new GroupMatcher(group, leaf, matchers, maxScore, estimate, order, exact);
  }

  /** Null if it does not meet its need in that scope. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Matcher in(int scope) {
    if (matchers[scope] == UNBOUND) {
      matchers[scope] = leaf.bindIn(group.scopes[scope]);
    }
    return matchers[scope];
  }

  @Nullable Matcher inCurrent() {
    return in(group.current);
  }

  @Override
  void narrow(DocWindow window, double need) {
    throw new UnsupportedOperationException("windows have a tree for each segment");
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    Matcher here = in(group.current);
    if (here == null) {
      batch.setScores(NO_MATCH);
    } else {
      here.score(batch, precision);
    }
  }

  @Override
  void addScoresTo(DocBatch batch, Precision precision) {
    Matcher here = in(group.current);
    if (here != null) {
      here.addScoresTo(batch, precision);
    }
  }

  @Override
  void check(DocBatch batch, double least, boolean required) {
    Matcher here = in(group.current);
    if (here != null) {
      here.check(batch, least, required);
    } else if (required) {
      batch.size = 0;
    }
  }

  @Override
  long checkOrder() {
    return checkOrder;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  float combineBounds(boolean here) {
    Matcher matcher = matchers[group.current];
    if (!here || matcher == UNBOUND) {
      return bound;
    }
    return matcher == null ? NO_MATCH : matcher.maxScore < bound ? matcher.maxScore : bound;
  }

  @Override
  void propose(PassChooser chooser, double need, int repeats) {
    if (weighedOpen != group.open) {
      findLead();
    }
    double gap = bound - need;
    double passes = gap <= bound ? 1 : Math.min(repeats, gap / bound);
    if (lead == null) {
      chooser.consider(
          this, null, present == 0 ? 0 : chooser.cost(0, 0, 0, present) + costOfListing, passes);
      return;
    }
    int minImpact = lead.minImpact(need);
    Tier whole = lead.source(minImpact);

    chooser.consider(
        this,
        null,
        cost(chooser, whole, isCrowded ? whole.size : whole.estimate(minImpact)),
        passes);
    for (Tier tier = whole.better; tier != null && !lead.addsParts; tier = tier.better) {
      double drop = bound - lead.bm25.boundOfImpact(tier.minImpact - 1);
      if (drop > 0) {
        chooser.consider(this, tier, cost(chooser, tier, tier.size), Math.max(1, gap / drop));
      }
    }
  }

  /**
   * The bound that a pass over this tier of the lead leaves. Segments of a like size have tiers of
   * a like size, which end at slightly different scores, and all must be able to use theirs.
   */
  float boundBelow(Tier tier) {
    PostingsMatcher leader = requireNonNull(lead);
    float below = leader.bm25.boundOfImpact(tier.minImpact - 1);
    for (int i = 0; i < matchers.length; i++) {
      if (group.isOpen(i)
          && matchers[i] instanceof PostingsMatcher other
          && other.estimate * MINOR_LIST > leader.estimate) {
        Tier like = other.source(0);
        while (like != null && like.size > tier.size * MINOR_LIST) {
          like = like.better;
        }
        float own = like == null ? bound : other.bm25.boundOfImpact(like.minImpact - 1);
        below = own < bound ? Math.max(below, own) : below;
      }
    }
    return below;
  }

  private double cost(PassChooser chooser, Tier list, int candidates) {
    return chooser.cost(list.size, candidates, searchedPerLeadPosting, present);
  }

  @SuppressWarnings("ReferenceEquality")
  private double costOfListing(DocSetMatcher set, int index) {
    Scope scope = group.scopes[index];
    double matches =
        set == UNBOUND ? scope.segment().size() / (double) UNBOUND_ONE_IN : set.estimate;
    double search = set == UNBOUND ? DocSetMatcher.OfRange.SEARCH_COST : set.costOfListing(scope);
    return search
        + (scope.isFiltered ? Math.min(scope.docs, matches) : group.shares[index] * matches);
  }

  private void findLead() {
    weighedOpen = group.open;
    lead = null;
    present = 0;
    costOfListing = 0;
    float most = 0;
    float all = 0;
    for (int i = 0; i < matchers.length; i++) {
      present += matchers[i] != null && group.isOpen(i) ? 1 : 0;
      if (matchers[i] instanceof PostingsMatcher postings) {
        float searched = group.shares[i] * postings.estimate;
        all += searched;
        if (searched > most) {
          most = searched;
          lead = postings;
        }
      } else if (matchers[i] != null && group.isOpen(i)) {
        costOfListing +=
            matchers[i] instanceof DocSetMatcher set
                ? costOfListing(set, i)
                : Double.POSITIVE_INFINITY;
      }
    }
    searchedPerLeadPosting = lead == null ? 0 : all / lead.estimate;
  }
}
