package quillstone.search.sieve;

import static java.util.Objects.requireNonNull;
import static quillstone.search.program.QueryProgram.EVERY;
import static quillstone.search.program.QueryProgram.MAX_NODES;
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
final class BoundProgram extends ProgramBounds {

  private static final float MAX_STRETCH = 64;

  /** Each brings whole buckets of candidates, however narrow it is. */
  private static final int MAX_RANGES = 4;

  /** Of each word. */
  final int[] handle = new int[MAX_NODES];

  // Of each list. A range's are instead those of its first and last buckets.
  final int[] address = new int[MAX_NODES];
  final int[] maxImpact = new int[MAX_NODES];

  /** The address of a byte for each document, or 0. */
  final int[] dense = new int[MAX_NODES];

  // A posting scores at most the base, plus a 256th of the slope for each step of its impact.
  final int[] base = new int[MAX_NODES];
  final int[] slope = new int[MAX_NODES];

  private final long[] heads = new long[MAX_NODES];
  private final int[] wordKind = new int[MAX_NODES];

  /** The average length under which a list has its impacts. */
  private final float[] tableAverage = new float[MAX_NODES];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  BoundProgram(QueryProgram program) {
    super(program);
  }

  /** False if the table has no key for some node, or does not suit the program. */
  boolean bind(YoungTable table) {
    int ranges = 0;
    for (int n = 0; n < program.nodes; n++) {
      ranges += program.kind[n] == RANGE ? 1 : 0;
      if (program.kind[n] >= RANGE && !hasKey(table, n)) {
        return false;
      }
    }
    if (!chooseUnits() || ranges > MAX_RANGES) {
      return false;
    }
    findWords(table);
    findLists(table);
    docs = table.size();
    for (int n = program.nodes - 1; n >= 0; n--) {
      int most = program.kind[n] < PHRASE ? boundClauses(n) : boundLeaf(n);
      bound[n] = most < 0 ? NO : most;
    }
    return true;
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
    int rarest = chooseCarrier(n);
    int impact = MAX_IMPACT;
    for (int part = n + 1; part < program.end[n]; part++) {
      impact = Math.min(impact, maxImpact[part]);
    }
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
    float units = weightInUnits(n);
    float r = program.repeats[n] * Math.max(1, program.averageLength[n] / tableAverage[n]);
    boolean flat = program.averageLength[n] == 0 || r == 0 || r > MAX_STRETCH;
    float part = units * r / ((1 + r) * (1 + r));
    base[n] = program.weight[n] == 0 ? 0 : ROUNDING_UNITS + (int) (flat ? units : part * (r - 1));
    slope[n] = flat ? 0 : (int) (part * (4 * 256f / MAX_IMPACT));
  }
}
