package quillstone.model.search;

import quillstone.model.schema.Mapping;
import quillstone.model.wire.Tag;

/** A count of all matching documents by value. A document counts once in each of its buckets. */
public sealed interface Facet {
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

  /** A calendar unit. Weeks start on Monday. */
  enum Unit {
    @Tag(0)
    WEEK,
    @Tag(1)
    MONTH,
    @Tag(2)
    QUARTER,
    @Tag(3)
    YEAR
  }
}
