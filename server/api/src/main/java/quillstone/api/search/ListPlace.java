package quillstone.api.search;

import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * How far a scroll has read its list.
 *
 * @param list null if the first page had every match
 * @param next the place of the first id that no page has passed
 * @param seed gives the list's token, by {@link WalkTarget#tokenOf}. It is 0 if a node of 0.6 has
 *     made or passed on this place
 */
record ListPlace(ScrollLists.@Nullable Handle list, int size, int next, @Added(1) long seed) {
  static final ListPlace END = new ListPlace(null, 0, 0, 0);

  boolean isAtEnd() {
    return list == null || next < 0 || next >= size;
  }

  ListPlace after(int ids) {
    return new ListPlace(list, size, next + ids, seed);
  }

  /** Whether its list was made for these indices, whatever a client has changed in its id. */
  boolean isOf(WalkTarget target) {
    return list != null && list.token() == target.tokenOf(seed);
  }
}
