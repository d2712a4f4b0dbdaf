package quillstone.model.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Keeps only the first hits of each <em>group</em>: the documents that share a value of a field, or
 * that all lack it. Each hit then has its group's value after its sort values.
 */
public record Collapse(String field, int hitsPerGroup) {
  public static Value groupOf(Hit hit) {
    return hit.sortValues().getLast();
  }

  /**
   * The first so many of those sorted hits that it keeps. A hit that is not kept in a part of the
   * documents would not be among them all, so each part may be cut down before they are merged.
   */
  public <T> List<T> first(int limit, List<T> sorted, Function<T, Value> groupOf) {
    var sizes = new HashMap<Value, Integer>();
    var kept = new ArrayList<T>();
    for (T hit : sorted) {
      if (kept.size() < limit && sizes.merge(groupOf.apply(hit), 1, Integer::sum) <= hitsPerGroup) {
        kept.add(hit);
      }
    }
    return kept;
  }
}
