package quillstone.search.sieve;

import static quillstone.search.program.ProgramScorer.MAX_DOCS;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.match.ScoredDoc;
import quillstone.search.program.ProgramCompiler;
import quillstone.search.program.ProgramScorer;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.YoungTable;

/** Finds a query's best hits in a table. Each thread has one. */
public final class TableRanker {
  /** It keeps its hits by insertion. */
  public static final int MAX_HITS = 128;

  private static final ThreadLocal<TableRanker> RANKERS = ThreadLocal.withInitial(TableRanker::new);

  /**
   * The bar cannot rise during a sifting. So with no floor it sifts for these shares of the highest
   * bound in turn, until one gives enough hits.
   */
  private static final float[] TRIALS = {0.85f, 0.7f, 0.55f, 0.4f, 0.2f, 0};

  /** With more, each trial would sweep all their lists again. */
  private static final int MAX_TRIED_WORDS = Sieve.MANY_STEPS - 1;

  /** So few matches for each hit are sooner all taken. */
  private static final int FEW_MATCHES = 32;

  private static final int FEW_SURVIVORS = 16;

  /** A few tenths of a millisecond. */
  private static final int MAX_WORK = 40_000;

  /** If a trial leaves more, scoring them would nearly always take more than that. */
  private static final int MAX_SURVIVORS = 8000;

  /** A longer query is dearer in the segments too. */
  private static final int MAX_COUNTED_NODES = 32;

  private final QueryProgram program = new QueryProgram();
  private final ProgramScorer scorer = new ProgramScorer(program);
  private final BoundProgram lists = new BoundProgram(program);
  private final ListProber prober = new ListProber(lists);
  private final Sieve sieve = new Sieve(lists, prober);
  private final TableLeaves.Batch batch = new TableLeaves.Batch();

  /** For each document, the number of the last ranking that scored it. */
  private byte[] scoredIn = new byte[0];

  private byte ranking;

  private TableRanker() {}

  /** This thread's ranker, ready for one {@link #rank}, or null if the table cannot answer. */
  public static @Nullable TableRanker of(
      Query query, Mapping mapping, Statistics statistics, YoungTable table) {
    TableRanker ranker = RANKERS.get();
    return ProgramCompiler.compile(query, mapping, statistics, ranker.program)
            && ranker.lists.bind(table)
        ? ranker
        : null;
  }

  /**
   * The best hits first. Null if bounds rule out so little that the segments will be quicker.
   *
   * @param floorId of the hits with exactly the floor, the greatest id that is wanted; null for all
   */
  public @Nullable List<ScoredDoc> rank(
      TableSearch search, int limit, float floor, byte @Nullable [] floorId) {
    if (lists.bound[0] < lists.needOf(floor)) {
      return List.of();
    }
    start(search.table().capacity);
    var hits = new TableHits(search.view(), limit, floor, floorId);
    var leaves = new TableLeaves(search, lists, prober, batch);
    if (floor == 0 && program.words > MAX_TRIED_WORDS) {
      scout(search, leaves, hits, limit);
    }
    boolean guesses =
        floor == 0 && program.words <= MAX_TRIED_WORDS && lists.count[0] > FEW_MATCHES * limit;
    for (int trial = guesses ? 0 : TRIALS.length - 1; ; trial++) {
      int tried = (int) (TRIALS[trial] * lists.bound[0]);
      if (guesses
          && tried == 0
          && hits.barScore == 0
          && lists.count[0] > MAX_SURVIVORS
          && !hasPrefix()) {
        return null;
      }
      rankFrom(tried, search, leaves, hits, limit);
      if (hits.work > MAX_WORK) {
        return null;
      }
      if (tried <= lists.needOf(hits.barScore)) {
        return hits.toList();
      }
    }
  }

  /** No more documents match. */
  public int mostMatches() {
    return lists.count[0];
  }

  /** The segments would have to read all the terms that fit one. */
  public boolean hasPrefix() {
    for (int n = 0; n < program.nodes; n++) {
      if (program.kind[n] == QueryProgram.PREFIX) {
        return true;
      }
    }
    return false;
  }

  private void start(int capacity) {
    prober.makeRoom(capacity);
    if (scoredIn.length < capacity) {
      scoredIn = new byte[capacity];
    }
    if (++ranking == 0) {
      Arrays.fill(scoredIn, ranking++);
    }
  }

  /**
   * A long query's bound tells nothing of its hits. Its rarest words lead to some, and so a bar.
   */
  private void scout(TableSearch search, TableLeaves leaves, TableHits hits, int limit) {
    sieve.plan.plan(0, 0);
    int highest = sieve.scout(search);
    int[] order = sieve.candidates.bestFirst(0, highest, 0);
    sieve.candidates.size = Math.min(sieve.candidates.size, limit + FEW_SURVIVORS);
    scoreSurvivors(order, Float.MAX_VALUE, MAX_DOCS, search, leaves, hits);
  }

  /** The best of a title's and a body's clauses is sifted one clause at a time. */
  private void rankFrom(
      int tried, TableSearch search, TableLeaves leaves, TableHits hits, int limit) {
    int best = program.kind[0] == QueryProgram.ALL && program.role[1] == QueryProgram.MUST ? 1 : 0;
    boolean splits = lists.takesBestOnly(best);
    int others = splits ? lists.bound[0] - lists.bound[best] : 0;
    for (int only = splits ? best + 1 : 0; only < program.end[best]; only = program.end[only]) {
      int need = Math.max(tried, lists.needOf(hits.barScore));
      if (lists.bound[only] >= Math.max(0, need - others)) {
        sieve.plan.plan(need, only);
        sieve.sift(search);
        if ((tried > 0 || hits.barScore == 0)
            && sieve.candidates.size > MAX_SURVIVORS
            && !hasPrefix()) {
          hits.work += MAX_WORK + 1;
          return;
        }
        if (sieve.candidates.size > 0) {
          float ceiling = sieve.candidates.size > FEW_SURVIVORS ? ceiling(only) : Float.MAX_VALUE;
          int granted = sieve.plan.left[0];
          int[] order =
              sieve.candidates.bestFirst(
                  need - granted, lists.bound[only] + others - granted, 2 * limit);
          scoreSurvivors(order, ceiling, limit, search, leaves, hits);
        }
      }
    }
  }

  /**
   * No document that has this as its best clause scores more. Where all scores are constants it is
   * exact, and spares the scoring of thousands of ties.
   */
  private float ceiling(int only) {
    int best = Math.max(0, program.parent[only]);
    ProgramScorer.Leaves highest =
        (node, _, scores) -> {
          scores[0] = program.weight[node];
          boolean isRival = node < only || (node >= program.end[only] && node < program.end[best]);
          return !isRival && !program.negated[node] && lists.bound[node] >= 0;
        };
    return scorer.score(highest, 1)[0];
  }

  /** The first batches are small, since their hits raise the bar for the others. */
  private void scoreSurvivors(
      int[] order,
      float ceiling,
      int limit,
      TableSearch search,
      TableLeaves leaves,
      TableHits hits) {
    Candidates survivors = sieve.candidates;
    for (int next = 0, most = limit; next < survivors.size && hits.work <= MAX_WORK; ) {
      most = Math.min(MAX_DOCS, 2 * most);
      int need = lists.needOf(hits.barScore) - sieve.plan.left[0];
      boolean onlyTies = ceiling <= hits.barScore;
      int count = 0;
      for (; next < survivors.size && count < most; next++) {
        int doc = survivors.docs[order[next]];
        if ((survivors.sums[order[next]] & Candidates.UNITS) >= need
            && (!onlyTies || search.table().idStart(doc) <= hits.barIdStart)) {
          batch.doubted[count] = false;
          batch.docs[count++] = doc;
        }
      }
      hits.work += (long) count * Math.min(program.nodes, MAX_COUNTED_NODES);
      search.account().poll((long) count * program.nodes);
      for (leaves.exact = false; count > 0; leaves.exact = true) {
        count = offer(leaves, count, search, hits);
      }
    }
  }

  /** Returns how many are wanted but in doubt, and leaves those in the batch. */
  private int offer(TableLeaves leaves, int count, TableSearch search, TableHits hits) {
    float[] scores = scorer.score(leaves, count);
    if (!leaves.exact) {
      hits.touch(batch.docs, scores, count);
    }
    int unsure = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch.docs[i];
      if (!hits.mayWant(doc, scores[i])
          || (!leaves.exact && (scoredIn[doc] == ranking || !search.view().isLive(doc)))
          || !hits.wants(doc, scores[i])) {
        continue;
      }
      scoredIn[doc] = ranking;
      if (batch.doubted[i]) {
        batch.doubted[unsure] = false;
        batch.docs[unsure++] = doc;
      } else {
        hits.add(doc, scores[i]);
      }
    }
    return unsure;
  }
}
