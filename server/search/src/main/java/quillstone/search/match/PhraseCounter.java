package quillstone.search.match;

import static quillstone.index.segment.Vectors.BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Occurrences;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Counts a phrase from the positions of its words, in documents that hold them all. */
public abstract class PhraseCounter {
  /** The most documents for one {@link #count}. */
  public static final int MAX_DOCS = PhraseWord.MAX_DOCS;

  /** About the heap of a counter without its words. */
  private static final int BYTES = 1500;

  private final int[] docs = new int[PhraseWord.MAX_DOCS];
  private final float[] frequencies = new float[PhraseWord.MAX_DOCS];

  /** Takes the occurrences of each of the phrase's terms. */
  public static PhraseCounter of(SearchAccount account, Query.Phrase phrase, Occurrences[] words) {
    return of(new Workspace(account), PhraseTerms.of(phrase), words);
  }

  static PhraseCounter of(Workspace space, PhraseTerms phrase, Occurrences[] postings) {
    space.chargeMatchers(BYTES + (long) PhraseWord.BYTES * postings.length);
    var words = new PhraseWord[postings.length];
    Arrays.setAll(words, i -> new PhraseWord(space, postings[i], phrase.offsets()[i]));
    if (phrase.slop() == 0) {
      return new ExactPhraseCounter(space, words);
    }
    return phrase.repeatsWord()
        ? new RepeatingPhraseCounter(space.account, phrase, words)
        : new SloppyPhraseCounter(space.account, phrase, words);
  }

  /**
   * Sets the phrase's frequency in each of so many documents.
   *
   * @param firstOnly whether it matters only that a frequency is not 0
   */
  abstract void count(int[] docs, int count, boolean firstOnly, float[] frequencies);

  /** The phrase's frequency in each of so many documents. They are good until the next call. */
  public final float[] count(int[] some, int count) {
    count(some, count, false, frequencies);
    return frequencies;
  }

  /** Scores so many documents that the batch's indexes list. With no scorer, a match gets 0. */
  final void score(DocBatch batch, int present, @Nullable Bm25 bm25) {
    for (int done = 0; done < present; done += docs.length) {
      int count = Math.min(docs.length, present - done);
      for (int i = 0; i < count; i++) {
        docs[i] = batch.docs[batch.indexes[done + i]];
      }
      count(docs, count, bm25 == null, frequencies);
      for (int i = 0; i < count; i++) {
        int index = batch.indexes[done + i];
        if (frequencies[i] > 0) {
          batch.scores[index] = bm25 == null ? 0 : bm25.scoreDoc(batch.docs[index], frequencies[i]);
        }
      }
    }
  }
}
