package quillstone.engine.match;

import java.util.Arrays;

/**
 * Lucene's frequency of a phrase with slop. The word that is furthest behind moves on for as long
 * as it stays so, and the narrowest spread of starts on its way counts if it is within the slop.
 */
final class SloppyPhraseCounter extends PhraseCounter {
  private static final int NO_WORD = -1;

  private final PhraseWord[] words;
  private final int slop;

  /** For each word, the first word of the phrase with the same term. */
  private final int[] terms;

  private final boolean hasRepeats;

  // For each word in the document at hand: its number of starts, which it is at, and that start.
  private final int[] counts;
  private final int[] indexes;
  private final int[] starts;

  private int furthestStart;

  SloppyPhraseCounter(PhraseTerms phrase, PhraseWord[] words) {
    this.words = words;
    slop = phrase.slop();
    terms = phrase.terms().stream().mapToInt(phrase.terms()::indexOf).toArray();
    hasRepeats = Arrays.stream(terms).distinct().count() < terms.length;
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
      frequencies[i] = turnTo(i) ? frequency(firstOnly) : 0;
    }
  }

  /** Words that share a term take its first occurrences in order. False if there are too few. */
  private boolean turnTo(int located) {
    furthestStart = Integer.MIN_VALUE;
    for (int word = 0; word < words.length; word++) {
      counts[word] = words[word].turnTo(located);
      indexes[word] = -1;
      for (int earlier = 0; hasRepeats && earlier < word; earlier++) {
        indexes[word] += terms[earlier] == terms[word] ? 1 : 0;
      }
      if (!advance(word)) {
        return false;
      }
    }
    return true;
  }

  private float frequency(boolean firstOnly) {
    float frequency = 0;
    for (boolean more = true; more && !(firstOnly && frequency > 0); ) {
      int word = furthestBehind(NO_WORD);
      int limit = starts[furthestBehind(word)];
      int spread = Integer.MAX_VALUE;
      do {
        spread = Math.min(spread, furthestStart - starts[word]);
        more = advance(word) && separateRepeats(word);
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

  /** While a word that moved shares an occurrence with another, moves the later of the two on. */
  private boolean separateRepeats(int moved) {
    for (int other = 0; hasRepeats && other < words.length; other++) {
      if (other != moved && terms[other] == terms[moved] && indexes[other] == indexes[moved]) {
        int later = Math.max(other, moved);
        return advance(later) && separateRepeats(later);
      }
    }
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
