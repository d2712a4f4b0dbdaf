package quillstone.scatter.message;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.NumericUtils;
import quillstone.model.search.Hit;
import quillstone.model.search.HitOrder;

/** Lists of hits in order of score, of which only those that can win are ever decoded. */
final class PendingHits {
  private static final HitOrder BY_SCORE = new HitOrder(List.of());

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

  /** Returns the best of all, in order, and forgets the rest. */
  List<Hit> takeBest(int limit) {
    long[] order = new long[lists.size()];
    for (int i = 0; i < order.length; i++) {
      order[i] =
          (long) NumericUtils.floatToSortableInt(lists.get(i).firstScore()) << Integer.SIZE | i;
    }
    Arrays.sort(order);
    var best = new ArrayList<Hit>();
    for (int i = order.length - 1; i >= 0; i--) {
      EncodedHits next = lists.get((int) order[i]);
      if (best.size() == limit && next.firstScore() < best.getLast().score()) {
        break;
      }
      mergeInto(best, next.decoded(), limit);
    }
    lists.clear();
    heldBytes = 0;
    return best;
  }

  /** From the back, where later lists mostly belong. */
  private static void mergeInto(List<Hit> best, List<Hit> more, int limit) {
    int old = best.size() - 1;
    more.forEach(best::add);
    for (int added = more.size() - 1, to = best.size() - 1; added >= 0; to--) {
      boolean oldIsWorse = old >= 0 && BY_SCORE.compare(best.get(old), more.get(added)) > 0;
      best.set(to, oldIsWorse ? best.get(old--) : more.get(added--));
    }
    while (best.size() > limit) {
      best.removeLast();
    }
  }
}
