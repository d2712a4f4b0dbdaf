package quillstone.search.match;

import java.util.Arrays;
import quillstone.search.account.SearchAccount;

/**
 * Lucene's frequency of a phrase of different words with slop. The word that is furthest behind
 * moves on for as long as it stays so, and the narrowest spread of starts on its way counts if it
 * is within the slop.
 */
final class SloppyPhraseCounter extends PhraseCounter {
  private static final int NO_WORD = -1;

  /** Where screening has not paid, it is still tried on about one document in so many. */
  private static final int RETRIED_ONE_IN = 8;

  private final SearchAccount account;
  private final PhraseWord[] words;
  private final int[] originals;
  private final int slop;

  // For each word in the document at hand: its number of starts, which it is at, and that start.
  private final int[] counts;
  private final int[] indexes;
  private final int[] starts;

  private int furthestStart;

  private final PhraseWord[] rarest;

  // The documents that screening has left, and their places among those given.
  private final int[] nearDocs = new int[PhraseWord.MAX_DOCS];
  private final int[] places = new int[PhraseWord.MAX_DOCS];
  private long screened;
  private long passed;

  SloppyPhraseCounter(SearchAccount account, PhraseTerms phrase, PhraseWord[] words) {
    this.account = account;
    originals = phrase.originals();
    this.words = words;
    slop = phrase.slop();
    rarest =
        Arrays.copyOf(FewItems.sort(words.clone(), words.length, PhraseWord::documentCount), 2);
    counts = new int[words.length];
    indexes = new int[words.length];
    starts = new int[words.length];
  }

  @Override
  void count(int[] docs, int count, boolean firstOnly, float[] frequencies) {
    Arrays.fill(frequencies, 0, count, 0);
    int near = retainNear(docs, count);
    for (int word = 0; word < words.length && near > 0; word++) {
      words[word].locate(nearDocs, near);
    }
    for (int i = 0; i < near; i++) {
      turnTo(i);
      frequencies[places[i]] = areNear() ? frequency(firstOnly) : 0;
    }
  }

  /**
   * Lists the documents in which the two rarest words are within the slop, if that rules many out.
   */
  private int retainNear(int[] docs, int count) {
    boolean screens = words.length > 2 && 2 * passed <= screened;
    for (int word = 0; word < rarest.length && screens; word++) {
      rarest[word].locate(docs, count);
    }
    int near = 0;
    for (int i = 0; i < count; i++) {
      nearDocs[near] = docs[i];
      places[near] = i;
      if (screens) {
        PhraseWord.turnAll(rarest, originals, i);
      }
      near += !screens || areNear() ? 1 : 0;
    }
    screened += screens ? count : count / RETRIED_ONE_IN + 1;
    passed += screens ? near : 0;
    return near;
  }

  /** Unlike counting, it has no branch on the positions. */
  private boolean areNear() {
    int least = Integer.MAX_VALUE;
    for (int i = 0, k = 0; i < rarest[0].frequency() && k < rarest[1].frequency(); ) {
      int ahead = rarest[0].start(i) - rarest[1].start(k);
      least = Math.min(least, Math.abs(ahead));
      i += ahead >>> 31;
      k += ~ahead >>> 31;
    }
    return least <= slop;
  }

  private void turnTo(int located) {
    PhraseWord.turnAll(words, originals, located);
    furthestStart = Integer.MIN_VALUE;
    for (int word = 0; word < words.length; word++) {
      counts[word] = words[word].frequency();
      indexes[word] = -1;
      advance(word);
    }
  }

  private float frequency(boolean firstOnly) {
    float frequency = 0;
    for (boolean more = true; more && !(firstOnly && frequency > 0); ) {
      account.poll(words.length);
      int word = furthestBehind(NO_WORD);
      int limit = starts[furthestBehind(word)];
      int spread = Integer.MAX_VALUE;
      do {
        spread = Math.min(spread, furthestStart - starts[word]);
        more = advance(word);
      } while (more && starts[word] <= limit);
      frequency += spread <= slop ? 1f / (1f + spread) : 0;
    }
    return frequency;
  }

  private boolean advance(int word) {
    if (++indexes[word] >= counts[word]) {
      return false;
    }
    starts[word] = words[word].start(indexes[word]);
    furthestStart = Math.max(furthestStart, starts[word]);
    return true;
  }

  private int furthestBehind(int except) {
    int found = except == 0 ? 1 : 0;
    for (int word = found + 1; word < starts.length; word++) {
      found = word != except && starts[word] < starts[found] ? word : found;
    }
    return found;
  }
}
