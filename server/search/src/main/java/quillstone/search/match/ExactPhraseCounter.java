package quillstone.search.match;

import java.util.Arrays;
import java.util.Comparator;

/** Takes the starts of a phrase's rarest word, and keeps those on which each other word agrees. */
final class ExactPhraseCounter extends PhraseCounter {
  /** To learn only whether a phrase occurs, so many starts are tried before the rest. */
  private static final int FIRST_STARTS = 8;

  /** Once the documents have so many starts between them, those are tried before any more. */
  private static final int ENOUGH_STARTS = 1 << 14;

  private final PhraseWord[] rarestFirst;

  /** It has the starts that are left, one document's after another's. */
  private final Workspace space;

  // The documents that have starts left, their places among those given, and where their starts
  // end.
  private final int[] openDocs = new int[PhraseWord.MAX_DOCS];
  private final int[] places = new int[PhraseWord.MAX_DOCS];
  private final int[] ends = new int[PhraseWord.MAX_DOCS];

  // Documents so far. One that does not match is read twice if its first starts are tried apart.
  private long counted;
  private long matched;

  ExactPhraseCounter(Workspace space, PhraseWord[] words) {
    this.space = space;
    rarestFirst = words;
    Arrays.sort(rarestFirst, Comparator.comparingInt(PhraseWord::documentCount));
  }

  @Override
  void count(int[] docs, int count, boolean firstOnly, float[] frequencies) {
    Arrays.fill(frequencies, 0, count, 0);
    rarestFirst[0].locate(docs, count);
    boolean triesFirst = firstOnly && 2 * matched >= counted;
    if (triesFirst) {
      countStarts(docs, count, 0, FIRST_STARTS, frequencies);
    }
    countStarts(docs, count, triesFirst ? FIRST_STARTS : 0, Integer.MAX_VALUE, frequencies);
    counted += count;
  }

  /** Tries the rarest word's starts from one index up to another, where none has agreed so far. */
  private void countStarts(int[] docs, int count, int from, int to, float[] frequencies) {
    for (int i = 0; i < count; ) {
      int open = 0;
      for (int end = 0; i < count && end < ENOUGH_STARTS; i++) {
        int last = frequencies[i] > 0 ? 0 : rarestFirst[0].turnTo(i, to);
        if (from < last) {
          space.growStarts(end + last - from);
          int[] starts = space.starts;
          for (int own = from; own < last; own++) {
            starts[end++] = rarestFirst[0].start(own);
          }
          openDocs[open] = docs[i];
          places[open] = i;
          ends[open++] = end;
        }
      }
      countAgreeing(open, frequencies);
    }
  }

  /** Sets the frequencies of so many open documents. */
  private void countAgreeing(int open, float[] frequencies) {
    int left = open;
    for (int next = 1; next < rarestFirst.length && left > 0; next++) {
      left = retainAgreeing(rarestFirst[next], left);
    }
    matched += left;
    for (int i = 0; i < left; i++) {
      frequencies[places[i]] = ends[i] - (i == 0 ? 0 : ends[i - 1]);
    }
  }

  /** Returns how many documents still have starts, and moves those to the front. */
  private int retainAgreeing(PhraseWord word, int count) {
    word.locate(openDocs, count);
    int left = 0;
    for (int i = 0, from = 0, kept = 0; i < count; i++) {
      int to = ends[i];
      int end = word.retain(i, space.starts, from, to, kept);
      openDocs[left] = openDocs[i];
      places[left] = places[i];
      ends[left] = end;
      left += (kept - end) >>> 31;
      kept = end;
      from = to;
    }
    return left;
  }
}
