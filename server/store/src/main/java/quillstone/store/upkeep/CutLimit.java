package quillstone.store.upkeep;

import java.util.List;
import quillstone.store.state.MaskedSource;

/** The most that one segment may take on, if it is cut for another node. */
public final class CutLimit {
  private final MergeLimit ofMerge;
  private final MergeLimit ofErasure;

  CutLimit(MergeLimit own, long receiversMergeBytes) {
    long heap = Math.min(own.heapBytes(), MergeLimit.large(receiversMergeBytes).heapBytes());
    ofMerge =
        new MergeLimit(
            heap,
            own.documentBytes(),
            own.documents(),
            own.tombstones(),
            own.pinnedBytes(),
            own.splitBytes());
    int times = MergeLimit.ERASURE_HEAPS;
    ofErasure = MergeLimit.large(times * Math.min(receiversMergeBytes, Long.MAX_VALUE / times));
  }

  /** Whether the receiver could rewrite a segment like this one. */
  public boolean canErase(MaskedSource source) {
    return ofErasure.admits(List.of(source));
  }

  /** As many of the first sources as make one segment, and at least one. */
  public List<MaskedSource> firstOf(List<MaskedSource> sources) {
    return sources.getFirst().keptVersions() >= Merger.REWRITTEN_ALONE
        ? sources.subList(0, 1)
        : ofMerge.firstOf(sources);
  }
}
