package quillstone.search.sieve;

import static java.util.Objects.requireNonNull;
import static quillstone.search.program.ProgramScorer.MAX_DOCS;
import static quillstone.search.program.ProgramScorer.NO_MATCH;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Occurrences;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.match.PhraseCounter;
import quillstone.search.program.Bm25Formula;
import quillstone.search.program.ProgramScorer;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.NumberField;
import quillstone.search.table.WordField;

/**
 * Scores the leaves of one ranking in a batch of a table's documents. Impacts leave some
 * frequencies in <em>doubt</em>. It first gives those whatever is best for the document, and reads
 * rows only when it is asked again, for the documents that might then be hits.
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

  /** Whether doubts are settled from the rows. */
  boolean exact;

  private final TableSearch search;
  private final BoundProgram lists;
  private final QueryProgram program;
  private final ListProber prober;
  private final Batch batch;
  private @Nullable IntObjectHashMap<PhraseCounter> counters;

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
    } else if (program.end[node] > node + 2) {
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
    var field = (NumberField) search.table().field(program.field[node]);
    Query.Range range = lists.range(node);
    for (int i = 0; i < held; i++) {
      int bucket = search.memory().getByte(field.buckets(), batch.holders[i]);
      if ((lists.address[node] < bucket && bucket < lists.maxImpact[node])
          || field.hasValueIn(batch.holders[i], range.min(), range.max())) {
        scores[batch.places[i]] = program.weight[node];
      }
    }
  }

  /** For a term, or a phrase that is one pair. */
  private void scoreKey(int node, int held, float[] scores) {
    WordField field = readNorms(node, held);
    int unsure = 0;
    for (int i = 0; i < held; i++) {
      int frequency = field.maxFrequency(batch.impacts[i], batch.norms[i]);
      scores[batch.places[i]] = scoreOf(node, frequency, batch.norms[i]);
      if (!field.isMinFrequency(frequency, batch.impacts[i], batch.norms[i])) {
        move(i, unsure++);
      }
    }
    if (unsure > 0) {
      doubt(node, field, unsure, scores);
    }
  }

  private void scorePhrase(int node, int carried, float[] scores) {
    WordField field = readNorms(node, carried);
    Arrays.fill(batch.frequencies, 0, carried, Float.MAX_VALUE);
    Arrays.fill(batch.totals, 0, carried, 0);
    int held = addPart(field, carried);
    for (int part = node + 1; part < program.end[node] && held > 0; part++) {
      if (part != lists.carrier[node]) {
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
      doubt(node, field, held, scores);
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
  private void doubt(int node, WordField field, int count, float[] scores) {
    if (exact) {
      float[] frequencies = countInRows(node, field, count);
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

  private float[] countInRows(int node, WordField field, int count) {
    if (program.kind[node] == QueryProgram.PHRASE) {
      return counterOf(node, field).count(batch.holders, count);
    }
    var word = new RowOccurrences(search, field, lists.handle[program.word[node]]);
    for (int i = 0; i < count; i++) {
      batch.frequencies[i] = word.countIn(field.row(batch.holders[i]));
    }
    return batch.frequencies;
  }

  private PhraseCounter counterOf(int node, WordField field) {
    counters = counters == null ? new IntObjectHashMap<>() : counters;
    PhraseCounter counter = counters.get(node);
    if (counter == null) {
      var phrase = (Query.Phrase) requireNonNull(program.source[node]);
      var words = new Occurrences[phrase.terms().size()];
      for (int i = 0; i < words.length; i++) {
        words[i] = new RowOccurrences(search, field, lists.handle[program.word[node] + i]);
      }
      counter = PhraseCounter.of(search.account(), phrase, words);
      counters.put(node, counter);
    }
    return counter;
  }

  private float scoreOf(int node, float frequency, int norm) {
    Mapping mapping = search.table().mapping;
    float average = program.averageLength[node];
    return average == 0
        ? program.weight[node]
        : Bm25Formula.score(
            program.weight[node],
            frequency,
            Bm25Formula.saturation(mapping.k1(), mapping.b(), average, norm));
  }
}
