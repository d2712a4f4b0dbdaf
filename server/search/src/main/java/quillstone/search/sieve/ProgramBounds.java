package quillstone.search.sieve;

import static quillstone.search.program.QueryProgram.ALL;
import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.CONSTANT;
import static quillstone.search.program.QueryProgram.MAX_NODES;
import static quillstone.search.program.QueryProgram.MAY;
import static quillstone.search.program.QueryProgram.MUST;
import static quillstone.search.program.QueryProgram.NOT;

import quillstone.search.program.QueryProgram;

/** The most that each node of a program can score, in whole <em>units</em>, and how rare it is. */
class ProgramBounds {
  /** The bound of a node that nothing matches. No sum of other bounds makes up for it. */
  static final int NO = -(1 << 21);

  static final int ROUNDING_UNITS = 4;

  /** All weights together. With their slack they stay under 2^19, so 16ths fit in a short. */
  private static final float ALL_UNITS = 400_000;

  final QueryProgram program;

  /** A list's length, or at least as many as any other node's matches. */
  final int[] count = new int[MAX_NODES];

  final int[] bound = new int[MAX_NODES];

  /** The part of a phrase that carries its weight, which is the rarest. */
  final int[] carrier = new int[MAX_NODES];

  /** Whether a part's list is surely its pair's. Otherwise it may be its word's. */
  final boolean[] isPair = new boolean[MAX_NODES];

  /** No count is higher. */
  int docs;

  private float unitsPerScore;

  ProgramBounds(QueryProgram program) {
    this.program = program;
  }

  /** False if the weights are no numbers that units can stand for. */
  final boolean chooseUnits() {
    float total = 0;
    for (int n = 0; n < program.nodes; n++) {
      total += program.kind[n] == BEST ? 0 : program.weight[n];
      if (!(program.weight[n] >= 0)) {
        return false;
      }
    }
    unitsPerScore = ALL_UNITS / Math.max(total, 1e-20f);
    return total < 1e30f;
  }

  /** A document with fewer units scores less than this. */
  final int needOf(float score) {
    return Math.clamp((long) (score * 0.999_99f * unitsPerScore) - 1, 0, -NO / 2);
  }

  final float weightInUnits(int node) {
    return program.weight[node] * unitsPerScore;
  }

  /** No less than the node's whole weight. */
  final int ceilingOf(int node) {
    return program.weight[node] == 0 ? 0 : ROUNDING_UNITS + (int) weightInUnits(node);
  }

  /** Whether a part is only the second word of the pair before it, and so tells nothing. */
  final boolean isRedundant(int part) {
    return isPair[part - 1] && !isPair[part];
  }

  /** With a tie breaker, a sieve takes the clauses' scores to add up in full. */
  final boolean takesBestOnly(int node) {
    return program.kind[node] == BEST && program.weight[node] == 0;
  }

  /**
   * The best of a title's and a body's clauses is sifted one <em>branch</em> at a time. Any other
   * query has the one branch 0.
   */
  final int firstBranch() {
    int best = program.kind[0] == ALL && program.role[1] == MUST ? 1 : 0;
    return takesBestOnly(best) && program.end[best] > best + 1 ? best + 1 : 0;
  }

  /** It is -1 after the last. */
  final int nextBranch(int branch) {
    int next = program.end[branch];
    return branch > 0 && next < program.end[program.parent[branch]] ? next : -1;
  }

  /** The most that the rest of the query adds to a branch. */
  final int besideBranch(int branch) {
    return branch == 0 ? 0 : bound[0] - bound[program.parent[branch]];
  }

  /** Makes a phrase's rarest part its carrier, and returns that. */
  final int chooseCarrier(int phrase) {
    int rarest = phrase + 1;
    for (int part = phrase + 1; part < program.end[phrase]; part++) {
      rarest = count[part] < count[rarest] && !isRedundant(part) ? part : rarest;
    }
    carrier[phrase] = rarest;
    count[phrase] = count[rarest];
    return rarest;
  }

  /** Sets a node's count from those of its clauses, and returns its bound. */
  final int boundClauses(int n) {
    int kind = program.kind[n];
    int sum = 0;
    int most = NO;
    int fewest = docs;
    long all = 0;
    for (int child = n + 1; child < program.end[n]; child = program.end[child]) {
      if (program.role[child] != NOT) {
        sum += Math.max(0, bound[child]);
        most = Math.max(most, bound[child]);
        all += count[child];
        fewest = program.role[child] == MAY ? fewest : Math.min(fewest, count[child]);
      }
    }
    count[n] = kind == ANY || kind == BEST ? (int) Math.min(docs, all) : fewest;
    if (kind == CONSTANT) {
      sum = ceilingOf(n);
    }
    return count[n] == 0 ? NO : takesBestOnly(n) ? most : sum;
  }
}
