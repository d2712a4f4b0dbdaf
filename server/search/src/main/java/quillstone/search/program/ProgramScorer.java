package quillstone.search.program;

import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.CONSTANT;
import static quillstone.search.program.QueryProgram.MAX_DEPTH;
import static quillstone.search.program.QueryProgram.MAY;
import static quillstone.search.program.QueryProgram.MUST;
import static quillstone.search.program.QueryProgram.NOT;
import static quillstone.search.program.QueryProgram.PHRASE;

import java.util.Arrays;

/**
 * Says which of a batch of documents match a program, and what they score, rounded as Lucene
 * rounds. It takes one node at a time for all of them, so that their cache misses overlap. Owned by
 * one thread.
 */
public final class ProgramScorer {
  public static final int MAX_DOCS = 64;

  /** It stays so whatever is added to it. */
  public static final float NO_MATCH = Float.NEGATIVE_INFINITY;

  /** What depends on how the batch's documents are stored. */
  public interface Leaves {
    /**
     * Sets each document's score for a phrase or a list, or {@link #NO_MATCH}. If it knows that
     * none matches, it may instead return false.
     */
    boolean score(int node, int count, float[] scores);
  }

  private final QueryProgram program;

  // One of each for every level of nodes.
  private final float[][] scores = new float[MAX_DEPTH + 1][MAX_DOCS];
  private final double[][] sums = new double[MAX_DEPTH][MAX_DOCS];

  public ProgramScorer(QueryProgram program) {
    this.program = program;
  }

  /** The scores of so many documents, which are good until the next call. */
  public float[] score(Leaves leaves, int count) {
    if (!score(0, 0, leaves, count)) {
      Arrays.fill(scores[0], 0, count, NO_MATCH);
    }
    return scores[0];
  }

  private boolean score(int node, int level, Leaves leaves, int count) {
    int kind = program.kind[node];
    float[] out = scores[level];
    if (kind >= PHRASE) {
      return leaves.score(node, count, out);
    }
    double[] sum = sums[level];
    float[] own = scores[level + 1];
    start(
        kind == BEST ? NO_MATCH : 0, kind == CONSTANT ? program.weight[node] : 0, out, sum, count);
    boolean some = false;
    for (int child = node + 1; child < program.end[node]; child = program.end[child]) {
      int role = program.role[child];
      if (score(child, level + 1, leaves, count)) {
        some = true;
        switch (kind) {
          case ANY -> addAlternative(own, out, sum, count);
          case BEST -> addRival(own, out, sum, count);
          default -> addClause(role, own, sum, count);
        }
      } else if (kind != ANY && kind != BEST && role < MAY) {
        return false;
      }
    }
    if (some) {
      finish(node, out, sum, count);
    }
    return some;
  }

  private static void start(float score, double total, float[] out, double[] sum, int count) {
    for (int i = 0; i < count; i++) {
      out[i] = score;
      sum[i] = total;
    }
  }

  private static void addAlternative(float[] own, float[] matches, double[] sum, int count) {
    for (int i = 0; i < count; i++) {
      int bits = Float.floatToRawIntBits(own[i]);
      matches[i] += ~bits >>> 31;
      sum[i] += Float.intBitsToFloat(Math.max(0, bits));
    }
  }

  /** Scores and {@link #NO_MATCH} are in the order of their bits, which takes no branch. */
  private static void addRival(float[] own, float[] best, double[] others, int count) {
    for (int i = 0; i < count; i++) {
      int mine = Float.floatToRawIntBits(own[i]);
      int theirs = Float.floatToRawIntBits(best[i]);
      others[i] += Float.intBitsToFloat(Math.max(0, Math.min(mine, theirs)));
      best[i] = Float.intBitsToFloat(Math.max(mine, theirs));
    }
  }

  private static void addClause(int role, float[] own, double[] sum, int count) {
    for (int i = 0; i < count; i++) {
      if (role == MUST) {
        sum[i] += own[i];
      } else if (role == NOT) {
        sum[i] += own[i] < 0 ? 0 : NO_MATCH;
      } else {
        sum[i] = (double) (float) sum[i] + (role == MAY && own[i] < 0 ? 0 : own[i]);
      }
    }
  }

  private void finish(int node, float[] out, double[] sum, int count) {
    if (program.kind[node] == BEST) {
      for (int i = 0; i < count && program.weight[node] > 0; i++) {
        out[i] = (float) (out[i] + sum[i] * program.weight[node]);
      }
    } else {
      int minimum = program.kind[node] == ANY ? program.minimum[node] : 0;
      for (int i = 0; i < count; i++) {
        out[i] = out[i] < minimum ? NO_MATCH : (float) sum[i];
      }
    }
  }
}
