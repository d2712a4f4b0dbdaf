package quillstone.engine.match;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import quillstone.engine.segment.NeighbourSketch;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Postings;

/**
 * An exact phrase. It occurs no more often than any of its <em>parts</em>, which are its pairs of
 * common words and its other words, so the lowest of their impacts bounds it.
 */
final class PhraseMatcher extends PostingsMatcher {
  private final PhraseTerms phrase;
  private final Postings[] words;

  /** The keys of the neighbours that are no pair. */
  private final long[] neighbours;

  private @Nullable PhraseCounter counter;

  /** If there is just one part, it is the whole phrase. */
  private PhraseMatcher(PhraseTerms phrase, Postings[] words, Postings[] parts, long[] neighbours, Bm25 bm25) {
    super(parts, false, bm25, bm25.boundOfImpact(maxImpact(parts)), parts.length == 1);
    this.phrase = phrase;
    this.words = words;
    this.neighbours = neighbours;
  }

  static @Nullable Matcher of(FieldIndex field, PhraseTerms phrase, Postings[] words, Bm25 bm25) {
    var parts = new ArrayList<Postings>();
    var neighbours = new LongArrayList();
    boolean inPair = false;
    for (int i = 0; i < words.length; i++) {
      BytesRef word = phrase.word(i);
      boolean followed = i + 1 < words.length && phrase.offsets()[i + 1] == phrase.offsets()[i] + 1;
      boolean startsPair = followed && field.hasPairs(word, phrase.word(i + 1));
      if (followed && !startsPair) {
        neighbours.add(NeighbourSketch.key(NeighbourSketch.hash(word), NeighbourSketch.hash(phrase.word(i + 1))));
      }
      if (startsPair) {
        Postings pair = field.pair(word, phrase.word(i + 1));
        if (pair == null) {
          return null;
        }
        parts.add(pair);
      } else if (!inPair) {
        parts.add(words[i]);
      }
      inPair = startsPair;
    }
    return new PhraseMatcher(phrase, words, rarestFirst(parts.toArray(new Postings[0])), neighbours.toArray(), bm25);
  }

  private int retainLikely(DocBatch batch, int present) {
    NeighbourSketch sketch = bm25.field.sketch();
    int left = present;
    for (int i = 0; i < neighbours.length && sketch != null; i++) {
      left = sketch.retain(neighbours[i], batch.docs, batch.indexes, batch.impacts, left);
    }
    return left;
  }

  @Override
  void scorePresent(DocBatch batch, int present, Precision precision, boolean unscored) {
    if (precision == Precision.LENGTHS) {
      bm25.scoreImpacts(batch, present, null);
    } else if (narrowsExactly) {
      bm25.scoreImpacts(batch, present, doc -> counter().frequency(doc));
    } else {
      counter().score(batch, retainLikely(batch, present), unscored ? null : bm25);
    }
  }

  private PhraseCounter counter() {
    if (counter == null) {
      counter = PhraseCounter.of(phrase, words);
    }
    return counter;
  }
}
