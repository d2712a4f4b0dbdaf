package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;

/**
 * A phrase with slop. Each match that it counts moves one word on, so its frequency is less than
 * the sum of its words' frequencies. Two different words move in turn, so it is then at most twice
 * that of either.
 */
final class ProximityMatcher extends PostingsMatcher {
  private final PhraseTerms phrase;
  private final Postings[] words;
  private @Nullable PhraseCounter counter;

  private ProximityMatcher(
      Workspace space,
      PhraseTerms phrase,
      Postings[] words,
      Postings[] parts,
      boolean alternates,
      Bm25 bm25) {
    float maxScore = bm25.boundOfImpact(alternates ? maxImpact(parts) : ImpactScale.MAX);
    super(space, parts, !alternates, bm25, maxScore, false);
    this.phrase = phrase;
    this.words = words;
  }

  static Matcher of(
      Workspace space, FieldIndex field, PhraseTerms phrase, Postings[] words, Bm25.Weight weight) {
    boolean alternates = words.length == 2 && !phrase.word(0).equals(phrase.word(1));
    Postings[] parts = rarestFirst(words.clone());
    var bm25 = new Bm25(weight, field, alternates ? 2 : 1);
    return new ProximityMatcher(space, phrase, words, parts, alternates, bm25);
  }

  @Override
  void scorePresent(DocBatch batch, int present, Precision precision, boolean unscored) {
    if (precision.isExact()) {
      counter().score(batch, present, unscored ? null : bm25);
    } else {
      bm25.boundImpacts(batch, present);
    }
  }

  @Override
  boolean isBoundByLengths() {
    return false;
  }

  private PhraseCounter counter() {
    if (counter == null) {
      counter = PhraseCounter.of(space, phrase, words);
    }
    return counter;
  }
}
