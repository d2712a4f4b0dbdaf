package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;

/**
 * Ranks a segment against a bar that few of its documents reach, in one go. It takes the query's
 * lists shortest first. Each adds its bounds to the candidates, and brings new ones while the lists
 * after it could lift those to the bar. The few survivors go to the scorer. Owned by one thread.
 */
final class Sieve {
  /** More are mostly ties, which windows drop unscored. */
  static final int MAX_SURVIVORS = Integer.getInteger("surv", 1024);

  /** More are sooner summed by windows. */
  private static final int MAX_TERMS = Integer.getInteger("terms", 32);

  /** In a larger segment that is not unpacked, a look-up is quick only among sorted documents. */
  private static final int MAX_PACKED_DOCS = 1 << 14;

  /** A list of so few postings for each range of documents is read across the gaps. */
  private static final int POSTINGS_PER_SEEK = 32;

  /** Reading a posting for one document in so many costs as much as the segment's windows. */
  private static final int DOCS_PER_POSTING = Integer.getInteger("dpp", 4);

  private final QueryPlan query;
  private final ShardSet shards;
  private final TopScores top;
  private final SievePlan plan = new SievePlan();
  private final SieveCandidates candidates = SieveCandidates.ofThread();
  private final DocBatch batch = DocBatch.ofThread();
  private int survivors;

  Sieve(QueryPlan query, ShardSet shards, TopScores top) {
    this.query = query;
    this.shards = shards;
    this.top = top;
  }

  /** Offers all of the scope's hits. If that would be too dear, it offers none and says so. */
  boolean rank(Scope scope) {
    Segment segment = scope.segment();
    if (query.termCount() > MAX_TERMS
        || !(segment.size() <= MAX_PACKED_DOCS || segment.isUnpacked())) {
      return false;
    }
    Matcher root = query.bind(scope.deferring(), top.barScore());
    if (root == null) {
      return true;
    }
    survivors = 0;
    double need = root.needOf(top.barScore());
    List<Matcher> rivals = root.rivals();
    for (int i = 0; i < Math.max(1, rivals.size()); i++) {
      plan.chosenRival = rivals.isEmpty() ? null : rivals.get(i);
      if (!(plan.make(root, need) && sift(scope, (float) need) && keepSurvivors(scope))) {
        return false;
      }
    }
    if (survivors > 0) {
      score(root, scope);
    }
    return true;
  }

  private boolean sift(Scope scope, float need) {
    candidates.size = 0;
    int sources = countSources(need);
    long room = scope.docs / DOCS_PER_POSTING + DocBatch.CAPACITY;
    for (int s = 0; s < plan.size; s++) {
      SieveList list = plan.lists[s];
      if (list.postings != null) {
        list.postings.prefetch(query.prefetcher);
      } else if (s < sources) {
        return false;
      }
    }
    query.prefetcher.load();
    for (int s = 0; s < plan.size && (s < sources || candidates.size > 0); s++) {
      SieveList list = plan.lists[s];
      if (candidates.size > 0) {
        lookUp(list);
      }
      if (s < sources && !read(list, scope, need, room)) {
        return false;
      }
      candidates.add(list, need);
    }
    return true;
  }

  /** How many lists bring candidates. A document that is in none of them is no hit. */
  private int countSources(float need) {
    int count = 0;
    while (count < plan.size) {
      SieveList list = plan.lists[count++];
      if (list.closed != 0 || list.rest < need) {
        break;
      }
    }
    return count;
  }

  private void lookUp(SieveList list) {
    if (list.postings != null) {
      list.postings.impactsOf(candidates.docs, candidates.size, candidates.impacts);
      return;
    }
    ((DocSetMatcher) list.leaf).mark(candidates.docs, candidates.size, candidates.impacts);
    for (int i = 0; i < candidates.size; i++) {
      candidates.impacts[i] = ~candidates.impacts[i] >>> 31;
    }
  }

  /** False if they are too many. */
  private boolean read(SieveList list, Scope scope, float need, long room) {
    var leaf = (PostingsMatcher) list.leaf;
    int least =
        Math.max(
            list.minImpact, list.weight > 0 ? leaf.minImpact(need - list.rest) : ImpactScale.MIN);
    Postings source = java.util.Objects.requireNonNull(list.postings);
    if (least > source.maxImpact()) {
      return true;
    }
    for (Postings tier = source.best();
        tier != null && tier.minImpact() <= least;
        tier = tier.best()) {
      source = tier;
    }
    if (least <= source.minImpact()
        && source.size() * (long) scope.docs
            > (Math.min(room, SieveCandidates.CAPACITY) - candidates.size)
                * scope.segment().size()) {
      return false;
    }
    int[] ranges = scope.ranges;
    boolean acrossGaps = ranges.length > 2 && source.size() < POSTINGS_PER_SEEK * ranges.length / 2;
    for (int r = 0; r < (acrossGaps ? 2 : ranges.length); r += 2) {
      int to = acrossGaps ? scope.to() : ranges[r + 1];
      for (int from = ranges[r]; from < to; ) {
        batch.size = 0;
        from = source.read(from, to, least, batch);
        if (acrossGaps) {
          batch.retainRanges(ranges);
        }
        candidates.append(batch);
        if (candidates.size > Math.min(room, SieveCandidates.CAPACITY)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean keepSurvivors(Scope scope) {
    if (survivors + candidates.size > MAX_SURVIVORS) {
      return false;
    }
    Segment segment = scope.segment();
    for (int i = 0; i < candidates.size; i++) {
      int doc = candidates.docs[i];
      if (!scope.view.deletions().contains(doc)
          && (segment.hasExactRanges() || shards.contains(segment.shard(doc)))) {
        candidates.survivors[survivors++] =
            (long) doc << Integer.SIZE | Float.floatToRawIntBits(candidates.sums[i]);
      }
    }
    return true;
  }

  /** Of a document that survived twice, the higher bound holds. */
  private void score(Matcher root, Scope scope) {
    long[] sorted = candidates.survivors;
    Arrays.sort(sorted, 0, survivors);
    var scorer = new CandidateScorer(root, scope);
    batch.size = 0;
    for (int i = 0; i < survivors; i++) {
      int doc = (int) (sorted[i] >> Integer.SIZE);
      if (i + 1 == survivors || doc != (int) (sorted[i + 1] >> Integer.SIZE)) {
        batch.docs[batch.size] = doc;
        batch.scores[batch.size++] = Float.intBitsToFloat((int) sorted[i]);
      }
      if (i + 1 == survivors || batch.size == DocBatch.CAPACITY) {
        scorer.offerDistinct(batch, top);
        batch.size = 0;
      }
    }
  }
}
