package quillstone.engine.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/** Counts a phrase in one document at a time, from the positions of its terms. */
final class PhrasePositions {
  /** One word of the phrase. Its <em>start</em> is where it would have the phrase begin. */
  private static final class Word {
    final Postings postings;
    final Positions positions;
    final int offset;

    /** The first word of the phrase with the same term. */
    final int term;

    int frequency;
    int index;
    int start;

    Word(Postings postings, int offset, int term) {
      this.postings = postings;
      this.offset = offset;
      this.term = term;
      positions = postings.positions();
    }

    boolean open(int doc) {
      int rank = postings.rank(doc);
      frequency = rank < 0 ? 0 : positions.seek(rank);
      index = -1;
      return advance();
    }

    boolean advance() {
      if (++index >= frequency) {
        return false;
      }
      start = positions.at(index) - offset;
      return true;
    }

    /** Moves to the first start at or after this one, by a binary search. */
    boolean advanceTo(int wanted) {
      int high = frequency;
      while (index < high) {
        int middle = (index + high) >>> 1;
        if (positions.at(middle) - offset < wanted) {
          index = middle + 1;
        } else {
          high = middle;
        }
      }
      index--;
      return advance();
    }
  }

  private final Word[] words;
  private final Word[] rarestFirst;
  private final boolean hasRepeats;

  PhrasePositions(PhraseTerms phrase, Postings[] postings) {
    words = new Word[postings.length];
    boolean repeats = false;
    for (int i = 0; i < words.length; i++) {
      int first = phrase.terms().indexOf(phrase.terms().get(i));
      words[i] = new Word(postings[i], phrase.offsets()[i], first);
      repeats |= first != i;
    }
    hasRepeats = repeats;
    rarestFirst = words.clone();
    Arrays.sort(rarestFirst, (a, b) -> Integer.compare(a.postings.size(), b.postings.size()));
  }

  /** How often the exact phrase occurs, counted up to a limit. */
  int exactFrequency(int doc, int limit) {
    if (!open(doc)) {
      return 0;
    }
    int found = 0;
    Word lead = rarestFirst[0];
    for (int next = 1; ; ) {
      if (next == rarestFirst.length) {
        if (++found == limit || !lead.advance()) {
          return found;
        }
        next = 1;
      }
      Word word = rarestFirst[next];
      if (word.start < lead.start && !word.advanceTo(lead.start)) {
        return found;
      }
      if (word.start == lead.start) {
        next++;
      } else if (lead.advanceTo(word.start)) {
        next = 1;
      } else {
        return found;
      }
    }
  }

  /**
   * Lucene's frequency of a phrase with slop. The word that is furthest behind moves on for as long
   * as it stays so, and the narrowest spread of starts on its way counts if it is within the slop.
   */
  float sloppyFrequency(int doc, int slop, boolean firstOnly) {
    if (!open(doc) || !spreadRepeats()) {
      return 0;
    }
    float frequency = 0;
    for (boolean more = true; more && !(firstOnly && frequency > 0); ) {
      Word word = furthestBehind(null);
      int limit = furthestBehind(word).start;
      int spread = Integer.MAX_VALUE;
      do {
        spread = Math.min(spread, furthestStart() - word.start);
        more = word.advance() && separateRepeats(word);
      } while (more && word.start <= limit);
      frequency += spread <= slop ? 1f / (1f + spread) : 0;
    }
    return frequency;
  }

  private boolean open(int doc) {
    for (Word word : rarestFirst) {
      if (!word.open(doc)) {
        return false;
      }
    }
    return true;
  }

  /** Puts the words that share a term on its first occurrences, in order. */
  private boolean spreadRepeats() {
    for (int i = 1; hasRepeats && i < words.length; i++) {
      for (int earlier = 0; earlier < i; earlier++) {
        if (words[earlier].term == words[i].term && !words[i].advance()) {
          return false;
        }
      }
    }
    return true;
  }

  /** While a word that moved shares an occurrence with another, moves the later of the two on. */
  private boolean separateRepeats(Word moved) {
    for (int i = 0; hasRepeats && i < words.length; i++) {
      Word other = words[i];
      if (other != moved && other.term == moved.term && other.index == moved.index) {
        Word later = other.offset > moved.offset ? other : moved;
        return later.advance() && separateRepeats(later);
      }
    }
    return true;
  }

  private Word furthestBehind(@Nullable Word except) {
    Word found = words[words[0] == except ? 1 : 0];
    for (Word word : words) {
      found = word != except && word.start < found.start ? word : found;
    }
    return found;
  }

  private int furthestStart() {
    int furthest = Integer.MIN_VALUE;
    for (Word word : words) {
      furthest = Math.max(furthest, word.start);
    }
    return furthest;
  }
}
