package quillstone.engine.search;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Column;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.NumberRange;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Value;

/**
 * One segment's values of a field that hits are sorted by. As a sort's first key it also learns
 * which ordinals can give no hit, so that most matches are passed over without reading a value.
 */
final class SortColumn {
  private static final Value MISSING = new Value.Missing();

  /** The place of a document with no value. */
  private static final int LAST = Integer.MAX_VALUE;

  private final @Nullable Column column;
  private final boolean descending;

  /** A place is an ordinal, or its complement in a descending sort. Lower ones come first. */
  private int firstWanted = Integer.MIN_VALUE;

  private int lastWanted = LAST;
  private int decodedPlace = LAST;
  private Value decoded = MISSING;

  /** The column is null if the segment is older than the field. */
  SortColumn(@Nullable Column column, boolean descending) {
    this.column = column;
    this.descending = descending;
  }

  Value value(int doc) {
    if (column == null) {
      return MISSING;
    }
    if (!column.isOrdered()) {
      Value best = MISSING;
      for (int i = column.start(doc); i < column.start(doc + 1); i++) {
        Value value = column.value(column.ordinal(i));
        best = HitOrder.compareValue(value, best, descending) < 0 ? value : best;
      }
      return best;
    }
    int place = place(column, doc);
    if (place != decodedPlace) {
      decodedPlace = place;
      decoded = place == LAST ? MISSING : column.value(descending ? ~place : place);
    }
    return decoded;
  }

  boolean mayBeWanted(int doc) {
    if (column == null || !column.isOrdered()) {
      return true;
    }
    int place = place(column, doc);
    return firstWanted <= place && place <= lastWanted;
  }

  /** The last {@link #value} read is not wanted, and nor is any that sorts after it. */
  void dropLater() {
    lastWanted = decodedPlace - 1;
  }

  /** The last {@link #value} read is not wanted, and nor is any that sorts before it. */
  void dropEarlier() {
    firstWanted = decodedPlace + 1;
  }

  /** Removes from the window most documents that sort after this date or number. */
  void narrow(DocWindow window, long last) {
    NumberRange range =
        column == null
            ? null
            : column.range(descending ? last : Long.MIN_VALUE, descending ? Long.MAX_VALUE : last);
    if (range == null || range.estimate() == 0) {
      window.clear();
    } else if (column != null && column.isOrdered()) {
      range.narrow(window);
    } else {
      range.retain(window);
    }
  }

  private int place(Column ordered, int doc) {
    int place = LAST;
    for (int i = ordered.start(doc), end = ordered.start(doc + 1); i < end; i++) {
      place = Math.min(place, descending ? ~ordered.ordinal(i) : ordered.ordinal(i));
    }
    return place;
  }
}
