package quillstone.search.match;

import static quillstone.index.segment.Vectors.INTS;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.PostingBatch;

/**
 * Ascending documents, with a score or a bound for each. A loop over many documents for one clause
 * lets the processor overlap their cache misses. Each thread has one, and reuses it.
 */
final class DocBatch extends PostingBatch {
  private static final int SCORE_BINS = 64;

  private static final int SAMPLES = 8;

  private static final ThreadLocal<DocBatch> BATCHES =
      ThreadLocal.withInitial(() -> new DocBatch(new int[LENGTH]));

  /** Doubles, since Lucene adds scores as doubles. A clause's exact score is a float. */
  final double[] scores = new double[LENGTH];

  // Room for the clause that is scoring the batch.
  final int[] indexes = new int[LENGTH];
  final int[] counts = new int[LENGTH];

  private int nextWord;
  private @Nullable DocBatch spare;
  private @Nullable DocBatch aside;

  private DocBatch(int[] docs) {
    super(docs);
  }

  static DocBatch ofThread() {
    return BATCHES.get();
  }

  /** It needs no branch. */
  static int oneIfAtLeast(double score, double least) {
    return (int) (~Double.doubleToRawLongBits(score - least) >>> 63);
  }

  /** The same documents with other scores. Spares form a stack, as those of a window do. */
  DocBatch spare() {
    if (spare == null) {
      spare = new DocBatch(docs);
    }
    spare.size = size;
    return spare;
  }

  /** Another batch, with documents of its own. */
  DocBatch aside() {
    if (aside == null) {
      aside = new DocBatch(new int[LENGTH]);
    }
    return aside;
  }

  /** Makes the next call of {@link #takeNext} begin at the start of its window. */
  void start() {
    nextWord = 0;
  }

  /** Moves the window's next documents here, and out of it. False if it has no more. */
  boolean takeNext(DocWindow window) {
    return takeNext(window, CAPACITY);
  }

  /** The same, but it stops after the word of the window that takes it past so many. */
  boolean takeNext(DocWindow window, int enough) {
    long[] bits = window.bits();
    int count = 0;
    int most = Math.min(enough, CAPACITY - Long.SIZE);
    while (nextWord < window.words() && count <= most) {
      int first = nextWord;
      long rest = window.occupiedWords(first);
      for (; rest != 0 && count <= most; rest &= rest - 1) {
        int word = first + Long.numberOfTrailingZeros(rest);
        count = DocWindow.appendDocs(bits[word], window.firstWord() + word, docs, count);
        bits[word] = 0;
      }
      nextWord = first + Long.numberOfTrailingZeros(rest);
    }
    size = count;
    return count > 0;
  }

  void addTo(DocWindow window) {
    for (int i = 0; i < size; i++) {
      window.add(docs[i]);
    }
  }

  void removeFrom(DocWindow window) {
    for (int i = 0; i < size; i++) {
      window.removeRange(docs[i], docs[i] + 1);
    }
  }

  void addToScores(double score) {
    for (int i = 0; i < size; i++) {
      scores[i] += score;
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

  /** Gives no match to the documents that an excluded clause matches. */
  void ruleOut(DocBatch clause) {
    for (int i = 0; i < size; i++) {
      scores[i] = clause.scores[i] == Matcher.NO_MATCH ? scores[i] : Matcher.NO_MATCH;
    }
  }

  void roundScores() {
    for (int i = 0; i < size; i++) {
      scores[i] = (float) scores[i];
    }
  }

  /** Keeps the documents whose score is at least this. */
  void retainFrom(double least) {
    size = VectorUtil.filterByScore(docs, scores, least, size);
  }

  /** Keeps, with their impacts, the documents whose impact is less than this. */
  void retainImpactsBelow(int limit) {
    IntVector.broadcast(INTS, limit).intoArray(impacts, size);
    int kept = 0;
    for (int i = 0; i < size; i += INTS.length()) {
      var own = IntVector.fromArray(INTS, impacts, i);
      VectorMask<Integer> lower = own.lt(limit);
      IntVector.fromArray(INTS, docs, i).compress(lower).intoArray(docs, kept);
      own.compress(lower).intoArray(impacts, kept);
      kept += lower.trueCount();
    }
    size = kept;
  }

  /** Impacts and scores move with their documents. */
  void removeIf(IntPredicate unwanted) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      impacts[kept] = impacts[i];
      scores[kept] = scores[i];
      kept += unwanted.test(doc) ? 0 : 1;
    }
    size = kept;
  }

  /** Scores move with their documents. */
  void removeAll(Deletions dead, @Nullable IntHashSet others) {
    for (int i = 0; i < size; i++) {
      counts[i] = dead.bitOf(docs[i]);
    }
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      scores[kept] = scores[i];
      kept += others != null && others.contains(doc) ? 0 : 1 - counts[i];
    }
    size = kept;
  }

  /** Of the documents from an index on, keeps those in some ranges. None is after the last. */
  void retainRanges(int[] ranges, int from) {
    int kept = from;
    int edge =
        size == from ? 0 : Bisection.first(0, ranges.length, each -> ranges[each] > docs[from]);
    for (int i = from; i < size; i++) {
      while (ranges[edge] <= docs[i]) {
        edge++;
      }
      docs[kept] = docs[i];
      impacts[kept] = impacts[i];
      kept += edge & 1;
    }
    size = kept;
  }

  /** A document whose score at least so many have, and one in so many of all, or else -1. */
  int typical(int least, int oneIn) {
    int typical = -1;
    int most = Math.max(least, size / oneIn) - 1;
    // Of a few documents that are spread over the batch, one will have any common score.
    for (int i = 0;
        size > most && i < size;
        i += Math.max(1, size / Math.min(SAMPLES, 2 * oneIn))) {
      int ties = 0;
      for (int other = 0; other < size; other++) {
        ties += scores[other] == scores[i] ? 1 : 0;
      }
      if (ties > most && scores[i] >= 0) {
        most = ties;
        typical = docs[i];
      }
    }
    return typical;
  }

  /** Moves to another batch the documents with the highest scores: so many, or up to twice that. */
  DocBatch takeBest(int count) {
    double least = scoreOfBest(count);
    DocBatch best = aside();
    int kept = 0;
    int taken = 0;
    for (int i = 0; i < size; i++) {
      int isBest = oneIfAtLeast(scores[i], least) & (taken - 2 * count) >>> 31;
      best.docs[taken] = docs[i];
      docs[kept] = docs[i];
      scores[kept] = scores[i];
      taken += isBest;
      kept += 1 - isBest;
    }
    size = kept;
    best.size = taken;
    return best;
  }

  /** A score that so many documents reach, from a histogram. */
  private double scoreOfBest(int count) {
    double low = scores[0];
    double high = low;
    for (int i = 1; i < size; i++) {
      low = scores[i] < low ? scores[i] : low;
      high = scores[i] > high ? scores[i] : high;
    }
    double binsPerPoint = SCORE_BINS / (high - low + Float.MIN_NORMAL);
    Arrays.fill(counts, 0, SCORE_BINS + 1, 0);
    for (int i = 0; i < size; i++) {
      counts[(int) ((scores[i] - low) * binsPerPoint)]++;
    }
    int bin = SCORE_BINS;
    for (int reached = counts[bin]; reached < count; reached += counts[bin]) {
      bin--;
    }
    return Math.min(high, low + bin / binsPerPoint);
  }
}
