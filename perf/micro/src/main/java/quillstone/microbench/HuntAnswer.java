package quillstone.microbench;

import java.util.List;
import quillstone.model.search.FacetCounts;

/**
 * What two indexes must agree on.
 *
 * @param scores empty unless the hits are in order of score
 * @param total 0 unless it was asked for
 */
record HuntAnswer(List<String> ids, List<Float> scores, long total, List<FacetCounts> facets) {
  /** Names the first thing in which two unequal answers differ. */
  String differenceFrom(HuntAnswer other) {
    for (int i = 0; i < Math.min(ids.size(), other.ids.size()); i++) {
      if (!hit(i).equals(other.hit(i))) {
        return "hit %d is %s against %s".formatted(i, hit(i), other.hit(i));
      }
    }
    return "%d hits of %d against %d of %d, with %s facets"
        .formatted(
            ids.size(),
            total,
            other.ids.size(),
            other.total,
            facets.equals(other.facets) ? "equal" : "other");
  }

  private String hit(int place) {
    return ids.get(place) + (scores.isEmpty() ? "" : " at " + scores.get(place));
  }
}
