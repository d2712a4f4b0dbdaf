package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;

/**
 * Reads the matches of one leaf, its <em>driver</em>, in each segment of a group, and looks those
 * candidates up in the other clauses. That lowers the driver's {@link Matcher#bound}.
 */
final class Pass {
  /** A list of so few postings is loaded whole. */
  private static final int SHORT_LIST = 128;

  private static final int MAX_PREFETCHED_EDGES = 32;

  /** Windows drop more ties than this sooner than a pass scores them. */
  private static final int MAX_TIES = 1200;

  /** Fewer are scored sooner than a model is made of one. */
  private static final int MIN_MODELLED = 500;

  /** A model makes so many look-ups in the time that a tie is scored. */
  private static final int MODELLED_PER_TIE = 4;

  /** Windows take so many documents in the time that a model looks one up in a list. */
  private static final double DOCS_PER_MODELLED = 40.0;

  /** So many ties for each hit should be among the lowest ids. */
  private static final double SPARE_WINNERS = 1.8;

  /** It does not pay to list the lowest ids of more documents than one in so many. */
  private static final int LOWEST_ONE_IN = 16;

  private final Workspace space;
  private final Matcher root;
  private final SegmentGroup group;
  private final ShardSet shards;
  private final GroupMatcher driver;
  private final CandidateChecks checks = new CandidateChecks();

  /** The driver's bound afterwards. It reads only the postings that may score more. */
  private final float below;

  private final double firstNeed;

  // For each scope: its matcher, unless the scope has no hit for it, and what the checks may add.
  private final @Nullable DrivingMatcher[] drivers;
  private final double[] others;

  // Where reading goes on.
  private int scope;
  private int range;
  private int nextDoc;

  /** Null until that scope seems to have ties. */
  private @Nullable PassTies ties;

  /** Whether it has given up among ties, which windows drop without scoring them. */
  boolean isTied;

  /** With a tier of the driver's lead it reads about that, and otherwise all that may be hits. */
  Pass(
      Workspace space,
      Matcher root,
      SegmentGroup group,
      ShardSet shards,
      GroupMatcher driver,
      @Nullable Tier tier,
      double need) {
    this.space = space;
    this.root = root;
    this.group = group;
    this.shards = shards;
    this.driver = driver;
    below = tier == null ? Matcher.NO_MATCH : driver.boundBelow(tier);
    checks.prepare(driver, need);
    firstNeed = need;
    drivers = new DrivingMatcher[group.scopes.length];
    others = new double[drivers.length];
    for (int i = 0; i < drivers.length; i++) {
      if (group.isOpen(i)
          && driver.in(i) instanceof DrivingMatcher clause
          && clause.maxScore >= need - checks.sumOfBounds()
          && clause.maxScore > below) {
        group.current = i;
        others[i] = checks.enterSegment();
        drivers[i] = clause;
      }
    }
  }

  /** Loads the starts of what it will read in all segments together. */
  void prefetch(Prefetcher prefetcher) {
    for (int i = 0; i < drivers.length; i++) {
      DrivingMatcher clause = driverIn(i, firstNeed);
      if (clause == null) {
        continue;
      }
      int minImpact = minImpact(clause, firstNeed - others[i]);
      Tier source = clause.source(minImpact, group.scopes[i]);
      int[] ranges = group.scopes[i].ranges;
      if (source.size <= SHORT_LIST || readsAcrossGaps(source, minImpact, ranges)) {
        source.postings.prefetch(prefetcher);
        continue;
      }
      long room = (long) PostingBatch.CAPACITY * group.scopes[i].segment().size() / source.size;
      for (int r = 0; r < Math.min(ranges.length, MAX_PREFETCHED_EDGES) && room > 0; r += 2) {
        int docs = (int) Math.min(room, ranges[r + 1] - ranges[r]);
        source.postings.prefetch(prefetcher, ranges[r], ranges[r] + docs);
        room -= docs;
      }
    }
    prefetcher.load();
  }

  /** Whether models are dropping ties, which are then no reason to weigh the pass again. */
  boolean dropsTies() {
    return ties != null && ties.hasModels();
  }

  /** Ranks some candidates, and returns how many. With no more, it lowers the driver's bound. */
  int rankBatch(DocBatch batch, TopScores top) {
    double need = root.needOf(top.barScore());
    for (; scope < drivers.length; scope++, range = 0, nextDoc = 0, ties = null) {
      DrivingMatcher clause = driverIn(scope, need);
      while (clause != null && range < group.scopes[scope].ranges.length) {
        group.current = scope;
        Scope searched = group.scopes[scope];
        if (ties == null && searched.typical.length > 0) {
          ties = new PassTies(root, driver, searched, space, top);
        }
        int firstRange = range;
        int firstDoc = nextDoc;
        Tier source = read(clause, minImpact(clause, need - others[scope]), batch);
        int candidates = batch.size;
        if (candidates > 0) {
          int from = Math.max(firstDoc, searched.from());
          dropEarlier(clause, batch);
          if (ties != null) {
            ties.dropLosers(batch, top, (searched.to() - nextDoc) / (double) (nextDoc - from));
          }
          check(clause, batch, need);
          if (batch.size > 0 && !offer(clause, source, from, batch, top)) {
            range = firstRange;
            nextDoc = firstDoc;
          }
          return candidates;
        }
      }
    }
    driver.bound = below < need - checks.sumOfBounds() ? Matcher.NO_MATCH : below;
    return 0;
  }

  private @Nullable DrivingMatcher driverIn(int index, double need) {
    DrivingMatcher clause = drivers[index];
    double own = need - others[index];
    return clause == null || clause.maxScore < own || driver.bound < own ? null : clause;
  }

  private int minImpact(DrivingMatcher clause, double own) {
    return below < own || below < 0 ? clause.minImpact(own) : clause.firstImpactAbove(below);
  }

  /**
   * Takes what is left of the source's candidates from one document up to where reading goes on.
   * False if they are to be read again, since it has learned of ties among them.
   */
  private boolean offer(
      DrivingMatcher clause, Tier source, int from, DocBatch batch, TopScores top) {
    Scope searched = group.scopes[scope];
    double covered = nextDoc - from;
    double likeThese = batch.size * ((searched.to() - searched.from()) / covered);
    boolean isWorthModels =
        batch.size * ((searched.to() - from) / covered) > MIN_MODELLED
            && likeThese * (1 + checks.size())
                < MODELLED_PER_TIE * MAX_TIES + searched.docs / DOCS_PER_MODELLED;
    if (isWorthModels && ties == null) {
      ties = new PassTies(root, driver, searched, space, top);
    }
    PassTies learner = isWorthModels && requireNonNull(ties).mayLearn() ? ties : null;
    var scorer =
        learner == null
            ? new CandidateScorer(root, searched)
            : new CandidateScorer(root, searched, searched.view.deletions(), learner::study);
    double mostTies = learner == null ? MAX_TIES : MIN_MODELLED;
    clause.lookUpIn(source);
    boolean isDone =
        scorer.offerUnlessTied(batch, top, mostTies * covered / (searched.to() - from));
    clause.lookUpIn(null);
    if (learner != null) {
      learner.learn(top, !isDone);
      return isDone;
    }
    isTied = !isDone;
    // The id of a floor that nothing has beaten leaves few winners already, and earlier pages have
    // had the lowest ids.
    if (isTied && !top.isAtFloorsId() && top.forgetsLosers()) {
      offerLowestIds(clause, batch, top, SPARE_WINNERS * top.limit() / likeThese);
    }
    return true;
  }

  /**
   * Ranks the candidates among this share of the scope's ids. They will win most of the ties, so
   * that windows need neither the scores nor the ranks of the others.
   */
  private void offerLowestIds(DrivingMatcher clause, DocBatch batch, TopScores top, double share) {
    Scope searched = group.scopes[scope];
    Segment segment = searched.segment();
    IdOrder order = segment.idOrder();
    int count = (int) (share * segment.size());
    if (order == null || count > searched.docs / LOWEST_ONE_IN) {
      return;
    }
    LowestIds lowest = searched.listLowestIds(count, space);
    double need = root.needOf(top.barScore());
    var winners = new IntArrayList();
    for (range = 0, nextDoc = 0; range < searched.ranges.length; ) {
      read(clause, minImpact(clause, need - others[scope]), batch);
      for (int i = 0; i < batch.size; i++) {
        if (lowest.docs().contains(batch.docs[i])) {
          winners.add(ListPostings.entryOf(batch.docs[i], batch.impacts[i]));
        }
      }
    }
    batch.size = Math.min(winners.size(), DocBatch.CAPACITY);
    for (int i = 0; i < batch.size; i++) {
      batch.docs[i] = ListPostings.docOf(winners.get(i));
      batch.impacts[i] = ListPostings.impactOf(winners.get(i));
    }
    dropEarlier(clause, batch);
    if (batch.size > 0) {
      check(clause, batch, need);
      new CandidateScorer(root, searched).offerBestFirst(batch, top);
    }
  }

  /** An earlier pass has had those above the driver's bound. */
  private void dropEarlier(DrivingMatcher clause, DocBatch batch) {
    if (driver.bound < clause.maxScore) {
      batch.retainImpactsBelow(clause.firstImpactAbove(driver.bound));
    }
  }

  /** Leaves the candidates that may be hits, with their bounds. */
  private void check(DrivingMatcher clause, DocBatch batch, double need) {
    clause.nominate(batch);
    if (!clause.narrowsExactly) {
      batch.retainFrom(need - others[scope]);
    }
    if (batch.size > 0) {
      checks.apply(batch, need);
    }
  }

  /** Returns the list that it has read from. */
  private Tier read(DrivingMatcher clause, int minImpact, DocBatch batch) {
    Tier tier = clause.source(minImpact, group.scopes[scope]);
    Postings source = tier.postings;
    Scope searched = group.scopes[scope];
    int[] ranges = searched.ranges;
    batch.size = 0;
    if (tier.size == 0) {
      range = ranges.length;
    } else if (range == 0 && readsAcrossGaps(tier, minImpact, ranges)) {
      // Each batch waits for memory in every list, however few of its documents are left.
      do {
        int kept = batch.size;
        nextDoc = source.read(nextDoc, searched.to(), minImpact, batch);
        searched.retain(batch, kept);
      } while (nextDoc < searched.to() && batch.size < DocBatch.CAPACITY / 2);
      range = nextDoc < searched.to() ? 0 : ranges.length;
    } else {
      while (range < ranges.length && batch.hasRoom()) {
        int to = ranges[range + 1];
        nextDoc =
            nextDoc < to
                ? source.read(Math.max(nextDoc, ranges[range]), to, minImpact, batch)
                : nextDoc;
        range += nextDoc < to ? 0 : 2;
      }
    }
    Segment segment = searched.segment();
    if (!segment.hasExactRanges()) {
      batch.removeIf(doc -> !shards.contains(segment.shard(doc)));
    }
    return tier;
  }

  private static boolean readsAcrossGaps(Tier source, int minImpact, int[] ranges) {
    return PassChooser.readsAcrossGaps(source.size, source.estimate(minImpact), ranges.length / 2);
  }
}
