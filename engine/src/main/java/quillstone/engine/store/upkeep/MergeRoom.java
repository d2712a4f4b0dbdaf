package quillstone.engine.store.upkeep;

import java.util.List;
import quillstone.engine.store.state.MaskedSource;
import quillstone.model.runtime.Disk.Space;

/**
 * The disk that one more merge may take until its sources are removed.
 *
 * @param spareBytes what it may take in any case
 * @param lendableBytes what it may take if it must run, or wins room back. This reaches into the
 *     reserve, or deletes could never make room on a disk that is down to it
 */
record MergeRoom(long spareBytes, long lendableBytes) {
  /** What is left beside the merges that are under way. */
  static MergeRoom of(Space space, long claimedBytes) {
    long free = space.freeBytes() - claimedBytes;
    return new MergeRoom(free - space.reserveBytes(), free - space.floorBytes());
  }

  static long keptBytes(MaskedSource source) {
    return (long) (source.file().bytes() * source.keptShare());
  }

  /** It has a margin, since dictionaries do not shrink in step with their documents. */
  static long neededBytes(List<MaskedSource> sources) {
    return sources.stream().mapToLong(MergeRoom::keptBytes).sum() * 5 / 4;
  }

  boolean spares(List<MaskedSource> sources) {
    return neededBytes(sources) <= spareBytes;
  }

  /** As many of the first sources as there is room for, which may be none. */
  List<MaskedSource> lendsTo(List<MaskedSource> sources) {
    int count = sources.size();
    while (count > 0 && neededBytes(sources.subList(0, count)) > Math.max(0, lendableBytes)) {
      count--;
    }
    return sources.subList(0, count);
  }
}
