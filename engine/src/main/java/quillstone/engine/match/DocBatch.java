package quillstone.engine.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;

/**
 * Ascending documents of one window, with a score or a bound for each. A loop over many documents
 * for one clause lets the processor overlap their cache misses. Each thread has one, and reuses it.
 */
final class DocBatch {
  private static final int CAPACITY = 512;
  private static final ThreadLocal<DocBatch> BATCHES =
      ThreadLocal.withInitial(() -> new DocBatch(new int[CAPACITY]));

  final int[] docs;

  /** Doubles, since Lucene adds scores as doubles. A clause's exact score is a float. */
  final double[] scores = new double[CAPACITY];

  // Room for the clause that is scoring the batch.
  final int[] impacts = new int[CAPACITY];
  final int[] indexes = new int[CAPACITY];
  final int[] counts = new int[CAPACITY];

  int size;

  private int nextWord;
  private @Nullable DocBatch spare;

  private DocBatch(int[] docs) {
    this.docs = docs;
  }

  static DocBatch ofThread() {
    return BATCHES.get();
  }

  /** The same documents with other scores. Spares form a stack, as those of a window do. */
  DocBatch spare() {
    if (spare == null) {
      spare = new DocBatch(docs);
    }
    spare.size = size;
    return spare;
  }

  /** Makes the next call of {@link #takeNext} begin at the start of its window. */
  void start() {
    nextWord = 0;
  }

  /** Moves the window's next documents here, and out of it. False if it has no more. */
  boolean takeNext(DocWindow window) {
    long[] bits = window.bits();
    int count = 0;
    int word = window.nextOccupiedWord(nextWord);
    while (word < window.words() && count <= CAPACITY - Long.SIZE) {
      count = DocWindow.appendDocs(bits[word], window.firstWord() + word, docs, count);
      bits[word] = 0;
      word = window.nextOccupiedWord(word + 1);
    }
    nextWord = word;
    size = count;
    return count > 0;
  }

  void addTo(DocWindow window) {
    for (int i = 0; i < size; i++) {
      window.add(docs[i]);
    }
  }

  void setScores(double score) {
    Arrays.fill(scores, 0, size, score);
  }

  /** Adds a clause's scores, where one that does not match counts as this. */
  void addScores(DocBatch clause, double noMatch) {
    for (int i = 0; i < size; i++) {
      scores[i] += Math.max(noMatch, clause.scores[i]);
    }
  }

  void roundScores() {
    for (int i = 0; i < size; i++) {
      scores[i] = (float) scores[i];
    }
  }

  /** Keeps the documents whose score is at least this. */
  void retainFrom(double least) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      double score = scores[i];
      docs[kept] = docs[i];
      scores[kept] = score;
      kept += (int) (~Double.doubleToRawLongBits(score - least) >>> 63);
    }
    size = kept;
  }

  /** Lists in {@link #indexes} the documents that have an impact, and returns how many they are. */
  int listPresent() {
    int present = 0;
    for (int i = 0; i < size; i++) {
      indexes[present] = i;
      present += -impacts[i] >>> 31;
    }
    return present;
  }
}
