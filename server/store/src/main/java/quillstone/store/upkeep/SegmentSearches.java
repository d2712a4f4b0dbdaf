package quillstone.store.upkeep;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.store.disk.SegmentFile;
import quillstone.store.state.MaskedSource;

/**
 * How many searches each segment has served. Those that a follower of the store answered in its
 * place do not count, since a merge would have saved them nothing. Owned by one thread at a time.
 */
final class SegmentSearches {
  /**
   * A store's searches so far.
   *
   * @param covered how many of them the follower has taken part in
   * @param coveredDocuments it stands in for the smallest segments, up to so many live documents
   */
  record Totals(long all, long covered, long coveredDocuments) {}

  private Map<SegmentFile, Long> served = new HashMap<>();
  private final Map<SegmentFile, Long> inherited = new HashMap<>();
  private Totals last = new Totals(0, 0, 0);

  /** Takes the store's segments in the order of its catalog. */
  void update(List<MaskedSource> segments, Totals now) {
    long all = now.all - last.all;
    long uncovered = Math.max(0, all - (now.covered - last.covered));
    var next = new HashMap<SegmentFile, Long>();
    long documents = 0;
    for (MaskedSource segment : segments.reversed()) {
      documents += segment.hasIndex() ? segment.keptVersions() : 0;
      Long before = served.get(segment.file());
      long more = documents <= now.coveredDocuments ? uncovered : all;
      next.put(
          segment.file(),
          before == null ? inherited.getOrDefault(segment.file(), 0L) : before + more);
    }
    inherited.keySet().removeIf(file -> next.containsKey(file) || file.isRetired());
    served = next;
    last = now;
  }

  /** The pieces of a divided segment go on from its count. Call it before they replace it. */
  void passOn(MaskedSource divided, List<SegmentFile> pieces) {
    pieces.forEach(piece -> inherited.put(piece, of(divided)));
  }

  long of(MaskedSource segment) {
    return served.getOrDefault(segment.file(), 0L);
  }

  boolean coversAny() {
    return last.coveredDocuments > 0;
  }
}
