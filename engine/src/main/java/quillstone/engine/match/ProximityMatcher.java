package quillstone.engine.match;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;

/**
 * A phrase with slop. Each match that it counts moves one word on, so its frequency is less than
 * the sum of its words' frequencies. Two different words move in turn, so it is then at most twice
 * that of either.
 */
final class ProximityMatcher extends Matcher {
  private final PhraseTerms phrase;
  private final Postings[] words;
  private final Postings[] rarestFirst;
  private final Bm25 bm25;
  private final boolean alternates;
  private @Nullable PhraseCounter counter;

  ProximityMatcher(PhraseTerms phrase, Postings[] words, Bm25 bm25) {
    super(
        bm25.bound(Float.POSITIVE_INFINITY),
        Arrays.stream(words).mapToInt(Postings::size).min().orElseThrow(),
        false);
    this.phrase = phrase;
    this.words = words;
    this.bm25 = bm25;
    alternates = words.length == 2 && !phrase.terms().getFirst().equals(phrase.terms().getLast());
    rarestFirst = words.clone();
    Arrays.sort(rarestFirst, Comparator.comparingInt(Postings::size));
  }

  @Override
  void narrow(DocWindow window, double need) {
    int minImpact = alternates ? bm25.minImpact(need, 2) : ImpactScale.MIN;
    for (int i = 0; i < rarestFirst.length && (i == 0 || !window.isEmpty()); i++) {
      rarestFirst[i].retain(window, minImpact);
    }
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    double[] densities = batch.scores;
    batch.setScores(0);
    Arrays.fill(batch.impacts, 0, batch.size, ImpactScale.MAX);
    for (int word = 0; word < words.length && batch.listPresent() > 0; word++) {
      rarestFirst[word].impacts(batch.docs, batch.size, batch.counts);
      for (int i = 0; i < batch.size; i++) {
        densities[i] += ImpactScale.maxDensity(batch.counts[i]);
        batch.impacts[i] = Math.min(batch.impacts[i], batch.counts[i]);
      }
    }
    if (precision.isExact()) {
      counter().score(batch, precision == Precision.MATCHES || maxScore == 0 ? null : bm25);
    } else {
      for (int i = 0; i < batch.size; i++) {
        float density =
            alternates ? 2 * ImpactScale.maxDensity(batch.impacts[i]) : (float) densities[i];
        batch.scores[i] = batch.impacts[i] == 0 ? NO_MATCH : bm25.bound(density);
      }
    }
  }

  private PhraseCounter counter() {
    if (counter == null) {
      counter = PhraseCounter.of(phrase, words);
    }
    return counter;
  }
}
