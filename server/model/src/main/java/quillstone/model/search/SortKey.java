package quillstone.model.search;

import quillstone.model.wire.Added;

/**
 * One key of a sort. A document with several values sorts by its least when ascending and its
 * greatest when descending. One with no value comes last either way.
 *
 * @param field a keyword, date or number field, or {@link #SCORE} or {@link #ID}
 * @param byLastValue whether a document sorts by the other end of its values instead
 * @param missingFirst whether one with no value comes first instead
 */
public record SortKey(
    String field,
    boolean descending,
    @Added(1) boolean byLastValue,
    @Added(2) boolean missingFirst) {
  public static final String SCORE = "_score";
  public static final String ID = "_id";

  public SortKey(String field, boolean descending) {
    this(field, descending, false, false);
  }

  /** Compares two documents' values. */
  public int compare(Value a, Value b) {
    int order = HitOrder.compareValue(a, b, descending);
    return missingFirst && (a instanceof Value.Missing || b instanceof Value.Missing)
        ? -order
        : order;
  }
}
