package quillstone.engine.match;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;

/**
 * An exact phrase. It occurs no more often than any of its <em>parts</em>, which are its pairs of
 * common words and its other words, so the lowest of their impacts bounds it.
 */
final class PhraseMatcher extends Matcher {
  private final PhraseTerms phrase;
  private final Postings[] words;

  /** The rarest first. If there is just one, it is the whole phrase. */
  private final List<Postings> parts;

  private final Bm25 bm25;
  private @Nullable PhraseCounter counter;

  private PhraseMatcher(PhraseTerms phrase, Postings[] words, List<Postings> parts, Bm25 bm25) {
    super(bm25.boundOfImpact(maxImpact(parts)), parts.getFirst().size(), parts.size() == 1);
    this.phrase = phrase;
    this.words = words;
    this.parts = parts;
    this.bm25 = bm25;
  }

  static @Nullable Matcher of(FieldIndex field, PhraseTerms phrase, Postings[] words, Bm25 bm25) {
    var parts = new ArrayList<Postings>();
    boolean inPair = false;
    for (int i = 0; i < words.length; i++) {
      BytesRef word = phrase.terms().get(i);
      boolean startsPair =
          i + 1 < words.length
              && phrase.offsets()[i + 1] == phrase.offsets()[i] + 1
              && field.hasPairs(word, phrase.terms().get(i + 1));
      if (startsPair) {
        Postings pair = field.pair(word, phrase.terms().get(i + 1));
        if (pair == null) {
          return null;
        }
        parts.add(pair);
      } else if (!inPair) {
        parts.add(words[i]);
      }
      inPair = startsPair;
    }
    parts.sort(Comparator.comparingInt(Postings::size));
    return new PhraseMatcher(phrase, words, parts, bm25);
  }

  @Override
  void narrow(DocWindow window, double need) {
    int minImpact = bm25.minImpact(need);
    for (int i = 0; i < parts.size() && (i == 0 || !window.isEmpty()); i++) {
      parts.get(i).retain(window, minImpact);
    }
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    parts.getFirst().impacts(batch.docs, batch.size, batch.impacts);
    for (int part = 1; part < parts.size() && batch.listPresent() > 0; part++) {
      parts.get(part).impacts(batch.docs, batch.size, batch.counts);
      for (int i = 0; i < batch.size; i++) {
        batch.impacts[i] = Math.min(batch.impacts[i], batch.counts[i]);
      }
    }
    boolean unscored = precision == Precision.MATCHES || maxScore == 0;
    if (precision == Precision.IMPACTS || (unscored && (narrowsExactly || !precision.isExact()))) {
      bm25.boundImpacts(batch);
    } else if (precision == Precision.LENGTHS) {
      bm25.scoreImpacts(batch, null);
    } else if (narrowsExactly) {
      bm25.scoreImpacts(batch, doc -> counter().frequency(doc));
    } else {
      counter().score(batch, unscored ? null : bm25);
    }
  }

  private PhraseCounter counter() {
    if (counter == null) {
      counter = PhraseCounter.of(phrase, words);
    }
    return counter;
  }

  private static int maxImpact(List<Postings> parts) {
    int max = ImpactScale.MAX;
    for (Postings part : parts) {
      max = Math.min(max, part.maxImpact());
    }
    return max;
  }
}
