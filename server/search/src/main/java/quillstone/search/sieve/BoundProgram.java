package quillstone.search.sieve;

import static java.util.Objects.requireNonNull;
import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.CONSTANT;
import static quillstone.search.program.QueryProgram.EVERY;
import static quillstone.search.program.QueryProgram.MAX_NODES;
import static quillstone.search.program.QueryProgram.MAY;
import static quillstone.search.program.QueryProgram.NOT;
import static quillstone.search.program.QueryProgram.PAIR;
import static quillstone.search.program.QueryProgram.PHRASE;
import static quillstone.search.program.QueryProgram.PREFIX;
import static quillstone.search.program.QueryProgram.RANGE;
import static quillstone.search.program.QueryProgram.WORD;
import static quillstone.search.table.KeyLists.MAX_IMPACT;

import java.lang.invoke.VarHandle;
import quillstone.model.search.Query;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.KeyLists;
import quillstone.search.table.NumberField;
import quillstone.search.table.TextKeys;
import quillstone.search.table.WordField;
import quillstone.search.table.YoungTable;

/** A program's lists in one table, and the most that each node can score there. */
final class BoundProgram {
  /** The bound of a node that nothing matches. No sum of other bounds makes up for it. */
  static final int NO = -(1 << 21);

  /** All weights together. With their slack they stay under 2^19, so 16ths fit in a short. */
  private static final float ALL_UNITS = 400_000;

  private static final int ROUNDING_UNITS = 4;
  private static final float MAX_STRETCH = 64;

  /** Each brings whole buckets of candidates, however narrow it is. */
  private static final int MAX_RANGES = 4;

  final QueryProgram program;

  /** Of each word. */
  final int[] handle = new int[MAX_NODES];

  // Of each list. A range's are instead those of its first and last buckets.
  final int[] address = new int[MAX_NODES];
  final int[] maxImpact = new int[MAX_NODES];

  /** A list's length, or at least as many as any other node's matches. */
  final int[] count = new int[MAX_NODES];

  /** The address of a byte for each document, or 0. */
  final int[] dense = new int[MAX_NODES];

  // A posting scores at most the base, plus a 256th of the slope for each step of its impact.
  final int[] base = new int[MAX_NODES];
  final int[] slope = new int[MAX_NODES];

  final int[] bound = new int[MAX_NODES];

  /** The part of a phrase that carries its weight, which is the rarest. */
  final int[] carrier = new int[MAX_NODES];

  /** Whether a part's list is its pair's. Otherwise it is its word's. */
  final boolean[] isPair = new boolean[MAX_NODES];

  /** No list has a later document. */
  int docs;

  private float unitsPerScore;
  private final long[] heads = new long[MAX_NODES];
  private final int[] wordKind = new int[MAX_NODES];

  /** The average length under which a list has its impacts. */
  private final float[] tableAverage = new float[MAX_NODES];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  BoundProgram(QueryProgram program) {
    this.program = program;
  }

  /** False if the table has no key for some node, or does not suit the program. */
  boolean bind(YoungTable table) {
    float total = 0;
    int ranges = 0;
    for (int n = 0; n < program.nodes; n++) {
      total += program.kind[n] == BEST ? 0 : program.weight[n];
      ranges += program.kind[n] == RANGE ? 1 : 0;
      if (!(program.weight[n] >= 0) || (program.kind[n] >= RANGE && !hasKey(table, n))) {
        return false;
      }
    }
    if (!(total < 1e30f) || ranges > MAX_RANGES) {
      return false;
    }
    unitsPerScore = ALL_UNITS / Math.max(total, 1e-20f);
    findWords(table);
    findLists(table);
    docs = table.size();
    for (int n = program.nodes - 1; n >= 0; n--) {
      int most = program.kind[n] < PHRASE ? boundClauses(n) : boundLeaf(n);
      bound[n] = most < 0 ? NO : most;
    }
    return true;
  }

  /** A document with fewer units scores less than this. */
  int needOf(float score) {
    return Math.clamp((long) (score * 0.999_99f * unitsPerScore) - 1, 0, -NO / 2);
  }

  int unitsOf(int node, int impact) {
    return base[node] + ((impact * slope[node]) >>> KeyLists.IMPACT_BITS);
  }

  /** No lower impact is worth so many units. It may be above the highest. */
  int lowestImpact(int node, int need) {
    int more = need - base[node];
    if (more <= 0) {
      return 1;
    }
    return more > slope[node]
        ? MAX_IMPACT + 1
        : ((more << KeyLists.IMPACT_BITS) - 1) / slope[node] + 1;
  }

  /** Whether a part is only the second word of the pair before it, and so tells nothing. */
  boolean isRedundant(int part) {
    return isPair[part - 1] && !isPair[part];
  }

  private Query.Range range(int node) {
    return (Query.Range) requireNonNull(program.source[node]);
  }

  private boolean hasKey(YoungTable table, int n) {
    int kind = program.kind[n];
    if (kind == EVERY) {
      return true;
    }
    if (program.field[n] >= table.fieldCount()) {
      return false;
    }
    if (!(table.field(program.field[n]) instanceof WordField field)) {
      return kind == RANGE;
    }
    int word = program.word[n];
    int length = program.wordStart[word + 1] - program.wordStart[word];
    tableAverage[kind >= WORD ? program.parent[n] : n] = field.averageLength;
    wordKind[word] = kind == PREFIX ? TextKeys.PREFIX : TextKeys.WORD;
    return kind == PREFIX
        ? field.isText && TextKeys.MIN_PREFIX <= length && length <= TextKeys.MAX_PREFIX
        : kind != RANGE;
  }

  private void findWords(YoungTable table) {
    TextKeys keys = table.texts;
    int[] starts = program.wordStart;
    int loaded = 0;
    for (int w = 0; w < program.words; w++) {
      loaded +=
          keys.touch(program.wordField[w], wordKind[w], program.text, starts[w], starts[w + 1]);
    }
    for (int w = 0; w < program.words; w++) {
      handle[w] =
          keys.find(program.wordField[w], wordKind[w], program.text, starts[w], starts[w + 1]);
    }
    for (int n = 0; n < program.nodes; n++) {
      int word = program.word[n];
      isPair[n] =
          program.kind[n] == PAIR && keys.isPaired(handle[word]) && keys.isPaired(handle[word + 1]);
      if (isPair[n]) {
        loaded += table.pairs.touch(handle[word], handle[word + 1]);
      }
    }
    touched = loaded;
  }

  private void findLists(YoungTable table) {
    for (int n = 0; n < program.nodes; n++) {
      int word = program.word[n];
      if (program.kind[n] > EVERY) {
        heads[n] =
            table.lists.head(
                isPair[n] ? table.pairs.find(handle[word], handle[word + 1]) : handle[word]);
      } else {
        heads[n] = program.kind[n] == EVERY ? table.lists.head(table.every) : 0;
      }
    }
    VarHandle.acquireFence();
    int loaded = 0;
    for (int n = 0; n < program.nodes; n++) {
      address[n] = KeyLists.addressOf(heads[n]);
      count[n] = KeyLists.countOf(heads[n]);
      maxImpact[n] = KeyLists.maxImpactOf(heads[n]);
      dense[n] = table.lists.denseOf(heads[n]);
      loaded += table.lists.touchStart(heads[n]);
    }
    touched = loaded;
    for (int n = 0; n < program.nodes; n++) {
      if (program.kind[n] == RANGE) {
        findBuckets(table, n);
      }
    }
  }

  private void findBuckets(YoungTable table, int n) {
    var field = (NumberField) table.field(program.field[n]);
    address[n] = field.bucketOf(range(n).min());
    maxImpact[n] = field.bucketOf(range(n).max());
    dense[n] = field.bytes;
    int postings = 0;
    for (int bucket = address[n]; bucket <= maxImpact[n]; bucket++) {
      postings += KeyLists.countOf(table.lists.head(field.handleOf(bucket)));
    }
    count[n] = postings;
  }

  private int boundLeaf(int n) {
    int kind = program.kind[n];
    if (kind >= WORD) {
      base[n] = 0;
      slope[n] = 0;
      return 0;
    }
    weigh(n);
    if (kind != PHRASE) {
      return count[n] == 0 ? NO : unitsOf(n, maxImpact[n]);
    }
    int rarest = n + 1;
    int impact = MAX_IMPACT;
    for (int part = n + 1; part < program.end[n]; part++) {
      rarest = count[part] < count[rarest] && !isRedundant(part) ? part : rarest;
      impact = Math.min(impact, maxImpact[part]);
    }
    carrier[n] = rarest;
    count[n] = count[rarest];
    base[rarest] = base[n];
    slope[rarest] = slope[n];
    bound[rarest] = count[n] == 0 ? NO : unitsOf(n, impact);
    return bound[rarest];
  }

  /**
   * A longer average, or a phrase that repeats, stretches a share s of the weight to at most rs /
   * (1 + rs - s). That curve lies below its tangent at a half.
   */
  private void weigh(int n) {
    float units = program.weight[n] * unitsPerScore;
    float r = program.repeats[n] * Math.max(1, program.averageLength[n] / tableAverage[n]);
    boolean flat = program.averageLength[n] == 0 || r == 0 || r > MAX_STRETCH;
    float part = units * r / ((1 + r) * (1 + r));
    base[n] = program.weight[n] == 0 ? 0 : ROUNDING_UNITS + (int) (flat ? units : part * (r - 1));
    slope[n] = flat ? 0 : (int) (part * (4 * 256f / MAX_IMPACT));
  }

  private int boundClauses(int n) {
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
      weigh(n);
      sum = base[n];
    }
    return count[n] == 0 ? NO : takesBestOnly(n) ? most : sum;
  }

  /** With a tie breaker, the sieve takes the clauses' scores to add up in full. */
  boolean takesBestOnly(int node) {
    return program.kind[node] == BEST && program.weight[node] == 0;
  }
}
