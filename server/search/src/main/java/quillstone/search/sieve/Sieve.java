package quillstone.search.sieve;

import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.EVERY;
import static quillstone.search.program.QueryProgram.RANGE;
import static quillstone.search.program.QueryProgram.TERM;
import static quillstone.search.program.QueryProgram.WORD;

import java.lang.invoke.VarHandle;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.IntMemory;
import quillstone.search.table.KeyLists;
import quillstone.search.table.NumberField;

/** Carries out a {@link SievePlan}, and leaves the candidates that may reach its need. */
final class Sieve {
  /** With so many lists, a sweep pays unless a short one is required. */
  static final int MANY_STEPS = 24;

  private static final int SHORT_ONE_IN = 200;

  /** With fewer, it pays if the lists that add candidates hold one in so many documents. */
  private static final int SWEPT_ONE_IN = 2;

  /** From one in so many, a key's bytes are swept sooner than its list. */
  private static final int DENSE_ONE_IN = 20;

  /** So small a share of the documents are sooner probed than all are swept. */
  private static final float FEW_LEFT = 0.03f;

  private static final int SCOUTED_ONE_IN = 8;

  final SievePlan plan;
  final Candidates candidates = new Candidates();
  private final BoundProgram lists;
  private final QueryProgram program;
  private final ListProber prober;
  private final SweptSums sweep = new SweptSums();

  Sieve(BoundProgram lists, ListProber prober) {
    this.lists = lists;
    this.prober = prober;
    program = lists.program;
    plan = new SievePlan(lists);
  }

  /** A survivor's bound is then its sum, plus what the plan's root has left. */
  void sift(TableSearch search) {
    candidates.size = 0;
    boolean open = !isWorthSweeping();
    if (!open) {
      sweep(search);
    }
    int closed = 0;
    for (int step = 0; step < plan.stepCount && (open || candidates.size > 0); step++) {
      int node = plan.node(step);
      plan.spend(node);
      int need = plan.need[0] - plan.left[0];
      int scored = program.kind[node] >= WORD ? program.parent[node] : node;
      int least = lists.lowestImpact(scored, plan.need[scored]);
      closed |= plan.closing[step];
      if (candidates.size > 0) {
        probe(search, node);
        candidates.addImpacts(least, lists.base[node], lists.slope[node], plan.clauses[node]);
        candidates.retain(need, closed);
      }
      if (open) {
        addList(search, node, Math.max(least, lists.lowestImpact(node, need)));
        // A document in none of the lists so far can be a hit only if the rest are enough.
        open = closed == 0 && need <= 0;
      }
    }
    for (int i = 0; i < plan.excludedCount; i++) {
      exclude(search, plan.excluded[i]);
    }
    search.screenSurvivors(candidates);
  }

  /**
   * Leaves the documents that do best in the shortest lists, and returns about their highest sum.
   */
  int scout(TableSearch search) {
    sweep.start(lists.docs, search.table().capacity);
    int room = lists.docs / SCOUTED_ONE_IN;
    for (int step = 0; step < plan.stepCount && room > 0; step++) {
      int node = plan.node(step);
      if (program.kind[node] != RANGE) {
        sweep.addList(
            search.memory(),
            lists.address[node],
            lists.count[node],
            lists.base[node],
            lists.slope[node]);
        room -= lists.count[node];
      }
    }
    int highest = sweep.highest();
    sweep.finish(highest / 4, 0, candidates);
    search.screenNew(candidates, 0);
    search.screenSurvivors(candidates);
    return highest;
  }

  private void probe(TableSearch search, int node) {
    search.account().poll(candidates.size);
    prober.probe(search.memory(), node, candidates.docs, candidates.size, candidates.impacts);
  }

  private void addList(TableSearch search, int node, int least) {
    int before = candidates.size;
    int base = lists.base[node] | plan.clauses[node];
    if (program.kind[node] == RANGE) {
      addBuckets(search, node, least, base);
    } else if (least <= lists.maxImpact[node]) {
      candidates.addAll(
          search.memory(), lists.address[node], lists.count[node], least, base, lists.slope[node]);
    }
    search.screenNew(candidates, before);
  }

  private void addBuckets(TableSearch search, int node, int least, int base) {
    var field = (NumberField) search.table().field(program.field[node]);
    for (int bucket = lists.address[node]; bucket <= lists.maxImpact[node]; bucket++) {
      long head = search.table().lists.head(field.handleOf(bucket));
      VarHandle.acquireFence();
      candidates.addAll(
          search.memory(), KeyLists.addressOf(head), KeyLists.countOf(head), least, base, 0);
    }
  }

  /** Drops the candidates that hold a dense word, if that alone makes the clause match. */
  private void exclude(TableSearch search, int node) {
    int kind = program.kind[node];
    if ((kind == ANY || kind == BEST) && program.minimum[node] == 1) {
      for (int child = node + 1; child < program.end[node]; child = program.end[child]) {
        exclude(search, child);
      }
    } else if (kind == TERM && lists.dense[node] != 0) {
      probe(search, node);
      candidates.retainAbsent(0);
    }
  }

  private boolean isWorthSweeping() {
    boolean many = plan.stepCount >= MANY_STEPS;
    long postings = 0;
    int rest = plan.left[0];
    for (int step = 0; step < plan.stepCount; step++) {
      int node = plan.node(step);
      postings += lists.count[node];
      rest -= plan.left[node];
      if (plan.closing[step] != 0 && many) {
        return lists.count[node] > lists.docs / SHORT_ONE_IN;
      }
      if (plan.closing[step] != 0 || (rest < plan.need[0] && !many)) {
        break;
      }
    }
    return many || postings > (plan.need[0] == 0 ? lists.docs : lists.docs / SWEPT_ONE_IN);
  }

  /** Sweeps the lists that score, until few documents can reach the need. The rest stay steps. */
  private void sweep(TableSearch search) {
    IntMemory memory = search.memory();
    sweep.start(lists.docs, search.table().capacity);
    int unswept = 0;
    int clauses = 0;
    boolean more = true;
    for (int step = 0; step < plan.stepCount; step++) {
      int node = plan.node(step);
      int base = lists.base[node];
      boolean isLong = lists.dense[node] != 0 && lists.count[node] > lists.docs / DENSE_ONE_IN;
      if (isLong && more && plan.need[0] > plan.left[0]) {
        more = sweep.shareWith(plan.need[0] - plan.left[0]) > FEW_LEFT;
      }
      if (!more || base == 0 || program.kind[node] == RANGE) {
        plan.moveStep(step, unswept++);
        continue;
      }
      search.account().poll(lists.count[node]);
      plan.spend(node);
      clauses |= plan.clauses[node];
      if (isLong && (program.kind[node] == EVERY || base < lists.slope[node] / Long.SIZE)) {
        sweep.addDense(memory, lists.dense[node], base, lists.slope[node]);
      } else {
        sweep.addList(memory, lists.address[node], lists.count[node], base, lists.slope[node]);
      }
    }
    plan.keepSteps(unswept);
    sweep.finish(plan.need[0] - plan.left[0], clauses, candidates);
    search.screenNew(candidates, 0);
  }
}
