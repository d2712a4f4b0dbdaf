package quillstone.engine.match;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;

/**
 * Ascending documents with a bound on each one's score. A loop over many documents for one clause
 * lets the processor overlap their cache misses. Each thread has one, and reuses it.
 */
final class DocBatch {
  private static final int CAPACITY = 1024;
  private static final ThreadLocal<DocBatch> BATCHES =
      ThreadLocal.withInitial(() -> new DocBatch(new int[CAPACITY], new int[CAPACITY]));

  final int[] docs;

  /** Room for a leaf to read its postings into. */
  final int[] impacts;

  final float[] bounds = new float[CAPACITY];
  int size;

  private @Nullable DocBatch spare;

  private DocBatch(int[] docs, int[] impacts) {
    this.docs = docs;
    this.impacts = impacts;
  }

  static DocBatch ofThread() {
    return BATCHES.get();
  }

  /** The same documents with other bounds. Spares form a stack, as those of a window do. */
  DocBatch spare() {
    if (spare == null) {
      spare = new DocBatch(docs, impacts);
    }
    spare.size = size;
    return spare;
  }

  /** Moves documents here from a window, starting at this word. Returns the word to go on from. */
  int take(DocWindow window, int firstWord) {
    long[] bits = window.bits();
    int count = 0;
    int word = window.nextOccupiedWord(firstWord);
    while (word < window.words() && count <= CAPACITY - Long.SIZE) {
      int base = window.from() + word * Long.SIZE;
      for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
        docs[count++] = base + Long.numberOfTrailingZeros(rest);
      }
      bits[word] = 0;
      word = window.nextOccupiedWord(word + 1);
    }
    size = count;
    return word;
  }

  /** Keeps the documents whose bound is at least this. */
  void retainFrom(float least) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      float bound = bounds[i];
      docs[kept] = docs[i];
      bounds[kept] = bound;
      kept += ~Float.floatToRawIntBits(bound - least) >>> 31;
    }
    size = kept;
  }

  void addTo(DocWindow window) {
    for (int i = 0; i < size; i++) {
      window.add(docs[i]);
    }
  }
}
