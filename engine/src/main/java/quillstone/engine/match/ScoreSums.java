package quillstone.engine.match;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import quillstone.engine.segment.DocWindow;

/** A sum of bounds for each document of a window. Each thread has one, and reuses it. */
final class ScoreSums {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final ThreadLocal<ScoreSums> SUMS = ThreadLocal.withInitial(ScoreSums::new);

  private final float[] sums = new float[DocWindow.MAX_DOCS];
  private int from;

  private ScoreSums() {}

  /** The thread's sums, set to 0 over the window's stretch. */
  static ScoreSums over(DocWindow window) {
    ScoreSums own = SUMS.get();
    own.from = window.from();
    Arrays.fill(own.sums, 0, window.to() - window.from(), 0);
    return own;
  }

  void add(int doc, float bound) {
    sums[doc - from] += bound;
  }

  void add(DocBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      add(batch.docs[i], (float) batch.scores[i]);
    }
  }

  void copyTo(DocBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      batch.scores[i] = sums[batch.docs[i] - from];
    }
  }

  /** Removes from the window the documents whose sum is less than this. */
  void retainFrom(float least, DocWindow window) {
    long[] bits = window.bits();
    for (int word = 0; word < window.words(); word++) {
      long passing = 0;
      for (int lane = 0; lane < Long.SIZE; lane += FLOATS.length()) {
        var some = FloatVector.fromArray(FLOATS, sums, word * Long.SIZE + lane);
        passing |= some.compare(VectorOperators.GE, least).toLong() << lane;
      }
      bits[word] &= passing;
    }
  }
}
