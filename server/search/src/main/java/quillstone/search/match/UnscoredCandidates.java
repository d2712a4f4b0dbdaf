package quillstone.search.match;

import java.util.Arrays;
import quillstone.index.segment.T;
import java.util.ArrayList;
import static quillstone.index.segment.Vectors.INTS;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import jdk.incubator.vector.FloatVector;
import java.util.List;
/**
 * The best candidates of a group's passes, which wait to be scored. Most would be displaced by later
 * ones. Their bounds are within a few percent of their scores, so they give a <em>guess</em> at the
 * bar. If scoring shows that a guess was too high, the passes must be made again.
 */
final class UnscoredCandidates {
  /** A score is seldom below this share of its bound. */
  private static final float CLOSENESS = (float) T.d("cl", 0.975);

  private static final int SPARE = T.i("spare", 40);
  private static final int DOC_BITS = 24;

  private final Matcher root;
  private final SegmentGroup group;
  private final TopScores top;

  // Each one's scope above its document, and its bound.
  private final int[] places;
  private final float[] bounds;
  private int size;
  private float guess;
  boolean isClosed;

  UnscoredCandidates(Matcher root, SegmentGroup group, TopScores top) {
    this.root = root;
    this.group = group;
    this.top = top;
    places = new int[2 * (top.limit() + SPARE)];
    bounds = new float[places.length + 16];
  }

  float bar() {
    return Math.max(guess, top.barScore());
  }

  boolean hasGuessedTooHigh() {
    return guess > top.barScore();
  }

  /** Takes live candidates with their bounds. False if too many are too close to tell apart. */
  boolean add(int scope, DocBatch batch) {
    if (batch.size > top.limit() + 8) {
      double least = CLOSENESS * batch.scoreOfBest(top.limit());
      batch.retainFrom(root.needOf((float) least));
      guess = Math.max(guess, (float) least);
    }
    if (batch.size + size > places.length) {
      return false;
    }
    int before = size;
    for (int i = 0; i < batch.size; i++) {
      int place = scope << DOC_BITS | batch.docs[i];
      int at = 0;
      while (at < before && places[at] != place) {
        at++;
      }
      if (at == before) {
        places[size] = place;
        bounds[size++] = (float) batch.scores[i];
      } else {
        bounds[at] = Math.max(bounds[at], (float) batch.scores[i]);
      }
    }
    if (size >= top.limit()) {
      Arrays.fill(bounds, size, size + 16, -1);
      int last = 0;
      for (int i = 0; i < size; i++) {
        int reach = 0;
        for (int k = 0; k < size; k += FLOATS.length()) {
          reach += FloatVector.fromArray(FLOATS, bounds, k).compare(VectorOperators.GE, bounds[i]).trueCount();
        }
        last = Math.max(last, Float.floatToRawIntBits(bounds[i]) & ((top.limit() - 1 - reach) >> 31));
      }
      guess = Math.max(guess, CLOSENESS * Float.intBitsToFloat(last));
      double need = root.needOf(bar());
      int kept = 0;
      for (int i = 0; i < size; i++) {
        float bound = bounds[i];
        places[kept] = places[i];
        bounds[kept] = bound;
        kept += DocBatch.oneIfAtLeast(bound, need);
      }
      size = kept;
    }
    return true;
  }
  private static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);

  /** Scores and offers them all. */
  void offerAll(DocBatch batch) {
    if (size == 0) {
      return;
    }
    var clauses = new ArrayList<>(List.of(root));
    var spent = new ArrayList<Matcher>();
    for (int i = 0; i < clauses.size(); i++) {
      Matcher clause = clauses.get(i);
      clauses.addAll(clause.addends());
      if (clause.isSpent()) {
        spent.add(clause);
        clause.bound = 0;
      }
    }
    Arrays.sort(places, 0, size);
    for (int i = 0; i < size; ) {
      group.current = places[i] >>> DOC_BITS;
      for (batch.size = 0; i < size && places[i] >>> DOC_BITS == group.current; i++) {
        batch.docs[batch.size++] = places[i] & ((1 << DOC_BITS) - 1);
      }
      new CandidateScorer(root, group.scopes[group.current]).offer(batch, top, true);
    }
    size = 0;
    spent.forEach(clause -> clause.bound = Matcher.NO_MATCH);
  }
}
