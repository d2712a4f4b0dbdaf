package quillstone.model.search;

import java.util.List;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Tag;

/** A count of all matching documents by value. A document counts once in each of its buckets. */
public sealed interface Facet {
  /**
   * The field whose values make its buckets, or its one bucket's detail. Empty if there is none.
   */
  String field();

  /** This facet, with buckets of milliseconds even if the field holds nanoseconds. */
  default Facet in(Mapping.Type type) {
    if (type != Mapping.Type.DATE_NANOS) {
      return this;
    }
    return new OfNanos(this instanceof ByValue ? new ByInterval(field(), 1) : this);
  }

  /** One bucket for each value of a keyword, date or number field. */
  @Tag(1)
  record ByValue(String field) implements Facet {}

  /** One bucket for each calendar unit of a date field in UTC, named by its first millisecond. */
  @Tag(2)
  record ByCalendar(String field, Unit unit) implements Facet {}

  /** One bucket for each span of a date field, counted from the epoch. */
  @Tag(3)
  record ByInterval(String field, long intervalMillis) implements Facet {}

  /** A histogram of a field of nanoseconds, each of which counts as its millisecond. */
  @Tag(4)
  record OfNanos(Facet histogram) implements Facet {
    @Override
    public String field() {
      return histogram.field();
    }
  }

  /** A histogram of dates by the clocks of a time zone, with every bucket so much later. */
  @Tag(5)
  record InZone(Facet histogram, String zone, long offsetMillis) implements Facet {
    @Override
    public String field() {
      return histogram.field();
    }
  }

  /** One bucket for each span of a number field, named by how many spans it is past the offset. */
  @Tag(6)
  record ByStep(String field, Mapping.Type type, double interval, double offset) implements Facet {}

  /** One {@linkplain FacetCounts#whole bucket} of all the documents. */
  @Tag(7)
  record Total() implements Facet {
    @Override
    public String field() {
      return "";
    }
  }

  /** One bucket that counts the values of a date or number field, with a {@link NumberSummary}. */
  @Tag(8)
  record Summary(String field, Mapping.Type type) implements Facet {}

  /** One bucket that counts the values of a field, with {@link DistinctValues}. */
  @Tag(9)
  record Distinct(String field, int exactUpTo) implements Facet {}

  /** The outer facet's buckets, each with the inner facet's counts of its documents. */
  @Tag(10)
  record Nested(Facet outer, Facet inner) implements Facet {
    @Override
    public String field() {
      return outer.field();
    }
  }

  /** A facet of the matches that a filter matches too. It is in no facet but another like it. */
  @Tag(11)
  record Filtered(Query filter, Facet facet) implements Facet {
    @Override
    public String field() {
      return facet.field();
    }
  }

  /**
   * One bucket of all the documents, with a {@link NumberSummary} that has no count and no sum. It
   * is not nested.
   */
  @Tag(12)
  record Extremes(String field, Mapping.Type type) implements Facet {}

  /** Some buckets, where a document with no value is in the one with this key. */
  @Tag(13)
  record OrMissing(Facet buckets, Value key) implements Facet {
    @Override
    public String field() {
      return buckets.field();
    }
  }

  /**
   * The first so many combinations of a bucket from each source, by their {@link CompositeKeys}. It
   * lies in no other buckets. A key among the first of all shards is among the first of each that
   * has it, so its count is exact.
   *
   * @param after only later keys are wanted. It has a value for each source, or none.
   */
  @Tag(14)
  record Composite(List<Source> sources, List<Value> after, int size) implements Facet {
    @Override
    public String field() {
      return "";
    }
  }

  /** Whether documents with no value have a bucket, and where, is for each source to say. */
  record Source(Facet buckets, boolean descending, boolean keepsMissing, boolean missingFirst) {}

  /** How many of the first buckets are wanted. */
  static int limitOf(Facet facet) {
    return switch (facet) {
      case Composite composite -> composite.size;
      case Filtered(_, Facet inner) -> limitOf(inner);
      case Nested(Facet outer, _) -> limitOf(outer);
      default -> Integer.MAX_VALUE;
    };
  }

  /** Whether release 622e13dd can count it. */
  static boolean isOfEarlierRelease(Facet facet) {
    return switch (facet) {
      case Composite _, OrMissing _ -> false;
      case Filtered(_, Facet inner) -> isOfEarlierRelease(inner);
      case Nested(Facet outer, Facet inner) ->
          isOfEarlierRelease(outer) && isOfEarlierRelease(inner);
      default -> true;
    };
  }

  /** A calendar unit. Weeks start on Monday. */
  enum Unit {
    @Tag(0)
    WEEK,
    @Tag(1)
    MONTH,
    @Tag(2)
    QUARTER,
    @Tag(3)
    YEAR,
    @Tag(4)
    DAY
  }
}
