package quillstone.model.search;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * One key of a sort. A document with several values sorts by its least when ascending and its
 * greatest when descending. One with no value comes last either way.
 *
 * @param field a keyword, date or number field, or {@link #SCORE} or {@link #ID}
 * @param byLastValue whether a document sorts by the other end of its values instead
 * @param missingFirst whether one with no value comes first instead
 * @param blend what a document sorts by instead, of all its dates or numbers
 */
public record SortKey(
    String field,
    boolean descending,
    @Added(1) boolean byLastValue,
    @Added(2) boolean missingFirst,
    @Added(3) @Nullable Blend blend) {
  public static final String SCORE = "_score";
  public static final String ID = "_id";

  /** As in OpenSearch, that of whole numbers is a whole number too. */
  public enum Blend {
    @Tag(0)
    SUM,
    @Tag(1)
    AVG,
    @Tag(2)
    MEDIAN;

    /** Of one or more ascending values, in the form that the mapping indexes. */
    public long of(Mapping.Type type, long[] values) {
      int from = this == MEDIAN ? (values.length - 1) / 2 : 0;
      int to = this == MEDIAN ? values.length / 2 + 1 : values.length;
      if (to - from == 1) {
        return values[from];
      }
      int divisor = this == SUM ? 1 : to - from;
      if (type == Mapping.Type.DOUBLE) {
        double sum = 0;
        for (int i = from; i < to; i++) {
          sum += NumericUtils.sortableLongToDouble(values[i]);
        }
        // A hit's sort shows an infinity for a missing value.
        return NumericUtils.doubleToSortableLong(
            Math.clamp(sum, -Double.MAX_VALUE, Double.MAX_VALUE) / divisor + 0.0);
      }
      // Half is rounded up, and a sum that does not fit is the nearest that does.
      BigDecimal sum = BigDecimal.ZERO;
      for (int i = from; i < to; i++) {
        sum = sum.add(BigDecimal.valueOf(values[i]));
      }
      return sum.divide(
              BigDecimal.valueOf(divisor),
              0,
              sum.signum() < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP)
          .min(BigDecimal.valueOf(Long.MAX_VALUE))
          .max(BigDecimal.valueOf(Long.MIN_VALUE))
          .longValue();
    }
  }

  public SortKey(String field, boolean descending) {
    this(field, descending, false, false);
  }

  public SortKey(String field, boolean descending, boolean byLastValue, boolean missingFirst) {
    this(field, descending, byLastValue, missingFirst, null);
  }

  /** Compares two documents' values. */
  public int compare(Value a, Value b) {
    int order = HitOrder.compareValue(a, b, descending);
    return missingFirst && (a instanceof Value.Missing || b instanceof Value.Missing)
        ? -order
        : order;
  }
}
