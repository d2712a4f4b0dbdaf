package quillstone.engine.match;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/** Counts a phrase in one document at a time, from the positions of its terms. */
final class PhrasePositions {
  /** One word of the phrase. Its <em>start</em> is where it would have the phrase begin. */
  private static final class Word {
    /** A binary search costs about as much as stepping over this many positions. */
    private static final int SEARCH_COST = 4;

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

    void open(int doc) {
      frequency = positions.seek(postings.rank(doc));
      index = 0;
      start = positions.at(0) - offset;
    }

    boolean advance() {
      if (++index >= frequency) {
        return false;
      }
      start = positions.at(index) - offset;
      return true;
    }

    /**
     * Keeps those of some ascending starts that are its own too, and returns how many they are.
     * Neither way has a branch on the positions, which the processor could not predict.
     */
    int retainOwn(int[] starts, int count) {
      int kept = 0;
      if (frequency > count * SEARCH_COST) {
        for (int i = 0; i < count; i++) {
          int wanted = starts[i] + offset;
          int low = 0;
          for (int left = frequency; left > 1; left -= left / 2) {
            low += (left / 2) & (~(wanted - positions.at(low + left / 2)) >> 31);
          }
          starts[kept] = starts[i];
          kept += positions.at(low) == wanted ? 1 : 0;
        }
        return kept;
      }
      for (int i = 0, own = 0; i < count && own < frequency; ) {
        int ahead = positions.at(own) - offset - starts[i];
        int notBehind = ~ahead >>> 31;
        int notAhead = (ahead - 1) >>> 31;
        starts[kept] = starts[i];
        kept += notBehind & notAhead;
        i += notBehind;
        own += notAhead;
      }
      return kept;
    }
  }

  private static final int TOUCHED_DOCS = 64;

  /** To learn only whether a phrase occurs, so many places are tried, and then this times more. */
  private static final int FIRST_STARTS = 3;

  private final Word[] words;
  private final Word[] rarestFirst;
  private final boolean hasRepeats;
  private final int slop;
  private int[] starts = new int[8];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  PhrasePositions(PhraseTerms phrase, Postings[] postings) {
    words = new Word[postings.length];
    boolean repeats = false;
    for (int i = 0; i < words.length; i++) {
      int first = phrase.terms().indexOf(phrase.terms().get(i));
      words[i] = new Word(postings[i], phrase.offsets()[i], first);
      repeats |= first != i;
    }
    hasRepeats = repeats;
    slop = phrase.slop();
    rarestFirst = words.clone();
    Arrays.sort(rarestFirst, (a, b) -> Integer.compare(a.postings.size(), b.postings.size()));
  }

  /**
   * Scores the batch's documents that have an impact, which must hold all the words. With no
   * scorer, a match gets 0.
   */
  void score(DocBatch batch, @Nullable Bm25 bm25) {
    batch.setScores(Matcher.NO_MATCH);
    int present = batch.listPresent();
    for (int p = 0; p < present; p++) {
      if (p % TOUCHED_DOCS == 0) {
        touch(batch, p, Math.min(present, p + TOUCHED_DOCS));
      }
      int doc = batch.docs[batch.indexes[p]];
      float frequency =
          slop == 0 ? exactFrequency(doc, bm25 == null) : sloppyFrequency(doc, bm25 == null);
      if (frequency > 0) {
        batch.scores[batch.indexes[p]] = bm25 == null ? 0 : bm25.scoreDoc(doc, frequency);
      }
    }
  }

  /** Loads the first words' positions in loops that let the processor overlap the cache misses. */
  private void touch(DocBatch batch, int from, int to) {
    for (int w = 0; w < 2; w++) {
      Word word = rarestFirst[w];
      for (int p = from; p < to; p++) {
        batch.counts[p - from] = word.postings.rank(batch.docs[batch.indexes[p]]);
      }
      touched += word.positions.touch(batch.counts, to - from);
    }
  }

  /** How often the exact phrase occurs in a document that has all its words. */
  int exactFrequency(int doc) {
    return exactFrequency(doc, false);
  }

  private int exactFrequency(int doc, boolean anyWillDo) {
    Word lead = rarestFirst[0];
    lead.open(doc);
    int count = 0;
    for (int from = 0, to; from < lead.frequency && count == 0; from = to) {
      to = anyWillDo ? Math.min(lead.frequency, FIRST_STARTS * (from + 1)) : lead.frequency;
      count = to - from;
      starts = ArrayUtil.growNoCopy(starts, count);
      for (int i = 0; i < count; i++) {
        starts[i] = lead.positions.at(from + i) - lead.offset;
      }
      for (int next = 1; next < rarestFirst.length && count > 0; next++) {
        rarestFirst[next].open(doc);
        count = rarestFirst[next].retainOwn(starts, count);
      }
    }
    return count;
  }

  /**
   * Lucene's frequency of a phrase with slop. The word that is furthest behind moves on for as long
   * as it stays so, and the narrowest spread of starts on its way counts if it is within the slop.
   */
  private float sloppyFrequency(int doc, boolean firstOnly) {
    for (Word word : words) {
      word.open(doc);
    }
    if (!spreadRepeats()) {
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
