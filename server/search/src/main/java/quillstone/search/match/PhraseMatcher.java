package quillstone.search.match;

import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Postings;

/**
 * An exact phrase. It occurs no more often than any of its <em>parts</em>, which are its pairs of
 * common words and its other words, so the lowest of their impacts bounds it.
 */
final class PhraseMatcher extends PostingsMatcher {
  private final PhraseTerms phrase;
  private final Postings[] words;
  private @Nullable PhraseCounter counter;

  /** If there is just one part, it is the whole phrase. */
  private PhraseMatcher(
      Workspace space, PhraseTerms phrase, Postings[] words, Postings[] parts, Bm25 bm25) {
    super(space, parts, false, bm25, bm25.boundOfImpact(maxImpact(parts)), parts.length == 1);
    this.phrase = phrase;
    this.words = words;
  }

  static @Nullable Matcher of(
      Workspace space, FieldIndex field, PhraseTerms phrase, Postings[] words, Bm25 bm25) {
    var parts = new ArrayList<Postings>();
    boolean inPair = false;
    for (int i = 0; i < words.length; i++) {

      boolean startsPair =
          i + 1 < words.length
              && phrase.offsets()[i + 1] == phrase.offsets()[i] + 1
              && field.isCommon(words[i])
              && field.isCommon(words[i + 1]);
      if (startsPair) {
        Postings pair = field.pair(words[i], words[i + 1]);
        if (pair == null) {
          return null;
        }
        parts.add(pair);
      } else if (!inPair) {
        parts.add(words[i]);
      }
      inPair = startsPair;
    }
    return new PhraseMatcher(
        space, phrase, words, rarestFirst(parts.toArray(new Postings[0])), bm25);
  }

  @Override
  void scorePresent(DocBatch batch, int present, Precision precision, boolean unscored) {
    if (precision == Precision.LENGTHS) {
      var _ = bm25.scoreImpacts(batch, present);
    } else if (narrowsExactly) {
      int doubts = bm25.scoreImpacts(batch, present);
      if (doubts > 0) {
        counter().score(batch, doubts, bm25);
      }
    } else {
      counter().score(batch, present, unscored ? null : bm25);
    }
  }

  private PhraseCounter counter() {
    if (counter == null) {
      counter = PhraseCounter.of(space, phrase, words);
    }
    return counter;
  }
}
