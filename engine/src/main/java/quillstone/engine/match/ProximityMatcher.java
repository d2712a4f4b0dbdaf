package quillstone.engine.match;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;

/**
 * A phrase with slop. Each match that it counts moves one word on, so its frequency is less than
 * the sum of its words' frequencies.
 */
final class ProximityMatcher extends Matcher {
  private final FieldIndex field;
  private final PhraseTerms phrase;
  private final Postings[] words;
  private final Postings[] rarestFirst;
  private final Bm25 bm25;
  private @Nullable PhrasePositions positions;

  ProximityMatcher(FieldIndex field, PhraseTerms phrase, Postings[] words, Bm25 bm25) {
    super(
        bm25.bound(Float.POSITIVE_INFINITY),
        Arrays.stream(words).mapToInt(Postings::size).min().orElseThrow(),
        false);
    this.field = field;
    this.phrase = phrase;
    this.words = words;
    this.bm25 = bm25;
    rarestFirst = words.clone();
    Arrays.sort(rarestFirst, Comparator.comparingInt(Postings::size));
  }

  @Override
  void narrow(DocWindow window, double need) {
    for (int i = 0; i < rarestFirst.length && (i == 0 || !window.isEmpty()); i++) {
      rarestFirst[i].retain(window, ImpactScale.MIN);
    }
    DocBatch batch = DocBatch.ofThread();
    for (int word = 0; need > 0 && word < window.words(); ) {
      word = batch.take(window, word);
      if (batch.size > 0) {
        bound(batch);
        batch.retainFrom((float) need);
        batch.addTo(window);
      }
    }
  }

  @Override
  void bound(DocBatch batch) {
    float[] densities = batch.bounds;
    Arrays.fill(densities, 0, batch.size, 0);
    for (Postings word : words) {
      word.impacts(batch.docs, batch.size, batch.impacts);
      for (int i = 0; i < batch.size; i++) {
        densities[i] += batch.impacts[i] == 0 ? NO_MATCH : ImpactScale.maxDensity(batch.impacts[i]);
      }
    }
    for (int i = 0; i < batch.size; i++) {
      batch.bounds[i] = densities[i] > 0 ? bm25.bound(densities[i]) : NO_MATCH;
    }
  }

  @Override
  float score(int doc) {
    float frequency = positions().sloppyFrequency(doc, phrase.slop(), false);
    return frequency == 0 ? NO_MATCH : bm25.score(frequency, field.norm(doc));
  }

  @Override
  boolean matches(int doc) {
    return positions().sloppyFrequency(doc, phrase.slop(), true) > 0;
  }

  private PhrasePositions positions() {
    if (positions == null) {
      positions = new PhrasePositions(phrase, words);
    }
    return positions;
  }
}
