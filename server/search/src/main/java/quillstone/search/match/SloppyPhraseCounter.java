package quillstone.search.match;

import quillstone.search.account.SearchAccount;

/**
 * Lucene's frequency of a phrase of different words with slop. The word that is furthest behind
 * moves on for as long as it stays so, and the narrowest spread of starts on its way counts if it
 * is within the slop.
 */
final class SloppyPhraseCounter extends PhraseCounter {
  private static final int NO_WORD = -1;

  private final SearchAccount account;
  private final PhraseWord[] words;
  private final int[] originals;
  private final int slop;

  // For each word in the document at hand: its number of starts, which it is at, and that start.
  private final int[] counts;
  private final int[] indexes;
  private final int[] starts;

  private int furthestStart;

  SloppyPhraseCounter(SearchAccount account, PhraseTerms phrase, PhraseWord[] words) {
    this.account = account;
    originals = phrase.originals();
    this.words = words;
    slop = phrase.slop();
    counts = new int[words.length];
    indexes = new int[words.length];
    starts = new int[words.length];
  }

  @Override
  void count(int[] docs, int count, boolean firstOnly, float[] frequencies) {
    for (PhraseWord word : words) {
      word.locate(docs, count);
    }
    for (int i = 0; i < count; i++) {
      turnTo(i);
      frequencies[i] = frequency(firstOnly);
    }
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
