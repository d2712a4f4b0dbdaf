package quillstone.engine.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.IdOrder;
import quillstone.engine.segment.Segment;

/**
 * A segment's documents up to some id, included. It compares ids until so many are asked about that
 * finding the limit's rank is cheaper.
 */
final class IdLimit {
  /** About the steps of a binary search. */
  private static final int MAX_COMPARISONS = 16;

  private static final int UNKNOWN = -1;
  private static final byte[] NO_ID = new byte[0];

  private final Segment segment;
  private final @Nullable IdOrder order;
  private final byte[] id;
  private int count;
  private int comparisons;

  private IdLimit(Segment segment, byte[] id, int count) {
    this.segment = segment;
    this.id = id;
    this.count = count;
    order = segment.idOrder();
  }

  static IdLimit upTo(Segment segment, byte[] id) {
    return new IdLimit(segment, id, UNKNOWN);
  }

  /** The segment must have an order of ids. */
  static IdLimit first(Segment segment, int count) {
    return new IdLimit(segment, NO_ID, count);
  }

  boolean admits(int doc) {
    if (order == null || (count == UNKNOWN && comparisons++ < MAX_COMPARISONS)) {
      return segment.compareId(doc, id) <= 0;
    }
    return order.rank(doc) < count();
  }

  void retain(DocWindow window) {
    if (order == null || (count == UNKNOWN && window.count() < MAX_COMPARISONS)) {
      window.retainIf(this::admits);
    } else {
      order.retain(window, 0, count());
    }
  }

  /** How many it admits. The segment must have an order of ids. */
  int count() {
    if (count == UNKNOWN) {
      count = requireNonNull(order).countUpTo(id);
    }
    return count;
  }
}
