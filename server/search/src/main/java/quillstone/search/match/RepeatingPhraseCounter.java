package quillstone.search.match;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery.PostingsAndFreq;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SloppyPhraseMatcher;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.search.account.SearchAccount;

/**
 * A phrase with slop in which some word repeats. What Lucene counts then depends on the inner order
 * of its heap, so only its own matcher gives its score.
 */
final class RepeatingPhraseCounter extends PhraseCounter {
  /** The matcher is public, but the weight of a match is not. */
  private static final Method WEIGHT = weightOfMatch();

  private static final Similarity.SimScorer UNUSED_SCORER =
      new Similarity.SimScorer() {
        @Override
        public float score(float frequency, long norm) {
          return frequency;
        }
      };

  private final SearchAccount account;
  private final PhraseWord[] words;
  private final int[] originals;
  private final Starts[] starts;
  private final SloppyPhraseMatcher matcher;
  private boolean repeatsKnown;

  RepeatingPhraseCounter(SearchAccount account, PhraseTerms phrase, PhraseWord[] words) {
    this.account = account;
    this.words = words;
    originals = phrase.originals();
    starts = new Starts[words.length];
    Arrays.setAll(starts, i -> new Starts(words[i], phrase.offsets()[i], originals[i]));
    var postings = new PostingsAndFreq[words.length];
    Arrays.setAll(
        postings,
        i ->
            new PostingsAndFreq(
                starts[i], null, phrase.offsets()[i], new Term("", phrase.word(i))));
    matcher =
        new SloppyPhraseMatcher(
            postings, phrase.slop(), ScoreMode.COMPLETE, UNUSED_SCORER, 0, false);
    teachRepeats();
  }

  /**
   * The matcher takes repeated words for the same if they start at one position in the first
   * document that it sees, as synonyms may. So it first sees one that has each word once, apart.
   */
  private void teachRepeats() {
    try {
      matcher.resetPositions();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    repeatsKnown = true;
  }

  @Override
  void count(int[] docs, int count, boolean firstOnly, float[] frequencies) {
    for (PhraseWord word : words) {
      word.locate(docs, count);
    }
    try {
      for (int i = 0; i < count; i++) {
        PhraseWord.turnAll(words, originals, i);
        for (Starts word : starts) {
          word.next = 0;
        }
        matcher.resetPositions();
        frequencies[i] = 0;
        while (!(firstOnly && frequencies[i] > 0) && matcher.nextMatch()) {
          frequencies[i] += (float) WEIGHT.invoke(matcher);
        }
      }
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("Lucene's phrase matcher failed", e);
    }
  }

  private static Method weightOfMatch() {
    try {
      Method method = SloppyPhraseMatcher.class.getDeclaredMethod("sloppyWeight");
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("this Lucene has another phrase matcher", e);
    }
  }

  /** One word in one document. The matcher asks only for its frequency and positions. */
  private final class Starts extends PostingsEnum {
    private final PhraseWord word;
    private final int offset;
    private final int original;
    private int next;

    Starts(PhraseWord word, int offset, int original) {
      this.word = word;
      this.offset = offset;
      this.original = original;
    }

    @Override
    public int freq() {
      return repeatsKnown ? word.frequency() : 1;
    }

    /** The matcher may compare each position with that of every other word. */
    @Override
    public int nextPosition() {
      account.poll(words.length);
      return repeatsKnown ? word.start(next++) + offset : original;
    }

    @Override
    public int startOffset() {
      return -1;
    }

    @Override
    public int endOffset() {
      return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
      return null;
    }

    @Override
    public int docID() {
      return -1;
    }

    @Override
    public int nextDoc() {
      return NO_MORE_DOCS;
    }

    @Override
    public int advance(int target) {
      return NO_MORE_DOCS;
    }

    @Override
    public long cost() {
      return word.documentCount();
    }
  }
}
