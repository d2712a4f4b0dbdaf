package quillstone.api.search;

import org.jspecify.annotations.Nullable;

/**
 * How far a scroll has read its list.
 *
 * @param list null if the first page had every match
 * @param next the place of the first id that no page has passed
 */
record ListPlace(ScrollLists.@Nullable Handle list, int size, int next) {
  static final ListPlace END = new ListPlace(null, 0, 0);

  boolean isAtEnd() {
    return list == null || next < 0 || next >= size;
  }

  ListPlace after(int ids) {
    return new ListPlace(list, size, next + ids);
  }
}
