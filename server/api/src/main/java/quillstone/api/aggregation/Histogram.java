package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleToLongFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.Value;

/**
 * Buckets that follow one another, of dates or of numbers.
 *
 * @param extended the keys that empty buckets must reach; none if its least is above its greatest
 * @param hard the only keys that may have a match
 */
record Histogram(
    String name,
    String typeName,
    int facet,
    HistogramSteps steps,
    Bucket.KeyWriter keys,
    Bounds extended,
    Bounds hard,
    long minCount,
    BucketOrder order,
    Siblings inner)
    implements Aggregation {
  /** The keys from one to another, both included. */
  record Bounds(long min, long max) {
    static final Bounds NONE = new Bounds(Long.MAX_VALUE, Long.MIN_VALUE);
    static final Bounds ALL = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);

    /** These bounds, with each end that the options name instead. */
    Bounds or(
        Options options,
        KeyFormat format,
        DoubleToLongFunction keyOfMin,
        DoubleToLongFunction keyOfMax) {
      double from = format.read(options, "min");
      double to = format.read(options, "max");
      options.finish();
      if (from > to) {
        throw ApiException.badRequest(options.describe("min") + " is above its [max]");
      }
      return new Bounds(
          Double.isNaN(from) ? min : keyOfMin.applyAsLong(from),
          Double.isNaN(to) ? max : keyOfMax.applyAsLong(to));
    }
  }

  /** The facet, with a bucket for documents with no value if the options give one in its place. */
  static Facet orMissing(
      Facet facet, Options options, KeyFormat format, DoubleToLongFunction keyOf) {
    double missing = format.readMissing(options);
    return Double.isNaN(missing)
        ? facet
        : new Facet.OrMissing(facet, new Value.Numeric(keyOf.applyAsLong(missing)));
  }

  /** Reads the options that both kinds have. */
  static Histogram of(
      AggregationScope scope,
      String name,
      Options options,
      @Nullable JsonNode inner,
      Facet facet,
      Bucket.KeyWriter keys,
      Bounds extended,
      Bounds hard) {
    var _ = options.choice("keyed", "false");
    return new Histogram(
        name,
        options.name(),
        scope.count(facet),
        HistogramSteps.of(facet),
        keys,
        extended,
        hard,
        options.number("min_doc_count", 0, 0, Long.MAX_VALUE),
        BucketOrder.parse(options.nodes("order"), BucketOrder.BY_KEY),
        inner == null ? Siblings.NONE : Siblings.parseSortable(scope.within(facet), inner));
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    FacetCounts found = counts.of(facet);
    var buckets = new ArrayList<Bucket>();
    for (int i = 0; i < found.size(); i++) {
      long key = ((Value.Numeric) found.key(i)).value();
      if (found.count(i) >= minCount && hard.min <= key && key <= hard.max) {
        requireNumbered(key);
        if (key > Long.MIN_VALUE) {
          fill(buckets, key - 1, counts);
        }
        buckets.add(bucket(key, found.count(i), counts));
      }
    }
    fill(buckets, extended.max, counts);
    BucketSort sort = inner.sort();
    List<Bucket> shown =
        (sort == null ? buckets : sort.choose(buckets, order, each -> counts.within(each.key())))
            .stream()
                .map(
                    it ->
                        new Bucket(
                            it.rank(), it.key(), it.count(), inner.chooseWithin(counts, it.key())))
                .toList();
    boolean inOrder = sort != null || order.equals(BucketOrder.BY_KEY);
    return json ->
        Bucket.writeAll(json, inOrder ? shown : shown.stream().sorted(order).toList(), keys);
  }

  /** A number's key counts intervals, so all numbers that are too many from 0 share one. */
  private void requireNumbered(long key) {
    if (typeName.equals("histogram") && (key == Long.MIN_VALUE || key == Long.MAX_VALUE)) {
      throw ApiException.badRequest(
          "[%s] has a value that is 2^63 or more intervals from 0: use a longer [interval]"
              .formatted(name));
    }
  }

  /** Adds empty buckets up to this key, if those are wanted. */
  private void fill(List<Bucket> buckets, long last, Counts counts) {
    while (minCount == 0) {
      long key = buckets.isEmpty() ? extended.min : steps.next(buckets.getLast().rank());
      // The key after the greatest overflows.
      if (key > last || (!buckets.isEmpty() && key <= buckets.getLast().rank())) {
        return;
      }
      buckets.add(bucket(key, 0, counts));
    }
  }

  private Bucket bucket(long number, long count, Counts counts) {
    counts.show(name, 1, Long.BYTES);
    return Bucket.bare(number, new Value.Numeric(number), count);
  }
}
