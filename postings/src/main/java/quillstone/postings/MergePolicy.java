package quillstone.postings;

import java.util.Comparator;
import java.util.List;
import quillstone.postings.segment.Totals;

/**
 * Chooses what to pack next. Every segment costs every search a look-up for each word, and every
 * merge costs about ten microseconds for each document, so small segments merge only with their
 * like.
 */
record MergePolicy(int capacity, long maxTerms, long idleTailBytes) {
  /** A merge must make its largest part this many times larger. */
  private static final double GROWTH = 2;

  /** How far a segment's reference length may be from the average before it is packed anew. */
  private static final double MAX_DRIFT = 1.1;

  /**
   * The segments to pack into one, or none.
   *
   * @param totals of all the node's documents
   * @param searched whether searches are running. If not, as in a bulk load, full tails wait for
   *     one another, and a document is packed once or twice instead of once at every size.
   */
  List<HeldSegment> choose(List<HeldSegment> segments, Totals totals, boolean searched) {
    List<HeldSegment> idle =
        segments.stream()
            .filter(held -> !held.isMerging())
            .sorted(Comparator.comparingDouble(this::fullness))
            .toList();
    List<HeldSegment> tails = idle.stream().filter(HeldSegment::isTail).toList();
    boolean tailsAreDue =
        searched
            || tails.stream().mapToDouble(this::fullness).sum() >= 1
            || HeldSegment.bytes(tails) >= idleTailBytes;
    return choose(
        tailsAreDue ? idle : idle.stream().filter(held -> !held.isTail()).toList(), totals);
  }

  private List<HeldSegment> choose(List<HeldSegment> idle, Totals totals) {
    int best = 0;
    double total = 0;
    for (int count = 1; count <= idle.size(); count++) {
      HeldSegment largest = idle.get(count - 1);
      total += fullness(largest);
      if (total > 1 && count > 1) {
        break;
      }
      // Two segments that are nearly half full would never double, yet belong together.
      boolean fills = total > 0.75 && fullness(largest) <= 0.5;
      if (largest.isTail() || isHalfDead(largest) || fills || total >= GROWTH * fullness(largest)) {
        best = count;
      }
    }
    if (best > 0) {
      return idle.subList(0, best);
    }
    return idle.stream()
        .filter(held -> held.isTail() || isHalfDead(held) || hasDrifted(held, totals))
        .limit(1)
        .toList();
  }

  /** The share of a full segment that the live documents would take. */
  private double fullness(HeldSegment held) {
    // Tails share most of their terms, and what they take of the heap bounds them already.
    double byTerms = held.isTail() ? 0 : (double) held.liveTerms() / maxTerms;
    double byTokens = (double) held.liveTokens() / PostingsSettings.tokensFor(capacity);
    return Math.max((double) held.live() / capacity, Math.max(byTokens, byTerms));
  }

  private static boolean isHalfDead(HeldSegment held) {
    return held.dead().count() >= held.live();
  }

  private static boolean hasDrifted(HeldSegment held, Totals totals) {
    for (int field = 0; field < totals.tokens().length; field++) {
      double ratio = totals.averageLength(field) / held.segment().impacts(field).referenceLength();
      if (held.segment().totals().documents()[field] > 0
          && (ratio > MAX_DRIFT || ratio < 1 / MAX_DRIFT)) {
        return true;
      }
    }
    return false;
  }
}
