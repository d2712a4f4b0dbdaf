package quillstone.search;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.ScoreCurve;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.TooMuchWorkException;

/**
 * One score function's curve in one segment. A written segment's ordinals fall into a few hundred
 * <em>runs</em>, and the curve's highest value in a document's run bounds its own without a
 * logarithm or a power.
 */
final class SegmentCurve {
  private static final int RUN_BITS = 8;
  static final int HEAP_BYTES = Double.BYTES << RUN_BITS;

  /** Outweighs the rounding in a curve, and in joining curves. */
  private static final double SLACK = 1 + 1e-9;

  private final ScoreCurve curve;
  private final Segment segment;
  private final Mapping.Type type;
  private final @Nullable Column column;
  private final int shift;

  /** For each run, NaN until it is needed. */
  private final double[] bounds = new double[1 << RUN_BITS];

  private final double ifMissing;

  /** No document has a higher value. It is infinite if some number has none. */
  final double highest;

  SegmentCurve(ScoreCurve curve, Mapping mapping, Segment segment) {
    this.curve = curve;
    this.segment = segment;
    int number = mapping.numberOf(curve.field());
    FieldIndex field = number < 0 ? null : segment.field(number);
    type = number < 0 ? Mapping.Type.LONG : mapping.fields().get(number).type();
    column = field == null ? null : field.column();
    int values = column == null ? 0 : column.valueCount();
    shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(values) - RUN_BITS);
    Arrays.fill(bounds, Double.NaN);
    ifMissing = curve.ifMissing();
    double ofValues = column == null || values == 0 ? 0 : highestOf(column, 0, values - 1);
    highest = isScore(ifMissing) ? Math.max(ofValues, SLACK * ifMissing) : ofValues;
  }

  /** No less than the document's value. */
  double bound(int doc) {
    if (curve instanceof ScoreCurve.Shuffle shuffle) {
      return shuffle.of(segment.id(doc));
    }
    if (column == null || !column.isOrdered()) {
      return highest;
    }
    int start = column.start(doc);
    if (column.start(doc + 1) != start + 1) {
      return highest;
    }
    int run = column.ordinal(start) >> shift;
    if (Double.isNaN(bounds[run])) {
      bounds[run] =
          highestOf(
              column, run << shift, (int) Math.min((run + 1L) << shift, column.valueCount()) - 1);
    }
    return bounds[run];
  }

  /** Throws if the value is no score. */
  double value(int doc, SearchAccount account) {
    double value =
        curve instanceof ScoreCurve.Shuffle shuffle ? shuffle.of(segment.id(doc)) : ifMissing;
    if (column != null) {
      int start = column.start(doc);
      int end =
          Math.min(
              column.start(doc + 1),
              curve instanceof ScoreCurve.Factor ? start + 1 : Integer.MAX_VALUE);
      account.poll(end - start);
      for (int i = start; i < end; i++) {
        double own = curve.at(NumberSummary.realOf(type, column.number(column.ordinal(i))));
        value = i == start ? own : Math.max(value, own);
      }
    }
    if (!isScore(value)) {
      if (curve instanceof ScoreCurve.Factor factor && factor.zeroIfUnscored()) {
        return 0;
      }
      throw new TooMuchWorkException(
          ("[field_value_factor] gives a match no score of 0 or more by [%s]:"
                  + " set [missing], choose another [modifier], or filter the function")
              .formatted(curve.field()));
    }
    return value;
  }

  private static boolean isScore(double value) {
    return value >= 0;
  }

  private double highestOf(Column values, int firstOrdinal, int lastOrdinal) {
    long least = values.number(firstOrdinal);
    long most = values.number(lastOrdinal);
    for (int i = firstOrdinal; i <= lastOrdinal && !values.isOrdered(); i++) {
      least = Math.min(least, values.number(i));
      most = Math.max(most, values.number(i));
    }
    double from = NumberSummary.realOf(type, least);
    double to = NumberSummary.realOf(type, most);
    if (curve instanceof ScoreCurve.Decay decay) {
      return SLACK * decay.at(Math.clamp(decay.origin(), from, to));
    }
    double first = curve.at(from);
    double last = curve.at(to);
    return isScore(first) && isScore(last)
        ? SLACK * Math.max(first, last)
        : Double.POSITIVE_INFINITY;
  }
}
