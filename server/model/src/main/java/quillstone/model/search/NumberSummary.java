package quillstone.model.search;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.NumericUtils;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Tag;

/**
 * The least, the greatest and the sum of so many numbers.
 *
 * @param lost what rounding has taken from the rough sum. With it a sum has about 100 bits, so the
 *     order in which segments and shards are added up hardly ever shows.
 */
@Tag(2)
public record NumberSummary(long count, double min, double max, double roughSum, double lost)
    implements BucketDetail {
  public static final NumberSummary EMPTY =
      new NumberSummary(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0);
  public static final int HEAP_BYTES = 56;

  /** The number that an indexed one stands for. That of a date is its millisecond. */
  public static double realOf(Mapping.Type type, long indexed) {
    if (type == Mapping.Type.DOUBLE) {
      return NumericUtils.sortableLongToDouble(indexed);
    }
    return (double)
        (type == Mapping.Type.DATE_NANOS ? TimeUnit.NANOSECONDS.toMillis(indexed) : indexed);
  }

  /** Exactly what {@code a + b} loses to rounding, by Knuth's two-sum. */
  public static double lostIn(double a, double b) {
    double sum = a + b;
    double ofB = sum - a;
    return (a - (sum - ofB)) + (b - ofB);
  }

  /** As the counts of a {@link Facet.Summary}. Within a bucket it stands for those by itself. */
  public FacetCounts asCounts() {
    return FacetCounts.whole(count, this);
  }

  public double sum() {
    return Double.isFinite(lost) ? roughSum + lost : roughSum;
  }

  @Override
  public BucketDetail plus(BucketDetail detail) {
    var other = (NumberSummary) detail;
    return new NumberSummary(
        count + other.count,
        Math.min(min, other.min),
        Math.max(max, other.max),
        roughSum + other.roughSum,
        lost + other.lost + lostIn(roughSum, other.roughSum));
  }

  @Override
  public long heapBytes() {
    return HEAP_BYTES;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NumberSummary that && shown().equals(that.shown());
  }

  @Override
  public int hashCode() {
    return shown().hashCode();
  }

  private List<Double> shown() {
    return List.of((double) count, min, max, sum());
  }
}
