package quillstone.api.search;

import java.util.ArrayList;
import java.util.List;
import quillstone.api.input.Names;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * Pages over several indices, where two hits can have the same values and the same id. Those come
 * in the order of their indices' names, and a page may end between them.
 */
final class SharedIds {
  /** No id goes on with anything that sorts later. */
  private static final String LAST_ENDING =
      Character.toString(Character.MAX_CODE_POINT).repeat(Names.ID_BYTES / 4);

  private SharedIds() {}

  /** One index's search, which also finds the last hit's like unless an earlier page had that. */
  static Search resume(Search search, String index, PlaceCursor last) {
    return last.index().isEmpty() || index.compareTo(last.index()) <= 0
        ? search
        : includingLast(search);
  }

  /** If its sort ends with the id, the search that also finds hits with the values of its place. */
  static Search includingLast(Search search) {
    List<Value> after = search.after();
    if (after == null
        || !endsWithId(search)
        || !(after.getLast() instanceof Value.Text(String id))
        || id.isEmpty()) {
      return search;
    }
    var earlier = new ArrayList<>(after.subList(0, after.size() - 1));
    earlier.add(new Value.Text(search.sort().getLast().descending() ? id + '\0' : justBelow(id)));
    return search.paged(earlier, search.limit());
  }

  /** A lower text, with no id between the two. */
  private static String justBelow(String id) {
    int last = id.codePointBefore(id.length());
    String start = id.substring(0, id.length() - Character.charCount(last));
    int lower = last - 1 == Character.MAX_SURROGATE ? Character.MIN_SURROGATE - 1 : last - 1;
    return last == 0 ? start : start + Character.toString(lower) + LAST_ENDING;
  }

  static boolean endsWithId(Search search) {
    return !search.sort().isEmpty() && search.sort().getLast().field().equals(SortKey.ID);
  }
}
