package quillstone.model.search;

import java.util.Comparator;
import java.util.List;

/** The one order of hits, best first, that shards, relays and coordinators all use. */
public record HitOrder(List<SortKey> sort) implements Comparator<Hit> {
  @Override
  public int compare(Hit a, Hit b) {
    int order =
        sort.isEmpty()
            ? Float.compare(b.score(), a.score())
            : compareValues(a.sortValues(), b.sortValues());
    order = order != 0 ? order : compareText(a.id(), b.id());
    // Only hits of several indices can share an id.
    return order != 0 ? order : Integer.compare(a.shard(), b.shard());
  }

  /** Compares two hits' sort values, without the tie break. */
  public int compareValues(List<Value> a, List<Value> b) {
    for (int i = 0; i < sort.size(); i++) {
      int order = sort.get(i).compare(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Compares two values of one kind. A missing value comes last in either direction. */
  public static int compareValue(Value a, Value b, boolean descending) {
    int sign = descending ? -1 : 1;
    return switch (a) {
      case Value.Numeric(long x) when b instanceof Value.Numeric(long y) ->
          sign * Long.compare(x, y);
      case Value.Score(float x) when b instanceof Value.Score(float y) ->
          sign * Float.compare(x, y);
      case Value.Text(String x) when b instanceof Value.Text(String y) -> sign * compareText(x, y);
      case Value.Numeric _, Value.Score _, Value.Text _, Value.Missing _ ->
          Boolean.compare(a instanceof Value.Missing, b instanceof Value.Missing);
    };
  }

  /** Compares by code point, which is the order of UTF-8 bytes and not that of {@link String}. */
  public static int compareText(String a, String b) {
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return Integer.compare(a.codePointAt(i), b.codePointAt(i));
      }
    }
    return Integer.compare(a.length(), b.length());
  }
}
