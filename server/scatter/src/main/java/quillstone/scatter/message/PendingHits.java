package quillstone.scatter.message;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import quillstone.model.search.Hit;
import quillstone.model.search.HitOrder;

/** Lists of hits in order of score, of which only those that can win are ever decoded. */
final class PendingHits {
  private static final HitOrder BY_SCORE = new HitOrder(List.of());
  private static final Comparator<EncodedHits.Reader> BY_NEXT_HIT =
      (a, b) -> BY_SCORE.compare(next(a), next(b));
  private static final Comparator<EncodedHits> BY_FIRST_SCORE =
      (a, b) -> Float.compare(a.firstScore(), b.firstScore());

  /** Of messages, which the queries of a tick share. A hundred usual ones take half of it. */
  private static final long MOST_HELD_BYTES = 1 << 20;

  private final List<EncodedHits> lists = new ArrayList<>();
  private long heldBytes;

  /**
   * Returns false for hits that the caller must merge itself.
   *
   * @param bar a lower score has lost already, unless this is 0
   */
  boolean tryAdd(List<Hit> hits, float bar) {
    if (!(hits instanceof EncodedHits encoded)) {
      return hits.isEmpty();
    }
    if (bar > 0 && encoded.firstScore() < bar) {
      return true;
    }
    heldBytes += encoded.heldBytes();
    return heldBytes <= MOST_HELD_BYTES && lists.add(encoded);
  }

  /**
   * Returns in order those that can get into a list of this length, and forgets the rest.
   *
   * @param held the hits that are in that list so far, in order
   */
  List<Hit> takeBest(int limit, List<Hit> held) {
    lists.sort(BY_FIRST_SCORE);
    var best = new ArrayList<Hit>();
    var begun = new PriorityQueue<EncodedHits.Reader>(BY_NEXT_HIT);
    while (best.size() < limit) {
      // Invariant: with those taken, a hit below this one has a whole list of better ones.
      int pushedOut = limit - 1 - best.size();
      float bar = pushedOut < held.size() ? held.get(pushedOut).score() : Float.NEGATIVE_INFINITY;
      // A list is begun only once its first hit could be the next.
      while (!lists.isEmpty()
          && lists.getLast().firstScore() >= bar
          && (begun.isEmpty() || lists.getLast().firstScore() >= next(begun.peek()).score())) {
        begun.add(lists.removeLast().new Reader());
      }
      EncodedHits.Reader reader = begun.poll();
      if (reader == null || next(reader).score() < bar) {
        break;
      }
      best.add(next(reader));
      reader.advance();
      if (reader.hit != null) {
        begun.add(reader);
      }
    }
    lists.clear();
    heldBytes = 0;
    return best;
  }

  private static Hit next(EncodedHits.Reader reader) {
    return requireNonNull(reader.hit);
  }
}
