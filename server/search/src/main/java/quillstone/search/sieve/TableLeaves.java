package quillstone.search.sieve;

import static quillstone.search.program.ProgramScorer.MAX_DOCS;
import static quillstone.search.program.ProgramScorer.NO_MATCH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.search.program.Bm25Formula;
import quillstone.search.program.ProgramScorer;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.WordField;

/**
 * Scores the leaves of one ranking in a batch of a table's documents. Impacts leave some
 * frequencies in <em>doubt</em>. It first gives those whatever is best for the document, and reads
 * the segments only when it is asked again, for the documents that might then be hits.
 */
final class TableLeaves implements ProgramScorer.Leaves {
  /** The arrays, which outlast a ranking. */
  static final class Batch {
    final int[] docs = new int[MAX_DOCS];
    final boolean[] doubted = new boolean[MAX_DOCS];
    private final int[] impacts = new int[MAX_DOCS];
    private final int[] norms = new int[MAX_DOCS];
    private final float[] frequencies = new float[MAX_DOCS];
    private final float[] totals = new float[MAX_DOCS];

    // The documents that the leaf at hand may match, and their places in the batch.
    private final int[] holders = new int[MAX_DOCS];
    private final int[] places = new int[MAX_DOCS];
  }

  /** Whether doubts are settled from the segments. */
  boolean exact;

  private final TableSearch search;
  private final BoundProgram lists;
  private final QueryProgram program;
  private final ListProber prober;
  private final Batch batch;
  private @Nullable SegmentChecks checks;

  TableLeaves(TableSearch search, BoundProgram lists, ListProber prober, Batch batch) {
    this.search = search;
    this.lists = lists;
    this.prober = prober;
    this.batch = batch;
    program = lists.program;
  }

  @Override
  public boolean score(int node, int count, float[] scores) {
    if (lists.bound[node] < 0) {
      return false;
    }
    int kind = program.kind[node];
    int held = findHolders(kind == QueryProgram.PHRASE ? lists.carrier[node] : node, count, scores);
    if (held == 0) {
      return false;
    } else if (kind == QueryProgram.RANGE) {
      scoreRange(node, held, scores);
    } else if (kind == QueryProgram.PHRASE
        && (program.end[node] > node + 3 || !lists.isPair[node + 1])) {
      scorePhrase(node, held, scores);
    } else if (program.averageLength[node] > 0) {
      scoreKey(node, held, scores);
    } else {
      for (int i = 0; i < held; i++) {
        scores[batch.places[i]] = program.weight[node];
      }
    }
    return true;
  }

  /** Lists the documents of a list with their impacts, and says that none matches so far. */
  private int findHolders(int list, int count, float[] scores) {
    prober.probe(search.memory(), list, batch.docs, count, batch.impacts);
    int held = 0;
    for (int i = 0; i < count; i++) {
      scores[i] = NO_MATCH;
      batch.holders[held] = batch.docs[i];
      batch.places[held] = i;
      batch.impacts[held] = batch.impacts[i];
      held += -batch.impacts[i] >>> 31;
    }
    return held;
  }

  private void scoreRange(int node, int held, float[] scores) {
    int unsure = 0;
    for (int i = 0; i < held; i++) {
      int bucket = search.memory().getByte(lists.dense[node], batch.holders[i]);
      scores[batch.places[i]] = program.weight[node];
      if (bucket <= lists.address[node] || bucket >= lists.maxImpact[node]) {
        move(i, unsure++);
      }
    }
    if (unsure > 0) {
      doubt(node, unsure, scores);
    }
  }

  /** For a term, or a phrase that is one pair. */
  private void scoreKey(int node, int held, float[] scores) {
    WordField field = readNorms(node, held);
    int unsure = 0;
    // Copies of a form are alike in impact and norm, and come by the thousand.
    int known = -1;
    float score = 0;
    boolean sure = true;
    for (int i = 0; i < held; i++) {
      int impact = batch.impacts[i];
      int norm = batch.norms[i];
      if (((impact << Byte.SIZE) | norm) != known) {
        known = (impact << Byte.SIZE) | norm;
        int frequency = field.maxFrequency(impact, norm);
        score = scoreOf(node, frequency, norm);
        sure = field.isMinFrequency(frequency, impact, norm);
      }
      scores[batch.places[i]] = score;
      if (!sure) {
        move(i, unsure++);
      }
    }
    if (unsure > 0) {
      doubt(node, unsure, scores);
    }
  }

  private void scorePhrase(int node, int carried, float[] scores) {
    WordField field = readNorms(node, carried);
    Arrays.fill(batch.frequencies, 0, carried, Float.MAX_VALUE);
    Arrays.fill(batch.totals, 0, carried, 0);
    int held = addPart(field, carried);
    for (int part = node + 1; part < program.end[node] && held > 0; part++) {
      if (part != lists.carrier[node] && !lists.isRedundant(part)) {
        prober.probe(search.memory(), part, batch.holders, held, batch.impacts);
        held = addPart(field, held);
      }
    }
    int repeats = program.repeats[node];
    for (int i = 0; i < held; i++) {
      float most =
          repeats == 0
              ? batch.totals[i]
              : Math.min(batch.totals[i] - 1, repeats * batch.frequencies[i]);
      scores[batch.places[i]] = scoreOf(node, most, batch.norms[i]);
    }
    if (held > 0) {
      doubt(node, held, scores);
    }
  }

  /** Keeps the holders that have an impact, with the least and the sum of their frequencies. */
  private int addPart(WordField field, int held) {
    int kept = 0;
    for (int i = 0; i < held; i++) {
      float frequency = field.maxFrequency(batch.impacts[i], batch.norms[i]);
      batch.frequencies[kept] = Math.min(batch.frequencies[i], frequency);
      batch.totals[kept] = batch.totals[i] + frequency;
      move(i, kept);
      kept += -batch.impacts[i] >>> 31;
    }
    return kept;
  }

  private WordField readNorms(int node, int held) {
    var field = (WordField) search.table().field(program.field[node]);
    for (int i = 0; i < held; i++) {
      batch.norms[i] = field.norm(batch.holders[i]);
    }
    return field;
  }

  private void move(int from, int to) {
    batch.holders[to] = batch.holders[from];
    batch.places[to] = batch.places[from];
    batch.norms[to] = batch.norms[from];
  }

  /** The first so many holders have only the highest score that they can. */
  private void doubt(int node, int count, float[] scores) {
    if (exact) {
      float[] frequencies = batch.frequencies;
      checks = checks == null ? new SegmentChecks(search, program) : checks;
      checks.count(node, batch.holders, count, frequencies);
      for (int i = 0; i < count; i++) {
        scores[batch.places[i]] =
            frequencies[i] == 0 ? NO_MATCH : scoreOf(node, frequencies[i], batch.norms[i]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      batch.doubted[batch.places[i]] = true;
      if (program.negated[node]) {
        scores[batch.places[i]] = NO_MATCH;
      }
    }
  }

  private float scoreOf(int node, float frequency, int norm) {
    Mapping mapping = search.table().mapping;
    float average = program.averageLength[node];
    return average == 0
        ? program.weight[node]
        : Bm25Formula.score(
            program.weight[node],
            frequency,
            Bm25Formula.saturation(
                mapping.k1(program.field[node]), mapping.b(program.field[node]), average, norm));
  }
}
