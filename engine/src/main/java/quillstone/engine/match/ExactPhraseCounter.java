package quillstone.engine.match;

import java.util.Arrays;
import java.util.Comparator;
import org.apache.lucene.util.ArrayUtil;

/** Takes the starts of a phrase's rarest word, and keeps those on which each other word agrees. */
final class ExactPhraseCounter extends PhraseCounter {
  /** A binary search costs about as much as stepping over this many positions. */
  private static final int SEARCH_COST = 4;

  private final PhraseWord[] rarestFirst;

  /** The starts that are left, one document's after another's. */
  private int[] starts = new int[PhraseWord.MAX_DOCS];

  // For each document that has starts left: its place among those given, and where its starts end.
  private final int[] places = new int[PhraseWord.MAX_DOCS];
  private final int[] ends = new int[PhraseWord.MAX_DOCS];

  ExactPhraseCounter(PhraseWord[] words) {
    rarestFirst = words;
    Arrays.sort(rarestFirst, Comparator.comparingInt(PhraseWord::documentCount));
  }

  @Override
  void count(int[] docs, int count, boolean firstOnly, float[] frequencies) {
    readStarts(rarestFirst[0], docs, count);
    int left = count;
    for (int next = 1; next < rarestFirst.length && left > 0; next++) {
      left = retainAgreeing(rarestFirst[next], docs, left);
    }
    Arrays.fill(frequencies, 0, count, 0);
    for (int i = 0; i < left; i++) {
      frequencies[places[i]] = ends[i] - (i == 0 ? 0 : ends[i - 1]);
    }
  }

  private void readStarts(PhraseWord word, int[] docs, int count) {
    word.locate(docs, count);
    for (int i = 0, end = 0; i < count; i++) {
      int frequency = word.turnTo(i);
      if (starts.length < end + frequency) {
        starts = ArrayUtil.grow(starts, end + frequency);
      }
      for (int own = 0; own < frequency; own++) {
        starts[end++] = word.start(own);
      }
      places[i] = i;
      ends[i] = end;
    }
  }

  /** Returns how many documents still have starts, and moves those to the front. */
  private int retainAgreeing(PhraseWord word, int[] docs, int count) {
    word.locate(docs, count);
    int left = 0;
    for (int i = 0, from = 0, kept = 0; i < count; i++) {
      int frequency = word.turnTo(i);
      int to = ends[i];
      int end =
          frequency > (to - from) * SEARCH_COST
              ? retainBySearch(word, frequency, from, to, kept)
              : retainByMerge(word, frequency, from, to, kept);
      docs[left] = docs[i];
      places[left] = places[i];
      ends[left] = end;
      left += (kept - end) >>> 31;
      kept = end;
      from = to;
    }
    return left;
  }

  // Both move the starts from one index to another that the word has too, to an index no later than
  // the first, and return where they then end. Neither branches on positions, which are random.

  private int retainBySearch(PhraseWord word, int frequency, int from, int to, int target) {
    int end = target;
    for (int i = from; i < to; i++) {
      int wanted = starts[i];
      int low = 0;
      for (int left = frequency; left > 1; left -= left / 2) {
        low += (left / 2) & (~(wanted - word.start(low + left / 2)) >> 31);
      }
      starts[end] = wanted;
      end += word.start(low) == wanted ? 1 : 0;
    }
    return end;
  }

  private int retainByMerge(PhraseWord word, int frequency, int from, int to, int target) {
    int end = target;
    for (int i = from, own = 0; i < to && own < frequency; ) {
      int ahead = word.start(own) - starts[i];
      int notBehind = ~ahead >>> 31;
      int notAhead = (ahead - 1) >>> 31;
      starts[end] = starts[i];
      end += notBehind & notAhead;
      i += notBehind;
      own += notAhead;
    }
    return end;
  }
}
