package quillstone.search.match;

import java.util.BitSet;
import java.util.Collections;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.NumberRange;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * The documents with a number in any of many ranges. Each costs one look, however many they are.
 */
final class ListedNumbers implements NumberRange {
  private final Column column;
  private final BitSet ordinals = new BitSet();
  private final int estimate;

  ListedNumbers(Column column, int documents, Query.Ranges ranges, SearchAccount account) {
    this.column = column;
    int values = column.valueCount();
    if (column.isOrdered()) {
      int to = 0;
      for (int i = 0; i < ranges.mins().size() && to < values; i++) {
        account.poll(Integer.SIZE);
        long min = ranges.mins().get(i);
        long max = ranges.maxes().get(i);
        int from = Bisection.first(to, values, ordinal -> column.number(ordinal) >= min);
        to = Bisection.first(from, values, ordinal -> column.number(ordinal) > max);
        ordinals.set(from, to);
      }
    } else {
      for (int ordinal = 0; ordinal < values; ordinal++) {
        account.poll(Short.SIZE);
        long number = column.number(ordinal);
        int found = Collections.binarySearch(ranges.mins(), number);
        int last = found < 0 ? -found - 2 : found;
        ordinals.set(ordinal, last >= 0 && number <= ranges.maxes().get(last));
      }
    }
    estimate = (int) Math.ceilDiv((long) documents * ordinals.cardinality(), Math.max(1, values));
  }

  @Override
  public int estimate() {
    return estimate;
  }

  @Override
  public boolean contains(int doc) {
    for (int i = column.start(doc), end = column.start(doc + 1); i < end; i++) {
      if (ordinals.get(column.ordinal(i))) {
        return true;
      }
    }
    return false;
  }
}
