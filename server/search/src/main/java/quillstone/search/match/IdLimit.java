package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;

/**
 * A segment's documents up to some id, included. Each id that it compares also settles all higher
 * or all lower ranks, so of n documents it reads the ids of only about 2 ln n.
 */
final class IdLimit {
  /** With fewer documents in all, their ranks and those ids cost less than a binary search. */
  private static final int FEW_DOCS = 64;

  // Looking up a rank costs as much as clearing so many bits of a bitmap, or setting so many.
  private static final int DOCS_PER_RANK = 2048;
  private static final int LISTED_PER_RANK = 3;

  private static final byte[] NO_ID = new byte[0];

  private final Segment segment;
  private final @Nullable IdOrder order;
  private final byte[] id;

  // Ranks below the first are admitted, and those from the second on are not.
  private int low;
  private int high;

  /** How many documents its windows have had. */
  private int asked;

  private IdLimit(Segment segment, byte[] id, int low, int high) {
    this.segment = segment;
    this.id = id;
    this.low = low;
    this.high = high;
    order = segment.idOrder();
  }

  static IdLimit upTo(Segment segment, byte[] id) {
    return new IdLimit(segment, id, 0, segment.size());
  }

  /** The segment must have an order of ids. */
  static IdLimit first(Segment segment, int count) {
    return new IdLimit(segment, NO_ID, count, count);
  }

  boolean admits(int doc) {
    if (order == null) {
      return segment.compareId(doc, id) <= 0;
    }
    int rank = order.rank(doc);
    if (low <= rank && rank < high) {
      learn(rank, doc);
    }
    return rank < low;
  }

  void retain(DocWindow window, Scope scope, Workspace space) {
    int later = (scope.to() - window.to()) / (window.to() - window.from());
    LowestIds lowest = listed(scope, space, later > 0 ? (double) window.count() * later : 0);
    if (lowest != null) {
      window.retainAll(window.spareCopyOf(lowest.docs()));
    }
    asked += low < high ? window.count() : 0;
    if (order == null || (low < high && asked < FEW_DOCS)) {
      window.retainIf(this::admits);
    } else {
      order.retain(window, 0, count());
    }
  }

  /** Removes those that it admits from a batch, whose scores must be no less than 0. */
  void removeFrom(DocBatch batch, Scope scope, Workspace space, double toCome) {
    LowestIds lowest = listed(scope, space, toCome);
    int[] docs = batch.docs;
    for (int i = 0; order != null && i < batch.size; i++) {
      batch.counts[i] =
          lowest == null ? order.rank(docs[i]) : lowest.docs().contains(docs[i]) ? 0 : high;
    }
    for (int i = 0; i < batch.size; i++) {
      if ((order == null || batch.counts[i] < high) && admits(docs[i])) {
        batch.scores[i] = Matcher.NO_MATCH;
      }
    }
    batch.retainFrom(0);
  }

  /** A bitmap of all that it admits, if the scope has one or it pays for so many more ties. */
  private @Nullable LowestIds listed(Scope scope, Workspace space, double ties) {
    LowestIds lowest = scope.lowestIds;
    if (lowest != null && !admits(requireNonNull(order).doc(lowest.count()))) {
      return lowest;
    }
    boolean pays =
        order != null
            && ties * DOCS_PER_RANK > segment.size()
            && count() < Math.min(LISTED_PER_RANK * ties, segment.size() - 1);
    return pays ? scope.listLowestIds(count(), space) : null;
  }

  /** How many it admits. The segment must have an order of ids. */
  int count() {
    while (low < high) {
      int middle = (low + high) >>> 1;
      learn(middle, requireNonNull(order).doc(middle));
    }
    return low;
  }

  private void learn(int rank, int doc) {
    if (segment.compareId(doc, id) <= 0) {
      low = rank + 1;
    } else {
      high = rank;
    }
  }
}
