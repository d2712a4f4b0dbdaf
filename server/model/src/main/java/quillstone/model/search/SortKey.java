package quillstone.model.search;

/**
 * One key of a sort. A document with several values sorts by its least when ascending and its
 * greatest when descending. One with no value comes last either way.
 *
 * @param field a keyword, date or number field, or {@link #SCORE} or {@link #ID}
 */
public record SortKey(String field, boolean descending) {
  public static final String SCORE = "_score";
  public static final String ID = "_id";
}
