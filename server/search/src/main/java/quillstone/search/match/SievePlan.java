package quillstone.search.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A query in one segment as a flat run of {@link SieveList}s, shortest first. Matchers add
 * themselves, and it then uses up their bounds.
 *
 * <p>Invariant: for a document that reaches the need, the lists that have it add up to its score or
 * more, and between them satisfy every required clause.
 */
final class SievePlan {
  /** More lists are sooner summed by windows. */
  private static final int MAX_LISTS = 48;

  SieveList[] lists = new SieveList[8];
  int size;

  /** If it is set, this rival alone stands for its parent. */
  @Nullable Matcher chosenRival;

  private int nextClause;
  private boolean failed;

  /** False if the query has a clause that it cannot list, or too many. */
  boolean make(Matcher root, double need) {
    size = 0;
    nextClause = 1;
    failed = false;
    root.addTo(this, need, true, 0);
    if (failed) {
      return false;
    }
    for (int s = 0; s < size; s++) {
      SieveList list = lists[s];
      list.rest = list.weight > 0 ? spend(list.leaf, root) : root.unsieved;
    }
    int all = 0;
    for (int s = 0; s < size; s++) {
      all |= lists[s].clauses;
    }
    for (int s = size - 1, later = 0; s >= 0; later |= lists[s--].clauses) {
      lists[s].closed = all & ~later;
    }
    return true;
  }

  /** Those clauses and one more if it is required. Past 32 of them, the scorer alone demands it. */
  int with(int clauses, boolean required) {
    int clause = required ? nextClause : 0;
    nextClause <<= required ? 1 : 0;
    return clauses | clause;
  }

  void fail() {
    failed = true;
  }

  void add(SieveList list) {
    if (size == MAX_LISTS) {
      failed = true;
      return;
    }
    lists = size == lists.length ? Arrays.copyOf(lists, MAX_LISTS) : lists;
    int at = size++;
    for (; at > 0 && lists[at - 1].size > list.size; at--) {
      lists[at] = lists[at - 1];
    }
    lists[at] = list;
  }

  /** Takes a leaf out of what is left to add, and returns what the whole query then has left. */
  private static float spend(Matcher leaf, Matcher root) {
    leaf.unsieved = 0;
    for (Matcher clause = leaf.parent; clause != null; clause = clause.parent) {
      clause.unsieved = clause.combineUnsieved();
    }
    return root.unsieved;
  }
}
