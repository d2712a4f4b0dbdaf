package quillstone.api.aggregation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import quillstone.model.schema.Mapping;
import quillstone.model.search.CompositeKeys;
import quillstone.model.search.Facet;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.Query;
import quillstone.model.search.Value;

/** The filters that a document passes just if it is in some bucket. */
record BucketQueries(Mapping mapping) {
  /**
   * It takes a key for each facet with buckets that this one has around it, the outermost first.
   */
  List<Query> of(Facet placed, List<BytesRef> keys) {
    var filters = new ArrayList<Query>();
    Iterator<BytesRef> next = keys.iterator();
    Facet rest = placed;
    while (rest instanceof Facet.Filtered(Query filter, Facet inner)) {
      filters.add(filter);
      rest = inner;
    }
    while (rest instanceof Facet.Nested(Facet outer, Facet inner)) {
      BytesRef key = next.next();
      if (outer instanceof Facet.Composite(List<Facet.Source> sources, _, _)) {
        List<Value> values = CompositeKeys.valuesOf(sources, key);
        for (int i = 0; i < values.size(); i++) {
          filters.add(of(sources.get(i).buckets(), values.get(i)));
        }
      } else {
        filters.add(of(outer, valueOf(outer, key)));
      }
      rest = inner;
    }
    return filters;
  }

  private Value valueOf(Facet buckets, BytesRef key) {
    Mapping.Field field = mapping.field(buckets.field());
    boolean numeric =
        buckets instanceof Facet.OrMissing(_, Value missing)
            ? missing instanceof Value.Numeric
            : field != null && !field.type().isTextual();
    return numeric
        ? new Value.Numeric(ByteBuffer.wrap(key.bytes).getLong(key.offset) ^ Long.MIN_VALUE)
        : new Value.Text(new String(key.bytes, key.offset, key.length, UTF_8));
  }

  private Query of(Facet buckets, Value key) {
    Mapping.Field field = mapping.field(buckets.field());
    if (buckets instanceof Facet.OrMissing(Facet present, Value missing)) {
      List<Query> either = List.of(of(present, key), of(present, new Value.Missing()));
      return key.equals(missing)
          ? new Query.Bool(List.of(), either, List.of(), List.of(), 0)
          : either.getFirst();
    }
    if (field == null) {
      return key instanceof Value.Missing ? new Query.MatchAll() : new Query.MatchNone();
    }
    return switch (key) {
      case Value.Text(String text) -> new Query.Term(field.name(), text);
      case Value.Numeric(long number) -> range(buckets, number);
      case Value.Missing _, Value.Score _ ->
          new Query.Bool(
              List.of(), List.of(), List.of(new Query.MatchAll()), List.of(anyValue(field)), 0);
    };
  }

  /** A text of signs or stop words exists, but has no term by which it could be counted. */
  private static Query anyValue(Mapping.Field field) {
    return field.type() == Mapping.Type.TEXT
        ? new Query.TermRange(field.name(), null, true, null, true)
        : new Query.Exists(field.name());
  }

  private static Query range(Facet buckets, long key) {
    HistogramSteps steps = HistogramSteps.of(buckets);
    String field = buckets.field();
    return switch (buckets) {
      case Facet.ByValue _ -> new Query.Range(field, key, key);
      case Facet.ByStep step -> {
        long most =
            step.type() == Mapping.Type.DOUBLE
                ? NumericUtils.doubleToSortableLong(Double.MAX_VALUE)
                : Long.MAX_VALUE;
        long min = first(~most, most, number -> steps.bucketOf(number) >= key);
        long max = ~first(~most, most, number -> steps.bucketOf(~number) <= key);
        yield min <= max ? new Query.Range(field, min, max) : new Query.MatchNone();
      }
      case Facet.OfNanos _ ->
          new Query.Range(
              field,
              TimeUnit.MILLISECONDS.toNanos(key),
              TimeUnit.MILLISECONDS.toNanos(steps.next(key)) - 1);
      default -> new Query.Range(field, key, steps.next(key) - 1);
    };
  }

  /** The first number that passes a test, which all later ones pass too, or else the last. */
  private static long first(long least, long most, LongPredicate test) {
    long low = least;
    for (long high = most; low < high; ) {
      long middle = (low & high) + ((low ^ high) >> 1);
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
