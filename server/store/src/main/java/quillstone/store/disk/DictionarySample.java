package quillstone.store.disk;

import java.util.ArrayList;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The sources from which a segment's dictionary is made. The same documents always give the same
 * dictionary, which is how {@link DictionaryFinder} checks one that f9b1651 made.
 */
final class DictionarySample {
  private static final int SAMPLE_BYTES = 256 << 10;

  /** So many documents show how long the sources are. */
  private static final int MEASURED_DOCS = 256;

  private final int size;
  private final IntUnaryOperator lengthOf;
  private final IntFunction<byte[]> sourceOf;

  /** Of short sources, for each document. */
  private final double meanBytes;

  DictionarySample(int size, IntUnaryOperator lengthOf, IntFunction<byte[]> sourceOf) {
    this.size = size;
    this.lengthOf = lengthOf;
    this.sourceOf = sourceOf;
    meanBytes = measured().map(lengthOf).sum() / (double) Math.clamp(size, 1, MEASURED_DOCS);
  }

  /** Some of the documents that have short sources. */
  IntStream measured() {
    return shortAmong(MEASURED_DOCS);
  }

  /** About what all the short sources take. */
  double shortBytes() {
    return meanBytes * size;
  }

  /** Empty if there are too few short sources. */
  byte[] train() {
    if (meanBytes == 0) {
      return new byte[0];
    }
    var sample = new ArrayList<byte[]>();
    int sampleBytes = 0;
    for (int doc : shortAmong((int) (SAMPLE_BYTES / meanBytes)).toArray()) {
      sampleBytes += lengthOf.applyAsInt(doc);
      if (sampleBytes <= 2 * SAMPLE_BYTES) {
        sample.add(sourceOf.apply(doc));
      }
    }
    return SourceDictionary.train(sample);
  }

  /** The short ones among so many documents, which are spread evenly. */
  private IntStream shortAmong(int among) {
    int docs = Math.min(among, size);
    return IntStream.range(0, docs)
        .map(i -> (int) ((long) i * size / docs))
        .filter(doc -> !BodyPlace.isLong(lengthOf.applyAsInt(doc)));
  }
}
