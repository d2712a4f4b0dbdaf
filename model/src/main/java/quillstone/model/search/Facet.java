package quillstone.model.search;

/** A count of all matching documents by value. A document counts once in each of its buckets. */
public sealed interface Facet {
  /** One bucket for each value of a keyword, date or number field. */
  record ByValue(String field) implements Facet {}

  /** One bucket for each calendar unit of a date field in UTC, named by its first millisecond. */
  record ByCalendar(String field, Unit unit) implements Facet {}

  /** One bucket for each span of a date field, counted from the epoch. */
  record ByInterval(String field, long intervalMillis) implements Facet {}

  /** A calendar unit. Weeks start on Monday. */
  enum Unit {
    WEEK,
    MONTH,
    QUARTER,
    YEAR
  }
}
