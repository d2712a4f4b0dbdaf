package quillstone.search.sieve;

import static java.util.Objects.requireNonNull;
import static quillstone.search.program.QueryProgram.EVERY;
import static quillstone.search.program.QueryProgram.PHRASE;
import static quillstone.search.program.QueryProgram.TERM;
import static quillstone.search.program.QueryProgram.WORD;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.program.Bm25Formula;
import quillstone.search.program.ProgramCompiler;
import quillstone.search.program.QueryProgram;

/**
 * Finds which of a few thousand documents may reach a bar, straight from their segments. That suits
 * a hedge's shards, and the small segments once the large ones have raised the bar. There the cost
 * is in finding each word in each segment. So it plans by the weights alone, reads the rarest
 * words, and looks the others up only where candidates are left. Each thread has one.
 */
public final class SegmentSieve {
  public static final int MAX_DOCS = 1 << 16;
  public static final int MAX_VIEWS = Integer.SIZE - 1;
  static final int DOC_BITS = Integer.numberOfTrailingZeros(Segment.MAX_DOCUMENTS);

  /** More are sooner ranked by passes, whose bar rises as they go. */
  private static final int MAX_SURVIVORS = 128;

  /** Counts are of so many imagined documents. */
  private static final int NOMINAL_DOCS = 1 << 24;

  /** A filter is taken to match one in so many. */
  private static final int FILTER_ONE_IN = 4;

  /** With so many lists, the first that are not essential would still rule out few candidates. */
  private static final int MANY_STEPS = 16;

  /** The lists of so many steps are loaded together. */
  private static final int STEPS_AT_ONCE = 8;

  private static final ThreadLocal<SegmentSieve> SIEVES =
      ThreadLocal.withInitial(SegmentSieve::new);

  /** Takes so many ascending, live documents of one view. */
  public interface Sink {
    void accept(SegmentView view, int[] docs, int count);
  }

  private final QueryProgram program = new QueryProgram();
  private final ProgramBounds bounds = new ProgramBounds(program);
  private final SievePlan plan = new SievePlan(bounds);
  private final Candidates candidates = new Candidates();
  private final SmallScope scope = new SmallScope();
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);
  private final int[] indexes = new int[PostingBatch.LENGTH];
  private final int[] survivors = new int[512];
  private int survivorCount;

  private SegmentSieve() {
    bounds.docs = NOMINAL_DOCS;
  }

  /**
   * Gives the sink every live document of the shards that may score so much. False if it cannot
   * rule out enough, and the sink has then had none.
   */
  public static boolean sift(
      Query query,
      Mapping mapping,
      Statistics statistics,
      List<SegmentView> views,
      ShardSet shards,
      float bar,
      Sink sink) {
    SegmentSieve sieve = SIEVES.get();
    if (!ProgramCompiler.compile(query, mapping, statistics, sieve.program)
        || !sieve.bounds.chooseUnits()) {
      return false;
    }
    sieve.boundByWeights();
    int occupied = sieve.scope.cover(views, shards);
    return occupied >= 0 && sieve.new Sifting(mapping, views, shards, occupied).run(bar, sink);
  }

  private void boundByWeights() {
    for (int n = program.nodes - 1; n >= 0; n--) {
      int kind = program.kind[n];
      int most = kind < PHRASE ? bounds.boundClauses(n) : bounds.ceilingOf(n);
      bounds.bound[n] = most < 0 ? ProgramBounds.NO : most;
      if (kind >= TERM) {
        float idf = program.wordIdf[program.word[n]];
        bounds.count[n] =
            idf == 0 ? NOMINAL_DOCS / FILTER_ONE_IN : 1 + (int) (NOMINAL_DOCS * Math.exp(-idf));
      } else if (kind == PHRASE) {
        bounds.bound[bounds.chooseCarrier(n)] = most;
      } else if (kind > PHRASE) {
        bounds.count[n] = NOMINAL_DOCS + 2;
      }
    }
  }

  /** One search's work. */
  private final class Sifting {
    private final Mapping mapping;
    private final List<SegmentView> views;
    private final ShardSet shards;
    private final int occupied;
    private final Prefetcher prefetcher = new Prefetcher();
    private final SegmentLists lists;

    // How the list at hand scores: see Bm25Formula. Lower impacts are of no use.
    private float units;
    private float densityFactor;
    private int leastImpact;

    Sifting(Mapping mapping, List<SegmentView> views, ShardSet shards, int occupied) {
      this.mapping = mapping;
      this.views = views;
      this.shards = shards;
      this.occupied = occupied;
      lists = new SegmentLists(program, views, prefetcher);
    }

    boolean run(float bar, Sink sink) {
      survivorCount = 0;
      int need = bounds.needOf(bar);
      for (int branch = bounds.firstBranch();
          branch >= 0 && bounds.bound[0] >= need;
          branch = bounds.nextBranch(branch)) {
        if (bounds.bound[branch] >= Math.max(0, need - bounds.besideBranch(branch))) {
          plan.plan(need, branch);
          if (!siftBranch() || !keepSurvivors()) {
            return false;
          }
        }
      }
      deliver(sink);
      return true;
    }

    private boolean siftBranch() {
      int readSteps = 0;
      int closed = 0;
      int enoughLeft = plan.stepCount < MANY_STEPS ? plan.need[0] : plan.need[0] * 8 / 10;
      while (readSteps < plan.stepCount && closed == 0 && plan.left[0] >= enoughLeft) {
        if (program.kind[plan.node(readSteps)] < TERM) {
          return false;
        }
        plan.spend(plan.node(readSteps));
        closed |= plan.closing[readSteps++];
      }
      scope.clearSums(views.size());
      boolean any = false;
      for (int step = 0; step < readSteps; step += STEPS_AT_ONCE) {
        any |= read(step, Math.min(readSteps, step + STEPS_AT_ONCE));
      }
      scope.takeCandidates(any ? views.size() : 0, plan.need[0] - plan.left[0], closed, candidates);
      for (int step = readSteps; step < plan.stepCount && candidates.size > 0; step++) {
        plan.spend(plan.node(step));
        closed |= plan.closing[step];
        probe(step);
        candidates.retain(plan.need[0] - plan.left[0], closed);
      }
      return true;
    }

    /** Adds up the lists of some steps. False if none has a posting that counts. */
    private boolean read(int fromStep, int toStep) {
      lists.prefetch(plan, fromStep, toStep, occupied);
      @Nullable Postings[] chosen = new Postings[(toStep - fromStep) * views.size()];
      for (int step = fromStep, at = 0; step < toStep; step++, at += views.size()) {
        for (int rest = occupied; rest != 0; rest &= rest - 1) {
          int view = Integer.numberOfTrailingZeros(rest);
          chosen[at + view] = open(plan.node(step), view);
        }
      }
      prefetcher.load();
      for (int at = 0; at < chosen.length; at++) {
        Postings list = chosen[at];
        if (list != null && !scope.readsWhole(at % views.size(), list)) {
          int[] ranges = scope.ranges[at % views.size()];
          for (int i = 0; i < ranges.length; i += 2) {
            list.prefetch(prefetcher, ranges[i], ranges[i + 1]);
          }
        }
      }
      prefetcher.load();
      int added = 0;
      for (int step = fromStep, at = 0; step < toStep; step++) {
        for (int view = 0; view < views.size(); view++) {
          Postings list = chosen[at++];
          added += list == null ? 0 : add(plan.node(step), view, list);
        }
      }
      return added > 0;
    }

    /** The shortest list that has all of a node's postings that count, on its way to the cache. */
    private @Nullable Postings open(int node, int view) {
      FieldIndex field = lists.field(node, view);
      Postings list = field == null ? null : lists.listOf(node, view, field);
      if (field == null || list == null) {
        return null;
      }
      weigh(node, field);
      if (list.maxImpact() < leastImpact) {
        return null;
      }
      while (leastImpact > ImpactScale.MIN
          && list.best() instanceof Postings tier
          && tier.minImpact() <= leastImpact) {
        list = tier;
      }
      int[] ranges = scope.ranges[view];
      if (scope.readsWhole(view, list)) {
        list.prefetch(prefetcher);
      } else {
        for (int i = 0; i < ranges.length; i += 2) {
          list.prefetch(prefetcher, ranges[i], ranges[i + 1]);
        }
      }
      return list;
    }

    private int add(int node, int view, Postings list) {
      weigh(node, requireNonNull(lists.field(node, view)));
      int[] ranges = scope.ranges[view];
      int stride = scope.readsWhole(view, list) ? ranges.length : 2;
      int added = 0;
      batch.size = 0;
      for (int i = 0; i < ranges.length; i += stride) {
        int from = stride > 2 ? 0 : ranges[i];
        int to = stride > 2 ? views.get(view).segment().size() : ranges[i + 1];
        while (from < to) {
          from = list.read(from, to, leastImpact, batch);
          added += batch.hasRoom() ? 0 : addBatch(node, view);
        }
      }
      return added + addBatch(node, view);
    }

    private int addBatch(int node, int view) {
      scope.toPlaces(view, batch);
      int count = batch.size;
      for (int i = 0; i < count; i++) {
        batch.impacts[i] = unitsOf(batch.impacts[i]);
      }
      scope.add(batch, plan.clauses[node]);
      batch.size = 0;
      return count;
    }

    /** Adds a step's units and clauses to the candidates that have it. */
    private void probe(int step) {
      int node = plan.node(step);
      int[] docs = candidates.docs;
      if (program.kind[node] >= TERM) {
        int viewBits = 0;
        for (int i = 0; i < candidates.size; i++) {
          viewBits |= 1 << (docs[i] >> DOC_BITS);
        }
        if (Integer.bitCount(viewBits) > 1) {
          lists.prefetch(plan, step, step + 1, viewBits);
        }
      }
      for (int from = 0, to = 0; from < candidates.size; from = to) {
        int view = docs[from] >> DOC_BITS;
        int end = Math.min(candidates.size, from + PostingBatch.CAPACITY);
        for (; to < end && docs[to] >> DOC_BITS == view; to++) {
          batch.docs[to - from] = docs[to] & (Segment.MAX_DOCUMENTS - 1);
        }
        for (int i = find(node, view, to - from) - 1; i >= 0; i--) {
          int at = from + indexes[i];
          candidates.sums[at] = (candidates.sums[at] + batch.impacts[i]) | plan.clauses[node];
        }
      }
    }

    /**
     * Lists the indexes of those of so many of the batch's documents that may match a node, with
     * their units as impacts. A prefix is too dear to look at, so all may.
     */
    private int find(int node, int view, int count) {
      int kind = program.kind[node];
      FieldIndex field = kind == EVERY ? null : lists.field(node, view);
      if (kind < TERM) {
        float[] values =
            field != null && program.source[node] instanceof Query.Range range
                ? SegmentChecks.countValues(field.column(), range, batch.docs, count)
                : null;
        int found = 0;
        for (int i = 0; i < count; i++) {
          indexes[found] = i;
          batch.impacts[found] = bounds.bound[node];
          found += values == null || values[i] > 0 ? 1 : 0;
        }
        return found;
      }
      Postings list = field == null ? null : lists.listOf(node, view, field);
      if (field == null || list == null) {
        return 0;
      }
      weigh(node, field);
      int present =
          list.maxImpact() < leastImpact ? 0 : list.find(batch.docs, count, indexes, batch.impacts);
      list.toImpacts(batch.impacts, present);
      int found = 0;
      for (int i = 0; i < present; i++) {
        int impact = batch.impacts[i];
        indexes[found] = indexes[i];
        batch.impacts[found] = unitsOf(impact);
        found += (leastImpact - 1 - impact) >>> 31;
      }
      return found;
    }

    private void weigh(int node, FieldIndex field) {
      int scored = program.kind[node] >= WORD ? program.parent[node] : node;
      float weight = bounds.weightInUnits(scored);
      boolean flat =
          program.averageLength[scored] == 0 || program.repeats[scored] == 0 || mapping.k1() == 0;
      units = bounds.bound[node] == 0 ? 0 : weight;
      densityFactor =
          flat
              ? Float.POSITIVE_INFINITY
              : Bm25Formula.densityFactor(
                  mapping.k1(),
                  program.averageLength[scored],
                  field.impactScale(),
                  program.repeats[scored]);
      leastImpact =
          flat
              ? ImpactScale.MIN
              : Bm25Formula.minImpact(
                  weight, densityFactor, plan.need[scored] - ProgramBounds.ROUNDING_UNITS);
    }

    private int unitsOf(int impact) {
      return ProgramBounds.ROUNDING_UNITS
          + (int) Bm25Formula.boundOfImpact(units, densityFactor, impact);
    }

    /** False if they are too many. */
    private boolean keepSurvivors() {
      for (int i = 0; i < candidates.size; i++) {
        SegmentView view = views.get(candidates.docs[i] >> DOC_BITS);
        int doc = candidates.docs[i] & (Segment.MAX_DOCUMENTS - 1);
        if (!view.deletions().contains(doc)
            && (view.segment().hasExactRanges() || shards.contains(view.segment().shard(doc)))) {
          if (survivorCount == MAX_SURVIVORS) {
            return false;
          }
          survivors[survivorCount++] = candidates.docs[i];
        }
      }
      return true;
    }

    /** Two branches may have left the same document. */
    private void deliver(Sink sink) {
      Arrays.sort(survivors, 0, survivorCount);
      for (int i = 0, count = 0; i < survivorCount; i++) {
        int next = i + 1 < survivorCount ? survivors[i + 1] : -1;
        if (next != survivors[i]) {
          batch.docs[count++] = survivors[i] & (Segment.MAX_DOCUMENTS - 1);
        }
        if (next >> DOC_BITS != survivors[i] >> DOC_BITS) {
          sink.accept(views.get(survivors[i] >> DOC_BITS), batch.docs, count);
          count = 0;
        }
      }
    }
  }
}
